package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func TestARestingGateKeepsItsPlaceAndDoesNotHideAnothersDeath(t *testing.T) {
	s := newSite(t)
	resting, awake := s.startGates("resting-", 7), s.startGates("awake-", 3)
	s.run(5)
	change := &rest.Change{To: map[string]rest.State{}}
	for _, n := range resting {
		change.To[n.Name], n.About.Stopping = rest.Clearing, true
	}
	s.SetRests((*rest.Record)(nil).Apply(time.Time{}, change))
	s.run(5)
	s.silence(append(resting, awake[0])...)
	s.run(DropS + 5)
	assert.Nil(t, s.member(awake[0].Name), "the leader hears most of the gates that it should")
	s.run(2 * slowDropS)
	assert.Len(t, s.record.Gates, 9)

	s.Retire(s.nowS, []string{resting[0].Name})
	s.run(5)
	assert.Nil(t, s.member(resting[0].Name))
}
