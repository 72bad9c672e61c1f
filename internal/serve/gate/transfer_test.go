package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHandOverEndsEarlyOnlyIfCarriersComeStraightBack(t *testing.T) {
	lastsS := func(carriedS float64, passed bool) (nowS float64) {
		e := &transfers{waiting: make([]transfer, 10)}
		for !e.over(nowS) {
			next, found := e.take(nowS)
			require.True(t, found)
			if nowS += carriedS; e.over(nowS) {
				break
			}
			e.settle(nowS, next, passed)
		}
		return nowS
	}
	assert.InDelta(t, refusedS, lastsS(0.1, false), 0.2, "every other gate is stopping too")
	assert.InDelta(t, stalledS, lastsS(1, false), 1, "heirs are silent")
	assert.EqualValues(t, 50, lastsS(5, true), "answers are large")
}
