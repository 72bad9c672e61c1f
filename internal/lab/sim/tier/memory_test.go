package tier_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// naiveMemory is one machine's memory written the obvious way: a list of single blocks, the oldest first.
type naiveMemory []naiveBlock

// naiveBlock has the name 0 if it stands for tokens that have no names.
type naiveBlock struct {
	pool  larkspur.Pool
	name  uint64
	bytes int64
}

func (m *naiveMemory) write(pool larkspur.Pool, names []uint64, namelessTokens int, capacityBytes int64) {
	if namelessTokens > 0 {
		*m = append(*m, naiveBlock{bytes: int64(namelessTokens) * physics.TokenBytes[pool]})
	}
	for _, name := range slices.Backward(names) {
		block := naiveBlock{pool, name, blockTokens * physics.TokenBytes[pool]}
		*m = append(slices.DeleteFunc(*m, func(other naiveBlock) bool { return other == block }), block)
	}
	for over := m.bytes() - capacityBytes; over > 0; over = m.bytes() - capacityBytes {
		if oldest := &(*m)[0]; oldest.name == 0 && oldest.bytes > over {
			oldest.bytes -= over
		} else {
			*m = (*m)[1:]
		}
	}
}

func (m *naiveMemory) bytes() (sum int64) {
	for _, block := range *m {
		sum += block.bytes
	}
	return sum
}

func (m *naiveMemory) holds(pool larkspur.Pool, names []uint64) (tokens int) {
	for _, name := range names {
		if !slices.Contains(*m, naiveBlock{pool, name, blockTokens * physics.TokenBytes[pool]}) {
			break
		}
		tokens += blockTokens
	}
	return tokens
}

// drawContext returns the start of one of a few conversations, which share system prompts. Some number their
// blocks in order, as virtual time does, and some name them by hashes, as real processes do.
func drawContext(random *rand.Rand) (larkspur.Pool, []uint64) {
	conversation := random.Uint64N(24)
	system, systemBlocks := conversation%3, conversation%5
	names := make([]uint64, random.IntN(30))
	for i := range uint64(len(names)) {
		owner := 10 + conversation
		if i < systemBlocks {
			owner = system
		}
		if names[i] = (owner+1)<<32 + i; owner%2 == 1 {
			names[i] = rand.NewPCG(owner, i).Uint64()
		}
	}
	return larkspur.Pool(random.IntN(2)), names
}

func TestMemoriesHoldWhatListsOfSingleBlocksWould(t *testing.T) {
	const machines = 4
	truth := shared()
	truth.MachineBytes = 90*blockTokens*physics.TokenBytes[larkspur.Large] + 12345
	for seed := range uint64(5) {
		random, store := rand.New(rand.NewPCG(seed, 1)), tier.NewStore(truth, machines)
		var naive [machines]naiveMemory
		var cutOff [machines]bool
		partial := 0
		for range 4000 {
			machine := random.IntN(machines)
			pool, names := drawContext(random)
			context := tier.NewContext(pool, names, blockTokens)
			wantOwn := naive[machine].holds(pool, names)
			wantMost := wantOwn
			for other := range naive {
				if !cutOff[machine] && !cutOff[other] {
					wantMost = max(wantMost, naive[other].holds(pool, names))
				}
			}
			own, most := store.Holds(machine, context)
			require.Equal(t, [2]int{wantOwn, wantMost}, [2]int{own, most})
			if 0 < own && own < most {
				partial++
			}

			if draw := random.IntN(200); draw == 0 {
				store.Set(0, machine, tier.Condition{Gone: true})
				store.Set(0, machine, tier.Condition{})
				naive[machine], cutOff[machine] = nil, false
			} else if draw < 4 {
				cutOff[machine] = !cutOff[machine]
				store.Set(0, machine, tier.Condition{CutOff: cutOff[machine]})
			} else {
				nameless := blockTokens * max(random.IntN(16)-10, 0)
				store.Write(machine, context, nameless)
				naive[machine].write(pool, names, nameless, truth.MachineBytes)
			}
			require.Equal(t, naive[machine].bytes(), store.HeldBytes(machine))
		}
		assert.Greater(t, partial, 100, "many contexts are held in part, and longer elsewhere")
	}
}

func TestAMachineHoldsThreeMillionLargeTokens(t *testing.T) {
	store := tier.NewStore(shared(), 1)
	for conversation := range 60 {
		store.Write(0, conversationOf(larkspur.Large, conversation, 64_000), 0)
	}
	sum := 0
	for conversation := range 60 {
		own, _ := store.Holds(0, conversationOf(larkspur.Large, conversation, 64_000))
		sum += own
		assert.Equal(t, conversation >= 12, own > 0, "the oldest go first")
	}
	assert.InDelta(t, 1e12/327_680, sum, blockTokens)
}

// Every engine's lookups wait for a write, so none may copy all that the tier holds.
func TestAWriteAllocatesLittleHoweverMuchTheTierHolds(t *testing.T) {
	const machines, blocks = 100, 1000
	store, random := tier.NewStore(shared(), machines), rand.New(rand.NewPCG(1, 1))
	var contexts []tier.Context
	var before, after runtime.MemStats
	for machine := range machines {
		names := make([]uint64, blocks)
		for i := range names {
			names[i] = random.Uint64() // as a real engine's hashes, which fold into no spans
		}
		contexts = append(contexts, tier.NewContext(larkspur.Large, names, blockTokens))
		runtime.ReadMemStats(&before)
		store.Write(machine, contexts[machine], 0)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3<<20), "write %d", machine)
	}
	for machine, context := range contexts {
		own, _ := store.Holds(machine, context)
		assert.Equal(t, blocks*blockTokens, own)
	}
}

// BenchmarkCampus plays turns of 61,000 tokens on 12,000 machines whose memories are full. Each goes to a new machine.
func BenchmarkCampus(b *testing.B) {
	const machines, conversations = 12_000, 60_000
	store, random := tier.NewStore(shared(), machines), rand.New(rand.NewPCG(1, 1))
	turn := func(nowS float64) {
		machine, context := random.IntN(machines), tier.Context{BlockTokens: blockTokens}
		context.Spans = []tier.Span{{Name: random.Uint64N(50) << 32, Blocks: 30}, {Name: (50 + random.Uint64N(conversations)) << 32, Blocks: 920}}
		store.Start(nowS, &tier.Load{Machine: machine, Context: context, Tell: func(float64, tier.Progress) {}})
		store.Write(machine, context, 1000)
		store.AdvanceTo(nowS)
	}
	nowS := 0.0
	for ; nowS < 400; nowS += 1.0 / 2160 {
		turn(nowS)
	}
	for b.Loop() {
		nowS += 1.0 / 2160
		turn(nowS)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB")
	runtime.KeepAlive(store)
}
