package prefix

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// text returns the chain of a prompt of so many tokens, which starts with sharedTokens that all texts have.
func text(name uint64, sharedTokens, tokens int) Chain {
	chain := make(Chain, Blocks(tokens))
	for at := range chain {
		piece := name
		if Tokens(at+1) <= sharedTokens {
			piece = 0
		}
		chain[at] = rand.NewPCG(piece, uint64(at)).Uint64()
	}
	return chain
}

func TestBlocksAreFewAndLoseLittle(t *testing.T) {
	for tokens := 0; tokens < 8_000_000; tokens += 1 + tokens/7 {
		blocks := Blocks(tokens)
		require.LessOrEqual(t, Tokens(blocks), tokens)
		require.Less(t, tokens-Tokens(blocks), max(128, tokens/60))
	}
	assert.Less(t, Blocks(100_000), 240)
	assert.LessOrEqual(t, len(EntryOf(7, text(1, 0, 1<<30), Place{}).Marks), mostMarks)
}

func TestADirectoryTellsBranchesOfOneOpeningApart(t *testing.T) {
	var d Directory
	for branch := range 50 {
		d.Add(10, EntryOf(7, text(uint64(branch+1), 15_000, 20_000), Place{"gate", branch}))
	}
	for branch := range 50 {
		found := d.Find(25, &Query{7, text(uint64(branch+1), 15_000, 24_000)})
		assert.Equal(t, Found{Place: Place{"gate", branch}, Tokens: Tokens(Blocks(20_000)), AgeS: 15}, found)
	}
	newcomer := d.Find(25, &Query{7, text(99, 15_000, 16_000)})
	assert.Equal(t, 49, newcomer.Place.Index, "the opening is where it was last sent")
	assert.InDelta(t, 12_500, newcomer.Tokens, 2500)
	assert.Zero(t, d.Find(25, &Query{8, text(99, 15_000, 16_000)}), "but not for another conversation")
}

func TestAConversationThatWasWoundBackFollowsItsOwnTurns(t *testing.T) {
	var d Directory
	for tokens := 44_000; tokens <= 60_000; tokens += 2000 {
		d.Add(0, EntryOf(7, text(1, 0, tokens), Place{Gate: "old"}))
	}
	for tokens := 30_000; tokens < 58_000; tokens += 2000 {
		d.Add(float64(tokens)/1000, EntryOf(7, text(1, 0, tokens), Place{Gate: "new"}))
		assert.Equal(t, "new", d.Find(60, &Query{7, text(1, 0, tokens+2000)}).Place.Gate, tokens)
	}
}

// readEntry is the second entry for a prompt, whose engine has counted half as much again as the estimate.
func readEntry(chain Chain, place Place) *Entry {
	entry := EntryOf(7, chain, place)
	entry.Read = Read{Tokens: Tokens(len(chain)), Density: 1.5, Pool: "large"}
	return entry
}

func TestADirectorySaysHowMuchOfAPromptHasBeenRead(t *testing.T) {
	var d Directory
	first, here := text(1, 15_000, 20_000), Place{Gate: "here"}
	next := &Query{7, text(1, 15_000, 24_000)}
	d.Add(1, EntryOf(7, first, here))
	assert.Zero(t, d.Find(2, next).Read)
	d.Add(3, readEntry(first, here))
	assert.InDelta(t, 30_000, d.Find(4, next).Read.CountedTokens(), 500)
	assert.Zero(t, d.Find(4, next).Read.In("small"))

	branch := d.Find(4, &Query{7, text(2, 15_000, 24_000)})
	assert.Equal(t, branch.Tokens, branch.Read.Tokens, "only what they share")

	var restarted Directory
	restarted.Add(3, readEntry(first, here))
	assert.Equal(t, here, restarted.Find(4, next).Place, "the second entry does for both")
}

func TestASecondEntryDoesNotOvertakeALaterTurn(t *testing.T) {
	var d Directory
	first := text(1, 0, 60_000)
	d.Add(1, EntryOf(7, first, Place{Gate: "first"}))
	d.Add(2, EntryOf(7, text(1, 0, 63_000), Place{Gate: "second"}))
	d.Add(3, readEntry(first, Place{Gate: "first"}))
	assert.Equal(t, "second", d.Find(4, &Query{7, text(1, 0, 64_000)}).Place.Gate)
}

