package gatelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// gateEnds returns a pair, and a function that opens a stream and gives both its ends.
func gateEnds(t *testing.T) (*pair, func() (router, gate *Stream)) {
	gates := make(chan *Stream)
	p := newPairWith(t, func(s *Stream) {
		gates <- s
		s.Wait()
	})
	open := p.opener(t)
	return p, func() (router, gate *Stream) { return open(), <-gates }
}

func TestABatchKeepsToEachStreamsWindow(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		_, open := gateEnds(t)
		var batch Batch
		sent := map[*Stream]int{}
		for range 3 {
			router, gate := open()
			for gate.SendNow(&Events{Bytes: make([]byte, 1000), Tokens: sent[router] + 1}, &batch) {
				sent[router]++
			}
			assert.Equal(t, routerWindowBytes/(headerBytes+eventsHeaderBytes+1000), sent[router])
			go func() { _ = gate.Send(&Events{Bytes: make([]byte, 3*routerWindowBytes), Final: true}) }()
		}
		assert.Len(t, batch.links, 1)
		batch.Flush()
		for router, count := range sent {
			taken := 0
			assert.Nil(t, router.Follow(taker(func(events *Events, _ bool) bool {
				if !events.Final {
					taken++
					assert.Equal(t, taken, events.Tokens)
				}
				return true
			})))
			assert.Equal(t, count, taken)
		}
	})
}

func TestAGateLearnsThatItsRouterIsUnderPressure(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p, open := gateEnds(t)
		_, gate := open()
		assert.False(t, gate.Pressed())
		p.routerLag.Set(1)
		require.Eventually(t, gate.Pressed, 10*time.Second, 10*time.Millisecond)
		p.routerLag.Set(0)
		_, later := open()
		assert.True(t, later.Pressed(), "it outlasts its signs")
	})
}
