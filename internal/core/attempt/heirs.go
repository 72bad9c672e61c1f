package attempt

import "github.com/ebbgate/ebbgate/internal/core/reach"

// A gate that stops passes its finished answers on, and the router that carries one tells the table. That word can be lost with
// its router, above all while the table has no quorum. Every router ranks a key's heirs alike, so a repeat looks there too.
// It then asks the peers, since the lost text may have been a copy of one of theirs.

// heirsEveryS is how often a repeat that waits for a silent gate asks the heirs again.
const heirsEveryS = 5.0

// heirSearch is a repeat's search for a finished answer that is not where its record says.
type heirSearch struct {
	heirs  []reach.Gate
	makers []*peer
	// atHeir is set while Source is at one of them, and heirsS is when they were listed.
	atHeir bool
	// makerAway is set if a peer that may have the text could not be asked in this search.
	makerAway bool
	heirsS    float64
}

// listHeirs begins a search, if the last miss calls for one.
func (r *Request) listHeirs() {
	absent := r.fate == Void || r.fate == Lost || r.fate == Silent
	runsAgain := r.succeeds() && !r.progress.CannotContinue
	if r.record.Finished && r.missed.Site == "" && absent && !runsAgain && (!r.again || r.nowS >= r.heirsS+heirsEveryS) {
		r.heirs, r.heirsS, r.makerAway = r.router.Heirs(r.Key, r.missed.Gate), r.nowS, false
		if r.record.Copies >= HomeCopies {
			r.makers = r.router.peers
		}
	}
}

// askHeir attaches at the next heir, and reports false if none is left.
func (r *Request) askHeir() bool {
	r.Source, r.atHeir = r.missed, false
	for ; len(r.heirs) > 0 && !r.atHeir; r.heirs = r.heirs[1:] {
		if r.atHeir = !r.router.Reach.IsDown(r.heirs[0]); r.atHeir {
			r.attach(Pointer{Gate: r.heirs[0], Run: r.missed.Run})
			r.Wait = reach.Wait{MostS: r.router.Reach.PatienceS(r.Gate, 0)}
		}
	}
	for ; len(r.makers) > 0 && !r.atHeir; r.makers = r.makers[1:] {
		p := r.makers[0]
		if r.makerAway = r.makerAway || !p.up && r.mayRunAt(p); p.up && r.mayRunAt(p) {
			r.Source, r.atHeir = Pointer{Site: p.Site, Run: r.missed.Run}, true
			r.joinAt(p, r.missed.Run, &Join{Finished: true})
		}
	}
	return r.atHeir
}

// endHeirSearch is for a run that has been joined. If that was at an heir, the request's Finish mends the record.
func (r *Request) endHeirSearch() {
	if r.atHeir && r.Source.Site == "" {
		r.copying = copying{keeper: r.Gate, copies: r.record.Copies + 1}
	}
	r.heirSearch = heirSearch{}
}