func TestADirectoryIsBounded(t *testing.T) {
	var d Directory
	for name := range uint64(generationMarks) {
		d.Add(1, EntryOf(7, text(name+1, 0, 130), Place{Gate: "gate"}))
	}
	assert.LessOrEqual(t, len(d.young)+len(d.old), 2*(generationMarks+mostMarks))
	assert.Zero(t, d.Find(2, &Query{7, text(1, 0, 130)}))
	assert.NotZero(t, d.Find(2, &Query{7, text(generationMarks, 0, 130)}))

	huge := &Entry{Conversation: 7, Marks: text(1, 0, 100_000)}
	d.Add(3, huge)
	assert.Zero(t, d.Find(3, &Query{7, huge.Marks}))
}

// serve runs a request with no answer through a cache.
func serve(c *Cache, nowS float64, chain Chain, tokens int) Match {
	match := c.Match(nowS, chain, 0, 0)
	c.Release(nowS, c.Read(nowS, Prompt{Chain: chain, EstimatedTokens: tokens, Tokens: tokens, Kept: tokens > 20_000}, &match), 0, tokens)
	return match
}

func TestOtherPromptsPushAContextOutFromItsEnd(t *testing.T) {
	c := NewCache(100_000)
	serve(&c, 0, text(1, 0, 40_000), 40_000)
	next := text(1, 0, 42_000)
	match := c.Match(1, next, 0, 0)
	assert.InDelta(t, 40_000, match.WarmTokens, 700)
	assert.True(t, match.Held && match.Sure)
	assert.InDelta(t, 30_000, c.Match(1, next, 70_000, 0).WarmTokens, 100, "running requests take room too")

	for range 7500 {
		serve(&c, 2, nil, 10)
	}
	match = c.Match(3, next, 0, 0)
	assert.InDelta(t, 25_000, match.WarmTokens, 100)
	assert.InDelta(t, 17_000, match.SafeTokens, 100)
	assert.True(t, match.Held)
	serve(&c, 4, text(2, 0, 30_000), 30_000)
	assert.False(t, c.Match(5, next, 0, 0).Held)
}

func TestTurnsAndSharedOpeningsTakeRoomOnce(t *testing.T) {
	c := NewCache(100_000)
	serve(&c, 0, text(1, 0, 30_000), 30_000)
	for turn := range 20 {
		serve(&c, 1, text(2, 0, 30_000+100*turn), 30_000+100*turn)
	}
	assert.InDelta(t, 30_000, c.Match(2, text(1, 0, 31_000), 0, 0).SafeTokens, 500)
}

func TestTurnsThatRanAtOncePushedOutWhatBothHeld(t *testing.T) {
	for _, readBeforeTheFirstEnds := range []bool{true, false} {
		c := NewCache(100_000)
		serve(&c, 0, text(1, 0, 40_000), 40_000)
		turn := Prompt{Chain: text(2, 0, 45_000), EstimatedTokens: 45_000, Tokens: 45_000}
		first := c.Read(1, turn, &Match{})
		match := c.Match(2, turn.Chain, 45_000, 0)
		var second *Context
		if readBeforeTheFirstEnds {
			second = c.Read(2, turn, &match)
		}
		c.Release(3, first, 0, 90_000)
		if second == nil {
			second = c.Read(3, turn, &match)
		}
		c.Release(4, second, 0, 45_000)
		assert.InDelta(t, 10_000, c.Match(5, text(1, 0, 41_000), 0, 0).WarmTokens, 100)
	}
}

func TestATurnThatOutlastsTheNextIsTheLastUserOfTheirStart(t *testing.T) {
	c := NewCache(200_000)
	slow := c.Read(0, Prompt{Chain: text(1, 0, 45_000), EstimatedTokens: 45_000, Tokens: 45_000}, &Match{})
	serve(&c, 1, text(1, 0, 46_000), 46_000)
	serve(&c, 2, text(2, 0, 40_000), 40_000)
	c.Release(3, slow, 0, 45_000)
	serve(&c, 4, text(3, 0, 130_000), 130_000)
	assert.InDelta(t, 25_000, c.Match(5, text(2, 0, 41_000), 0, 0).WarmTokens, 100)
}

func TestAPromptThatMayBeLongerLowersOnlyWhatIsCountedOn(t *testing.T) {
	c := NewCache(100_000)
	serve(&c, 0, text(1, 0, 40_000), 40_000)
	match := c.Match(1, text(1, 0, 42_000), 40_000, 40_000)
	assert.InDelta(t, 40_000, match.WarmTokens, 700)
	assert.InDelta(t, 12_000, match.SafeTokens, 100)
}

