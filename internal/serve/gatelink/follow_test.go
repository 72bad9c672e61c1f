package gatelink

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func (p *pair) opener(t *testing.T) func() *Stream {
	t.Helper()
	client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
	return func() *Stream {
		stream, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		t.Cleanup(stream.Close)
		return stream
	}
}

// sendPieces numbers them from 1. A few are longer than a window.
func sendPieces(s *Stream, count int, sent *atomic.Int64) {
	random, filler := rand.New(rand.NewPCG(1, 1)), make([]byte, 50<<10)
	for number := 1; number <= count; number++ {
		size := random.IntN(2000)
		if number%100 == 0 {
			size = len(filler)
		}
		if s.Send(&Events{Bytes: filler[:size], Tokens: number, Final: number == count}) != nil {
			return
		}
		sent.Add(int64(size))
	}
}

func TestPiecesComeOnceAndInOrderWhoeverTakesThem(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const count = 3000
		lockstep := make(chan struct{}, 1)
		open := newPairWith(t, func(s *Stream) {
			for number := 1; number <= count; number++ {
				_ = s.Send(&Events{Bytes: make([]byte, number%500*20), Tokens: number, Final: number == count})
				if number%10 == 0 { // the follower catches up, so that the link's reader gets its turn
					<-lockstep
				}
			}
		}).opener(t)
		random, last, atOnce := rand.New(rand.NewPCG(2, 2)), 0, 0
		failure := open().Follow(taker(func(events *Events, mayWait bool) bool {
			if !mayWait {
				if random.IntN(5) == 0 {
					return false
				}
				atOnce++
			}
			last++
			assert.Equal(t, last, events.Tokens)
			assert.Len(t, events.Bytes, last%500*20)
			if last%10 == 0 {
				lockstep <- struct{}{}
			}
			return true
		}))
		assert.Nil(t, failure)
		assert.Equal(t, count, last)
		assert.Positive(t, atOnce)
	})
}

func TestAStalledFollowerHoldsLittleAndDelaysNoOther(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const count = 2000 // 3 MB
		var sent atomic.Int64
		open := newPairWith(t, func(s *Stream) { sendPieces(s, count, &sent) }).opener(t)
		stalled, resume, ended := open(), make(chan struct{}), make(chan *Failure)
		go func() {
			ended <- stalled.Follow(taker(func(_ *Events, mayWait bool) bool {
				if mayWait {
					<-resume
				}
				return mayWait
			}))
		}()
		var taken int64
		require.Nil(t, open().Follow(taker(func(events *Events, _ bool) bool {
			taken += int64(len(events.Bytes))
			return true
		})))
		assert.LessOrEqual(t, sent.Load()-taken, int64(routerWindowBytes+50<<10), "a window, and the piece being taken")
		close(resume)
		assert.Nil(t, <-ended)
	})
}

func TestAFinalPieceIsNotCredited(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		final := &Events{Bytes: bytes.Repeat([]byte("0.25,"), 4000), Final: true}
		creditBytes := make(chan int, 1)
		open := newPairWith(t, func(s *Stream) {
			_ = s.Send(final)
			s.Wait()
			s.update(func() { creditBytes <- s.creditBytes })
		}).opener(t)
		var got []byte
		require.Nil(t, open().Follow(taker(func(events *Events, _ bool) bool {
			got = append(got, events.Bytes...)
			return true
		})))
		assert.Equal(t, final.Bytes, got)
		assert.Less(t, <-creditBytes, routerWindowBytes-len(final.Bytes))
	})
}

func TestFollowingEndsHoweverTheStreamDoes(t *testing.T) {
	for name, end := range map[string]func(router, gate *Stream){
		"the gate closes it":   func(_, gate *Stream) { gate.Close() },
		"the router closes it": func(router, _ *Stream) { router.Close() },
		"the link breaks":      func(_, gate *Stream) { gate.link.close() },
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			gates := make(chan *Stream, 1)
			router := newPairWith(t, func(s *Stream) {
				_ = s.Send(&Events{Tokens: 1})
				gates <- s
				s.Wait()
			}).opener(t)()
			failure := router.Follow(taker(func(*Events, bool) bool {
				gate := <-gates
				time.AfterFunc(10*time.Millisecond, func() { end(router, gate) })
				return true
			}))
			assert.Equal(t, &Failure{Cause: fleet.CauseLinkBroken}, failure)
		})
	}
}
