package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

func TestAnAnswerIsNotCalledLostWhileAnHeirOutsideItsRegistrarsIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		rank      int
		firstGone bool
	}{"an heir": {rank: 3}, "a spare heir": {rank: 15}, "its first gate is switched off": {rank: 3, firstGone: true}} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(20)
			k.lost = true
			others := slices.DeleteFunc(k.Registrars.Ranked(theKey[:], 20), func(gate reach.Gate) bool { return gate == k.first.Gate })
			if c.firstGone {
				k.silence(600, k.first.Gate)
				k.SetRoster(k.roster.Retire(k.first.Gate.Name))
			}
			k.silence(50, others[c.rank])
			r := k.serve(attempt.Spec{Key: theKey, Repeated: true})
			assert.Equal(t, attempt.Interrupted, r.End.Outcome, r.End.Reason)
			k.nowS += 50
			r = k.serve(attempt.Spec{Key: theKey, Repeated: true})
			assert.Equal(t, attempt.Failed, r.End.Outcome, r.End.Reason)
		})
	}
}

func TestTheFirstSpareHeirsOfALargeSiteAreThoseThatARepeatAsks(t *testing.T) {
	k := newKeeper(500)
	spares := k.SpareHeirs(theKey, k.first.Gate, k.Heirs(theKey, k.first.Gate))
	assert.Subset(t, k.Registrars.Ranked(theKey[:], 64), spares[:50])
}