func TestAPromptThatChangedEarlyMatchesOnlyUpToThere(t *testing.T) {
	c := NewCache(100_000)
	serve(&c, 0, text(1, 15_000, 60_000), 60_000)
	match := c.Match(1, text(2, 15_000, 61_000), 0, 0)
	assert.LessOrEqual(t, match.WarmTokens, 15_000)
	assert.Zero(t, match.AnswerTokens)
}

func TestCountsCorrectTheReachBothWays(t *testing.T) {
	for _, trueTokens := range []int{50_000, 100_000, 140_000} {
		c, random := NewCache(100_000), rand.New(rand.NewPCG(1, 0))
		wrong := 0
		for round := range uint64(200) {
			nowS, depth := float64(round), 1000*random.IntN(160)
			chain := text(round+1, 0, 5000)
			serve(&c, nowS, chain, 5000)
			serve(&c, nowS, nil, depth)
			match := c.Match(nowS, chain, 0, 0)
			cached := min(max(trueTokens-depth, 0), match.Tokens)
			c.Learn(nowS, &match, cached)
			if round >= 100 && match.Held != (2*cached > match.Tokens) {
				wrong++
			}
		}
		assert.LessOrEqual(t, wrong, 5, "of 100, with room for %d tokens", trueTokens)
	}
}

func TestACacheIsBoundedAndForgetsARestartedEngine(t *testing.T) {
	c := NewCache(1 << 30)
	for name := range uint64(3 * mostContexts) {
		serve(&c, 0, text(name+1, 0, 300), 300)
	}
	assert.Len(t, c.idle, mostContexts)
	assert.LessOrEqual(t, len(c.byMark), mostContexts*mostMarks)

	chain := text(1, 0, 300)
	running := c.Read(0, Prompt{Chain: chain, EstimatedTokens: 300, Tokens: 300}, &Match{})
	c.Clear()
	c.Release(1, running, 0, 300)
	assert.Zero(t, c.Match(2, chain, 0, 0))
	assert.Zero(t, c.idleTokens)
}

func TestASystemPromptTakesItsRoomOnceForAllItsConversations(t *testing.T) {
	held := func(sharedTokens int) bool {
		c := NewCache(100_000)
		for _, tokens := range []int{4500, 5000} {
			for conversation := range uint64(30) {
				chain := text(conversation+1, sharedTokens, tokens)
				match := c.Match(0, chain, 0, 0)
				c.Release(0, c.Read(0, Prompt{Chain: chain, EstimatedTokens: tokens, Tokens: tokens}, &match), 0, tokens)
			}
		}
		return c.Match(0, text(1, sharedTokens, 5500), 0, 0).SafeTokens > 4800
	}
	assert.True(t, held(3000), "30 conversations add 2,000 tokens each")
	assert.False(t, held(0), "they add 5,000 each")
	assert.False(t, held(1000), "they add 4,000 each")
}

func TestWhatManyRequestsWithOneSystemPromptPushedOutStaysOut(t *testing.T) {
	const tokens, requests = 4200, 105
	c, old := NewCache(450_000), text(1000, 0, 20_000)
	serve(&c, 0, old, 20_000)
	var running []*Context
	for name := range uint64(requests) {
		chain := text(name+1, 4000, tokens)
		match := c.Match(1, chain, len(running)*tokens, 0)
		running = append(running, c.Read(1, Prompt{Chain: chain, EstimatedTokens: tokens, Tokens: tokens}, &match))
	}
	for at, context := range running {
		c.Release(2, context, 0, (requests-at)*tokens)
	}
	assert.Zero(t, c.Match(3, old, 0, 0).SafeTokens)
}

func TestAHitOnWhatThePromptAheadHasJustReadDoesNotLengthenTheReach(t *testing.T) {
	c, chain := NewCache(100_000), text(1, 0, 10_000)
	serve(&c, 0, chain, 10_000)
	serve(&c, 1, text(2, 0, 130_000), 130_000)
	first, second := c.Match(2, chain, 0, 0), c.Match(2, chain, 10_000, 0)
	c.Read(3, Prompt{Chain: chain, EstimatedTokens: 10_000, Tokens: 10_000}, &first)
	c.Read(3, Prompt{Chain: chain, EstimatedTokens: 10_000, Tokens: 10_000}, &second)
	c.Learn(4, &second, 10_000)
	assert.InDelta(t, 100_000, c.reachTokens, 1)
}
