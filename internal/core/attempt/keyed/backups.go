package keyed

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A gate that stops passes its finished answers on, and the router that carries one tells the table. That word can be lost with
// its router, above all while the table has no quorum. Every router ranks a key's backup gates alike, so a repeat looks there too.
// It then asks the peers, since the lost text may have been a copy of one of theirs.

// backupsEveryS is how often a repeat that waits for a silent gate asks the backups again.
const backupsEveryS = 5.0

// backups is a repeat's search for a finished answer that is not where its record says.
type backups struct {
	// gates and peers have yet to be asked. They were listed at listedS.
	gates   []reach.Gate
	peers   []*peers.Peer
	listedS float64
	// asking is set while the job's Source is at one of them.
	asking bool
	// peerUnasked is set if a peer that may have the text could not be asked in this search.
	peerUnasked bool
}

// AtBackup reports whether the job's Source is only a guess at where the answer has gone. The Record may be nil.
func (k *Record) AtBackup() bool { return k != nil && k.backups.asking }

// listBackups begins a search, if the last miss calls for one.
func (k *Record) listBackups() {
	j, b := k.job, &k.backups
	textLost := k.followed.Finished && k.misses.run.Site == "" && k.misses.fate.Absent()
	runsAgain := k.succeeds() && !j.Progress.CannotContinue
	if !textLost || runsAgain || k.misses.count > 1 && j.NowS < b.listedS+backupsEveryS {
		return
	}
	b.gates, b.listedS, b.peerUnasked = j.Site.Backups(j.Key, k.misses.run.Gate), j.NowS, false
	if k.followed.Copies >= wire.HomeCopies {
		b.peers = k.peers.All()
	}
}

// nextBackup makes the next place to ask the job's Source. If none is left, Source is again the run that was missed.
func (k *Record) nextBackup() (result Result, asks bool) {
	j, b, run := k.job, &k.backups, k.misses.run.Run
	for len(b.gates) > 0 {
		gate := b.gates[0]
		if b.gates = b.gates[1:]; !j.Site.Reach.IsDown(gate) {
			j.Source, b.asking = wire.Pointer{Gate: gate, Run: run}, true
			return Result{Next: JoinAtBackup}, true
		}
	}
	for len(b.peers) > 0 {
		p := b.peers[0]
		b.peers = b.peers[1:]
		if b.peerUnasked = b.peerUnasked || !p.Up() && p.MayRun(j); p.Up() && p.MayRun(j) {
			j.Source, b.asking = wire.Pointer{Site: p.Site, Run: run}, true
			return Result{Next: JoinAtPeer, Peer: p}, true
		}
	}
	j.Source, b.asking = k.misses.run, false
	return result, false
}

// endBackupSearch is for a run that has been joined. If that was at a backup gate, the request's Finish mends the record.
func (k *Record) endBackupSearch() {
	if source := &k.job.Source; k.AtBackup() && source.Site == "" {
		k.ending.keeper, k.ending.copies, k.ending.untried = source.Gate, k.followed.Copies+1, nil
	}
	k.backups = backups{}
}
