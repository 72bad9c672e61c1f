package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// pair is two clients of a key at two routers, and the gate of its run.
type pair struct {
	*world
	first, second *client
	serving       *gate
}

// secondClients are the ways in which a key's second client may come.
var secondClients = map[string]func(first, second *client){
	"new":       func(_, _ *client) {},
	"repeating": func(_, second *client) { second.inDoubt = true },
	"resuming": func(first, second *client) {
		second.text, second.handle, second.lastS = first.text, first.handle, first.nowS
	},
}

// eachPair strikes in the middle of an answer, and requires that both clients get the same whole one.
func eachPair(t *testing.T, strike func(pair), check func(pair) bool) {
	t.Helper()
	for name, prepare := range secondClients {
		tried := 0
		for seed := range uint64(80) {
			p := pair{world: newWorld(seed, 4)}
			p.length, p.first = 200, p.addClient(0, seed&1 != 0)
			p.pass(1)
			p.second = p.addClient(0, seed&2 != 0)
			prepare(p.first, p.second)
			p.pass(3 + float64(seed%5))
			if p.first.current.router == p.second.current.router {
				continue
			}
			if p.first.current.source == nil { // the one that streams is called the first
				p.first, p.second = p.second, p.first
			}
			require.Nil(t, p.second.current.source, "%s: both stream: %v", name, story{seed, p.world})
			tried, p.serving = tried+1, p.gate(p.first.current.sourceAt)
			strike(p)
			p.play(100)
			require.Empty(t, p.breaches, story{seed, p.world})
			require.True(t, p.first.completed() && p.second.completed() && check(p), "%s: %v", name, story{seed, p.world})
			require.Equal(t, p.first.text, p.second.text)
		}
		require.Greater(t, tried, 30)
	}
}

func (p pair) ranOnce() bool { return p.started() == 1 }
func (p pair) onTime() bool  { return p.first.gapS < fleet.RecoveryGapS }

func TestALinkThatIsRejectedSplitsNoAnswer(t *testing.T) {
	reject := nodeFaults[linkIsRejected].strike
	eachPair(t, func(p pair) { reject(p.world, p.serving, p.second.current.router, 8) }, pair.ranOnce)
	eachPair(t, func(p pair) { reject(p.world, p.serving, p.first.current.router, 8) }, pair.onTime)
}

func TestALinkThatStallsSplitsNoAnswer(t *testing.T) {
	cut := nodeFaults[linkIsCut].strike
	eachPair(t, func(p pair) { cut(p.world, p.serving, p.second.current.router, 3) }, pair.ranOnce)
	eachPair(t, func(p pair) { cut(p.world, p.serving, p.first.current.router, 3) }, pair.onTime)
}

func TestAnAnswerMovesInTimeThoughAnotherClientsRouterFreezesWithItsGate(t *testing.T) {
	eachPair(t, func(p pair) {
		p.pause(&p.serving.process, 1000)
		p.pause(&p.second.current.router.process, 1000)
	}, pair.onTime)
}
