package area

import (
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// These are in site seconds. journal/one-call-for-an-area.md has the runs behind them and the shares.
const (
	// lastingS is how long a site must lack some of its part before that is moved. An election is over sooner.
	lastingS = 1.9
	// restS is how long a site whose part was eased is given nothing back, since its offer has just proved too high.
	restS = 60.0
	// evenAfterS is how long all parts must have stood before one step of evening them out.
	evenAfterS = 20.0
)

const (
	// spareShare of a site's cut is left between its new part and the most that it can do, so that noise does not make it short again.
	spareShare = 0.03
	// A silent site that needed its peers is relied on for takingBackShare of what it can cut alone. Their answers come home,
	// and keep it well under that figure for half a minute.
	takingBackShare = 0.8
	// leastMoveShare of the call is the least that is worth new commands.
	leastMoveShare = 0.01
	// A site that cuts under evenShare of what its offer would give it is brought up, by evenStepShare of the call at a time.
	// The others rise sooner than it falls, so a larger step would show at the area's meters.
	evenShare, evenStepShare = 0.75, 0.05
)

// Watch divides a call again when a site does not deliver its part. The zero value is ready, so a new leader needs no handover.
//
// Invariants: what one site is relieved of, others are given, so the parts always add up to the call. A site is given more only
// within its own firm offer. Under a ceiling, only the parts of sites that answer change.
type Watch struct{ spells }

// spells says since when each part has been lacking at every ask: up to the review under way, and up to the one before.
type spells struct{ fromS, earlierFromS map[partOfCall]float64 }

type partOfCall struct {
	key, site string
	revision  int
}

func (s *spells) begin() { s.earlierFromS, s.fromS = s.fromS, map[partOfCall]float64{} }

// accounts has one for each part of a call, whose command.PartID is key. None lacks anything until that has gone on for lastingS.
func (s *spells) accounts(c command.Command, key string, sites []Site, now time.Time) []account {
	nowS, accounts := c.SinceStartS(now), make([]account, len(c.Parts))
	for i, part := range c.Parts {
		a := accountOf(c, part, find(sites, part.Site), key)
		if name := (partOfCall{key, part.Site, part.Revision}); a.lackKW > 0 {
			fromS, continues := s.earlierFromS[name]
			if !continues {
				fromS = nowS
			}
			if s.fromS[name] = fromS; nowS-fromS < lastingS {
				a.lackKW = 0
			}
		}
		accounts[i] = a
	}
	return accounts
}

// Urgent reports whether a site's leader should ask every UrgentWatchS, since it may have to move a shortfall.
func Urgent(state *command.State, here string) bool {
	return slices.ContainsFunc(state.AreaCommands, func(c command.Command) bool { return c.Outcome == command.Active }) || Covered(state, here) != nil
}

// Review returns the changes to record. calls are the giver's, as they were before the sites were asked.
func (w *Watch) Review(giver string, calls []command.Command, sites []Site, now time.Time) (changes []command.Redivision) {
	w.begin()
	for _, c := range calls {
		if !c.Open() {
			continue
		}
		accounts := w.accounts(c, command.PartID(giver, c.ID), sites, now)
		spareCovers(c, giver, accounts)
		parts := giveAgain(accounts)
		if parts == nil && c.Outcome == command.Active {
			parts = move(c, accounts, evenOut(c, accounts))
		}
		if parts != nil {
			changes = append(changes, command.Redivision{ID: c.ID, After: c.Redivisions, Parts: parts})
		}
	}
	return changes
}

// account is what one site could give up or take on.
type account struct {
	command.Part
	said Progress
	// lackKW is how much of its part it is not relied on for, and roomKW how much more it could cut firmly.
	lackKW, roomKW, offerKW float64
	// forgot is set if it acknowledged its part, and now has none or another, as after a recovery from an old copy. It is set
	// too if the site holds a revision that would keep this one out.
	forgot bool
	// steady is set if it has had its part for evenAfterS, and holds it.
	steady bool
}

func accountOf(c command.Command, part command.Part, site Site, key string) account {
	a, summary := account{Part: part}, site.Summary
	if summary == nil {
		summary = &Summary{}
	}
	a.said, a.offerKW = summary.Parts[key], summary.AvailableKW
	// keptKW is how much of a cut the site is relied on for, if it does not confirm its part.
	keptKW := 0.0
	for _, other := range summary.Parts { // It keeps the part of a replaced call until it has the new one.
		if other.Outcome == command.Active {
			keptKW = max(keptKW, other.TargetKW)
		}
	}
	sameEnd := a.said.EndUnixNano == c.End.UnixNano()
	lacksName := a.said.ReplacesNone && c.Replaces != "" && c.Outcome == command.Scheduled
	switch agrees := a.said.open() && a.said.HeldRevision == part.Revision && a.said.HeldKW == part.KW && sameEnd && !lacksName; {
	case !site.answers():
		if part.Durable {
			keptKW = part.KW
		}
		if keptKW > summary.AvailableAloneKW { // It has probably lost its leases too.
			keptKW = takingBackShare * summary.AvailableAloneKW
		}
	case a.said.Outcome != "" && !a.said.open() && !a.said.Yielded:
		keptKW = 0
	case !agrees:
		a.forgot = part.Durable || a.said.Outcome != "" && a.said.HeldRevision >= part.Revision
	case a.said.Outcome == command.Scheduled:
	case a.said.ShortfallKW > 0:
		if a.said.AgeS >= forecast.DeadlineS-lastingS {
			a.lackKW = a.said.ShortfallKW + spareShare*math.Abs(a.said.TargetKW)
		}
		if c.CutKW != nil {
			a.lackKW = min(a.lackKW, part.KW-command.LeastPositive)
		}
		return a
	default:
		if !part.Eased || a.said.AgeS >= restS {
			a.roomKW = max(a.said.AllowedKW-summary.BaselineKW+(1-spareShare)*summary.AvailableKW, 0)
		}
		if c.LimitKW != nil {
			a.roomKW = min(a.roomKW, part.KW)
		}
		a.steady = a.said.AgeS >= evenAfterS
		return a
	}
	if c.CutKW != nil && c.Outcome == command.Active {
		a.lackKW = max(part.KW-max(keptKW, command.LeastPositive), 0)
	}
	return a
}

// giveAgain returns the parts that sites have forgotten, so that they are owed once more.
func giveAgain(accounts []account) (parts []command.Part) {
	for _, a := range accounts {
		if a.forgot {
			if a.said.Outcome != "" { // The old copy may be the giver's.
				a.Revision = max(a.Revision, a.said.HeldRevision+1)
			}
			a.Durable, a.Taken = false, true
			parts = append(parts, a.Part)
		}
	}
	return parts
}

// evenOut lets a site that was silent or short take its share of a cut again, once all are steady.
// It then rewrites the accounts' lack and room. It returns the most that may be moved.
func evenOut(c command.Command, accounts []account) (mostKW float64) {
	offersKW := 0.0
	for _, a := range accounts {
		offersKW += a.offerKW
	}
	if c.CutKW == nil || offersKW <= 0 || slices.ContainsFunc(accounts, func(a account) bool { return !a.steady }) {
		return math.Inf(1)
	}
	for i := range accounts {
		a := &accounts[i]
		fairKW := *c.CutKW * max(a.offerKW, 0) / offersKW
		a.lackKW, a.roomKW = max(a.KW-max(fairKW, command.LeastPositive), 0), min(a.roomKW, fairKW-a.KW)
		if a.KW >= evenShare*fairKW {
			a.roomKW = 0
		}
	}
	return evenStepShare * *c.CutKW
}

// move shifts as much as fits from the sites that lack to those with room, and returns the parts that change.
func move(c command.Command, accounts []account, mostKW float64) (parts []command.Part) {
	var lackKW, roomKW, askedKW float64
	for _, a := range accounts {
		lackKW, roomKW, askedKW = lackKW+a.lackKW, roomKW+a.roomKW, askedKW+convert(c.Request, a.Part, a.KW)
	}
	movedKW := min(lackKW, roomKW, mostKW)
	if movedKW <= max(leastMoveShare*askedKW, command.LeastPositive) {
		return nil
	}
	for _, a := range accounts {
		deeperKW := movedKW * (a.roomKW/roomKW - a.lackKW/lackKW)
		if deeperKW == 0 {
			continue
		}
		if c.CutKW != nil {
			a.KW = max(a.KW+deeperKW, command.LeastPositive)
		} else {
			a.KW = max(a.KW-deeperKW, 0)
		}
		a.Revision, a.Eased, a.Durable = a.Revision+1, deeperKW < 0, false
		parts = append(parts, a.Part)
	}
	return parts
}
