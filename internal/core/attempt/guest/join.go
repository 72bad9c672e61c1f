package guest

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A Forward with a Join asks for the rest of a run that an earlier guest started. The router passes it on to the run's gate, and
// then to the gates to which that one may have passed the whole answer as it stopped.

// BeginJoin returns the run to ask for first. found is false if its gate has left.
func (g *Guest) BeginJoin() (run wire.Pointer, found bool) {
	site := g.job.Site
	holders := site.Holders(g.join.Handle, g.job.Key)
	if g.join.Handle == (wire.Handle{}) {
		holders = site.Gates.Find(wire.NewHandle(g.join.Gate, g.run))
	}
	run.Run = g.run
	if found = len(holders) > 0; found {
		run.Gate, holders = holders[0], holders[1:]
	}
	if g.join.Finished {
		g.backups = site.Backups(g.job.Key, run.Gate)
		if all := site.Gates.All(); g.join.Gate == "" { // the first site has only a lost copy's gate in its record
			g.backups = all[min(max(g.join.Skip, 0), len(all)):]
			g.notice.Verdict.More = len(g.backups) > wire.GatesPerJoin
		}
		g.backups = slices.DeleteFunc(slices.Clone(g.backups[:min(len(g.backups), wire.GatesPerJoin)]), site.Reach.IsDown)
	}
	g.backups = append(holders, g.backups...)
	return run, found
}

// JoinTerms are the first router's until the verdict. After it, the guest only reconnects.
func (g *Guest) JoinTerms() job.JoinTerms {
	if g.Decided() {
		return job.JoinTerms{Reader: g.reader}
	}
	return job.JoinTerms{Reader: g.reader, Yields: g.join.Yields, GraceS: g.join.GraceS}
}

// Joined gives the verdict on a Join that has found its run.
func (g *Guest) Joined(reply *wire.Attached) {
	g.decide(wire.Verdict{Fate: wire.Joined, Model: reply.Model, Extent: reply.Extent})
}

// Missed returns the next gate's run to ask for, if there is any point in that. Otherwise the guest ends with GiveUpJoin.
func (g *Guest) Missed(fate wire.Fate) (next wire.Pointer, found bool) {
	g.notice.Verdict.Fate = cmp.Or(g.notice.Verdict.Fate, fate)
	if len(g.backups) == 0 || !fate.Absent() {
		return next, false
	}
	next, g.backups = wire.Pointer{Gate: g.backups[0], Run: g.run}, g.backups[1:]
	return next, true
}

// GiveUpJoin is Decline with a verdict that has the word of the run's own gate.
func (g *Guest) GiveUpJoin() wire.End {
	g.decide(wire.Verdict{Refusal: fleet.RefusedDown, Fate: g.notice.Verdict.Fate, More: g.notice.Verdict.More})
	return g.Decline(fleet.RefusedDown, "")
}
