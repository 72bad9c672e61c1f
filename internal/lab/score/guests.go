package score

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// hosting follows the guests on a site's engines, to tell whether they took the place of its own requests.
type hosting struct {
	// runs are those under way, and bySite counts all.
	runs   map[guestRun]engineRun
	bySite map[string]int
	// inLarge marks the seconds in which a guest started in the large pool.
	inLarge seconds
}

// guestRun names a guest's work on one engine.
type guestRun struct {
	id       uint64
	instance record.Instance
}

// hostEngine follows a guest on this site's engines. A guest takes room here, but is judged where it arrived.
func (q *requests) hostEngine(e *record.Engine, from string) {
	key := guestRun{e.RequestID, e.Instance}
	if run, running := q.guests.runs[key]; running {
		if e.Step != record.Start {
			run.endS = e.AtS
			q.room.rests.check(e.RequestID, &run, 0)
		}
		q.room.leave(&run, e.AtS)
		delete(q.guests.runs, key)
	}
	if e.Step == record.Start {
		q.guests.runs[key] = q.room.enter(e)
	}
	if e.Step == record.Start && !e.Worker {
		q.guests.bySite[from]++
		if e.Pool == larkspur.Large && q.sentHere(e.RequestID, e.AtS) {
			q.guests.inLarge.mark(e.AtS, e.AtS)
		}
	}
}

// sentHere reports whether another site's request was forwarded. If that site has no power, its client may have come by itself.
func (q *requests) sentHere(id uint64, atS float64) bool {
	from := q.run.GuestFrom(id)
	return from != "" && !q.faults.overlap(q.faults.outages[from], atS-rejoinS, atS)
}

// checkDisplaced is for a refusal that was not needless. It requires that no instance would have had room but for its guests.
func (q *requests) checkDisplaced(r *record.Request) {
	without := map[record.Instance]load{}
	for key, run := range q.guests.runs {
		if !q.sentHere(key.id, run.startS) || !eligible(r.Class, run.Pool) {
			continue
		}
		l, begun := without[run.Instance]
		if !begun {
			l = *q.room.at(run.Instance)
			l.advance(r.EndS)
		}
		l.takeOut(&run)
		without[run.Instance] = l
	}
	for instance, l := range without {
		if q.room.fullness(&l, r) < roomyFullness && q.room.healthy(instance, r.EndS) {
			q.found.add(Displaced, "%s request %d got %d at %.2f s, while guests held an instance that was otherwise under half its limits",
				r.Class, r.ID, r.Code, r.EndS)
			return
		}
	}
}

// takeOut removes a run from a copy of a load, with its part of the prompt work that is recent or still owed.
func (l *load) takeOut(run *engineRun) {
	alone := load{engine: l.engine, owedS: l.engine.PrefillMs(0, run.promptTokens) / 1000, atS: run.startS}
	alone.advance(l.atS)
	l.running, l.kvTokens, l.startTokens = l.running-1, l.kvTokens-run.kvTokens, l.startTokens-run.startTokens
	if !run.handed {
		l.owedS, l.prefillShare = max(l.owedS-alone.owedS, 0), max(l.prefillShare-alone.prefillShare, 0)
	}
}

// checkDowngrade requires that a site which takes guests serves its own flexible requests in the large pool.
func (q *requests) checkDowngrade(r *record.Request, runs []engineRun) {
	downgraded := r.Class == larkspur.ClassFlex && len(runs) > 0 && runs[0].Site == "" && runs[0].Pool == larkspur.Small
	if !downgraded || q.run.FlexAheadShare > 0 || q.orders.inForce(r.SentS) != nil || q.faults.around(r) {
		return
	}
	if second := int(r.SentS); second >= 0 && second < len(q.guests.inLarge) && q.guests.inLarge[second] {
		q.found.add(Displaced, "flex request %d went to the small pool at %.2f s, while the large one took guests", r.ID, r.SentS)
	}
}
