package gate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// The gate as a whole is tested with routers, on real sockets, in package router.

func TestKeptAnswersAreBoundedInTimeAndMemory(t *testing.T) {
	kept, key := answersWithOverflow(0), gatelink.NewKey("tenant", "k").WithPrivate(true)
	for id := range wire.RunID(3) {
		r := &run{id: id, key: key, keptBytes: maxKeptBytes / 3}
		kept.add(r)
		kept.keep(float64(id), r)
	}
	assert.Nil(t, kept.find(1, wire.Key{2}), "another tenant's key")
	kept.expire(3)
	assert.Nil(t, kept.find(0, key))
	assert.NotNil(t, kept.find(1, key))
	kept.expire(wire.KeepS + 1.5)
	assert.Nil(t, kept.find(1, key))
	assert.NotNil(t, kept.find(2, key))
}

func TestAReaderThatFallsBehindHoldsBoundedMemory(t *testing.T) {
	var rd reader
	event := chat.Output{Bytes: make([]byte, 1000)}
	for range 1000 {
		rd.add(event)
		assert.LessOrEqual(t, len(rd.pending.Bytes), maxPendingBytes+len(event.Bytes))
	}
	assert.True(t, rd.behind)
}

// sweptFunc counts as a pump.
type sweptFunc func(count int) (stays bool)

func (f sweptFunc) sweep(count int, _ *gatelink.Batch) bool { return f(count) }

func TestNoPumpWaitsLongerThanASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sweepers{clock: clock.New(1)}
		sweep := s.clock.Real(core.SweepS)
		assert.Less(t, sweep, 50*time.Millisecond)
		for range 2 { // the sweeper stops in between
			began, turns := time.Now(), 0
			for range 4 {
				since, left := time.Now(), 5
				s.add(sweptFunc(func(int) bool {
					assert.LessOrEqual(t, time.Since(since), sweep)
					assert.Zero(t, time.Since(began)%sweep, "its turn is with the others'")
					since, left, turns = time.Now(), left-1, turns+1
					return left > 0
				}))
				time.Sleep(30 * time.Millisecond)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			assert.Equal(t, 4*5, turns)
			assert.Empty(t, s.all)
		}
	})
}

func TestALargeGateSharesItsAnswersAmongSweepers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sweepers{clock: clock.New(1)}
		for range 2*maxPumps + 1 {
			s.add(sweptFunc(func(count int) bool { return count < 3 }))
		}
		s.mu.Lock()
		assert.Len(t, s.all, 3)
		s.mu.Unlock()
		time.Sleep(time.Second)
	})
}
