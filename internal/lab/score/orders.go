package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const defaultReleaseS = 60

// order is a command as its operator saw it.
type order struct {
	// Call is the first try, from which t90 counts. A scheduled command counts as sent and acknowledged at its start.
	record.Call
	acked bool
	// beganS is SentS or, for a scheduled command that status showed before its start, when it first did. Its baseline ends there.
	beganS float64
	// ackedTryS and ackS are when the acknowledged try was sent and answered.
	ackedTryS, ackS float64
	// endS is the earliest time at which Ebbgate may end it.
	endS float64
	// replaced is set if another command ended it, so that it has no release.
	replaced bool
	// yieldedS is when status began to show a later command ahead of its start. From then on this one must only be kept.
	yieldedS float64
	// settledS is the latest time at which its release can be over.
	settledS   float64
	flexServed [larkspur.PoolCount]int
}

// orders follows the operator's calls, in the order of their first tries. A command replaces only those on the same feed.
type orders []*order

func (o *orders) note(call record.Call) {
	call.SentS = max(call.SentS, call.StartS)
	call.DoneS = max(call.DoneS, call.StartS)
	index := slices.IndexFunc(*o, func(known *order) bool { return known.CommandID == call.CommandID })
	switch {
	case call.Op == record.Curtail && index < 0:
		call.ReleaseS = cmp.Or(call.ReleaseS, defaultReleaseS)
		*o = append(*o, &order{Call: call, beganS: call.SentS, endS: call.SentS + call.ForS, yieldedS: math.Inf(1)})
		o.note(call)
	case call.Op == record.Curtail && call.Acknowledged() && !(*o)[index].acked:
		next := (*o)[index]
		next.acked, next.ackedTryS, next.ackS = true, call.SentS, call.DoneS
		next.settledS = call.DoneS + next.ForS + next.ReleaseS
		for _, replaced := range (*o)[:index] {
			if replaced.Feed == next.Feed {
				replaced.replaced = replaced.replaced || next.SentS <= replaced.endS
				replaced.endS = min(replaced.endS, next.SentS)
			}
		}
	case call.Op == record.Release && index >= 0:
		released := (*o)[index]
		released.endS = min(released.endS, call.SentS)
		if call.Acknowledged() {
			released.settledS = min(released.settledS, call.DoneS+released.ReleaseS)
		}
	}
}

// shown notes that status had a command. If it is ahead of its start, those before it yield to it.
func (o *orders) shown(status record.Status) {
	index := slices.IndexFunc(*o, func(known *order) bool { return known.CommandID == status.CommandID })
	if index < 0 || status.AtS >= (*o)[index].beganS {
		return
	}
	(*o)[index].beganS = status.AtS
	for _, earlier := range (*o)[:index] {
		if earlier.Feed == (*o)[index].Feed {
			earlier.yieldedS = min(earlier.yieldedS, status.AtS)
		}
	}
}

func (o *orders) acknowledged() []*order {
	return slices.DeleteFunc(slices.Clone(*o), func(known *order) bool { return !known.acked })
}

func (o *orders) firstS() float64 {
	if len(*o) == 0 {
		return math.Inf(1)
	}
	return (*o)[0].beganS
}

// inForce returns the command on the whole site that is in force, if there is one.
func (o *orders) inForce(atS float64) *order {
	for _, known := range *o {
		if known.acked && known.Feed == "" && known.SentS <= atS && atS < known.endS {
			return known
		}
	}
	return nil
}

// baselineFromS returns the time of the command whose baseline this one keeps:
// its own, unless it arrived during another or during that one's release.
func (o *orders) baselineFromS(of *order) float64 {
	var fromS float64
	settledS := math.Inf(-1)
	for _, known := range o.acknowledged() {
		if known.Feed != of.Feed {
			continue
		}
		if known.beganS >= settledS {
			fromS = known.beganS
		}
		settledS = known.settledS
		if known == of {
			break
		}
	}
	return fromS
}
