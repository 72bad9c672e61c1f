package budget

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestOneKeyGetsHalf(t *testing.T) {
	share := New(1000, func() int { return 1 }).Share("a")
	assert.False(t, share.Try(501))
	assert.True(t, share.Try(500))
	assert.True(t, share.Try(20), "shrinking")
}

func TestNoKeysPassTheLimitOrShutAnotherOut(t *testing.T) {
	const limit, keys = 100_000, 25
	for seed := range uint64(20) {
		random, b := rand.New(rand.NewPCG(seed, 0)), New(limit, func() int { return keys })
		shares := make([]Share, 500)
		for i := range shares {
			shares[i] = b.Share(fmt.Sprint(random.IntN(keys - 1)))
		}
		for range 2000 {
			shares[random.IntN(len(shares))].Try(random.IntN(1 << random.IntN(16)))
			require.LessOrEqual(t, b.Used(), limit)
			newcomer := b.Share("newcomer")
			require.True(t, newcomer.Try(limit/4/keys))
			newcomer.Set(0)
		}
		assert.Greater(t, b.Used(), limit/2, "the budget came under pressure")
		for i := range shares {
			shares[i].Set(0)
		}
		assert.Zero(t, b.Used())
		assert.Empty(t, b.held)
	}
}

func TestWaitersTakeTurnsWhateverTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1000, func() int { return 2 })
		first, second, third, other := b.Share("a"), b.Share("a"), b.Share("a"), b.Share("b")
		require.True(t, first.Await(t.Context(), 5000))
		got := make(chan bool, 1)
		go func() { got <- second.Await(t.Context(), 400) }()
		synctest.Wait()
		assert.Empty(t, got)
		assert.True(t, other.Await(t.Context(), 100), "another key does not wait behind it")
		first.Set(0)
		assert.True(t, <-got)

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		assert.False(t, third.Await(ctx, 400))
		assert.Equal(t, 500, b.Used())
	})
}

func TestALargeWaiterDoesNotNeedAnEmptyBudget(t *testing.T) {
	b := New(1000, func() int { return 2 })
	small, large := b.Share("a"), b.Share("b")
	small.Set(1)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	assert.True(t, large.Await(ended, 5000))
}

func TestSharesThatGrowTakeTurnsPastTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1000, func() int { return 4 })
		first, second, other := b.Share("one"), b.Share("one"), b.Share("other")
		assert.True(t, first.Grow(t.Context(), 250))
		assert.True(t, second.Grow(t.Context(), 250))
		assert.True(t, first.Grow(t.Context(), 300), "or both would wait for ever")
		grown := make(chan bool, 1)
		go func() { grown <- second.Grow(t.Context(), 600) }()
		assert.True(t, first.Grow(t.Context(), 400))
		assert.True(t, other.Grow(t.Context(), 50), "its key has room")
		synctest.Wait()
		assert.Empty(t, grown)
		first.Set(0)
		assert.True(t, <-grown)
	})
}

func TestATurnPassesOnFromAShareThatHasNothingToTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1000, func() int { return 4 })
		first, second := b.Share("one"), b.Share("one")
		require.True(t, first.Grow(t.Context(), 600))
		first.Rest()
		require.True(t, first.Grow(t.Context(), 600))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		assert.False(t, second.Grow(ctx, 100), "the first is still writing to its client")

		first.Rest()
		ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		assert.True(t, second.Grow(ctx, 100))
	})
}

func TestOneKeysTurnLeavesOthersRoomToGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1000, func() int { return 4 })
		slow, other := b.Share("slow"), b.Share("other")
		require.True(t, slow.Grow(t.Context(), 700))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		assert.True(t, other.Grow(ctx, 400))
		assert.False(t, other.Grow(ctx, 450))
	})
}

func TestOneKeysSlowReaderNeverStopsAnotherKeysStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1000, func() int { return 4 })
		slow, other := b.Share("slow"), b.Share("other")
		require.True(t, slow.Grow(t.Context(), 1000))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		grew := other.Grow(ctx, 200)
		knownbug.Expect(t, "X1704", func(t knownbug.T) { assert.True(t, grew) })
	})
}

func TestNoNumberOfTenantsTakesThePartOfAnotherKeyOrGateway(t *testing.T) {
	const partBytes, keys = 1000, 2*TenantParts + 1
	for seed := range uint64(5) {
		random, b := rand.New(rand.NewPCG(seed, 0)), New(4*keys*partBytes, func() int { return keys })
		shares := make([]Share, 12_000)
		for i := range shares {
			shares[i] = b.Share(fmt.Sprint("edge/", i/2))
		}
		for range 30_000 {
			shares[random.IntN(len(shares))].Try(max(random.IntN(partBytes)-100, 0))
		}
		assert.Greater(t, b.Used(), b.Limit()/10*7, "the gateway has what is not set aside")
		require.True(t, new(b.Share("key")).Try(partBytes))
		for tenant := range TenantParts {
			require.True(t, new(b.Share(fmt.Sprint("other/", tenant))).Try(partBytes))
		}
		for i := range shares {
			shares[i].Set(0)
		}
		assert.Empty(t, b.seated["edge"])
	}
}

func TestAGatewaysTenantsLeaveOthersRoomForRequestsLargerThanAPart(t *testing.T) {
	const requestBytes = 65 << 10
	for _, limit := range []int{64 << 20, 1 << 30} { // a part of the first is smaller than a request
		for _, other := range []string{"key", "other/tenant"} {
			b := New(limit, func() int { return 2*TenantParts + 3 })
			for tenant := range limit / requestBytes {
				new(b.Share(fmt.Sprint("edge/", tenant))).Try(requestBytes)
			}
			assert.Greater(t, b.Used(), limit/10*7)
			assert.True(t, new(b.Share(other)).Try(limit/32), "%s of %d", other, limit)
		}
	}
}

func TestEachRankOfAGatewaysTenantsLeavesRoomForThoseAbove(t *testing.T) {
	const requestBytes = 65 << 10
	for _, limit := range []int{64 << 20, 128 << 20, 1 << 30} { // a part of the first is smaller than a request
		b := New(limit, func() int { return TenantParts + 1 })
		for _, rank := range []uint8{2, 1, 0} {
			before := b.Used()
			for tenant := range limit / requestBytes {
				new(b.RankedShare(fmt.Sprint("edge/", rank, "-", tenant), rank)).Try(requestBytes)
			}
			assert.Greater(t, b.Used()-before, limit/40, "rank %d of %d", rank, limit)
		}
		assert.True(t, new(b.Share("key")).Try(limit/64), limit)
	}
}
