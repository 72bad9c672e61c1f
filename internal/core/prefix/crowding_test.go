package prefix

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrowdingDoesNotDependOnWhenItLastLooked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	often, never := NewCache(200_000), NewCache(200_000)
	var running [][2]*Context
	crowded := 0
	for step := range 3000 {
		nowS, busyTokens, tokens := float64(step), random.IntN(200_000), 1+random.IntN(40_000)>>(4*random.IntN(4))
		prompt := Prompt{Chain: text(1+random.Uint64N(40), 2000, tokens), EstimatedTokens: tokens, Tokens: tokens, Kept: step%3 > 0}
		read := func(c *Cache) *Context { return c.Read(nowS, prompt, new(c.Match(nowS, prompt.Chain, busyTokens, 0))) }
		if running = append(running, [2]*Context{read(&often), read(&never)}); len(running) > 3 {
			at := random.IntN(len(running))
			often.Release(nowS, running[at][0], 100, busyTokens)
			never.Release(nowS, running[at][1], 100, busyTokens)
			running = slices.Delete(running, at, at+1)
		}
		if step%1000 == 500 {
			often.Clear()
			never.Clear()
		}
		never.keepSafe(-1)
		require.Zero(t, never.safeTokens)
		want := never.Crowding(nowS, busyTokens)
		require.InDelta(t, want, often.Crowding(nowS, busyTokens), 0)
		if want > 0 {
			crowded++
		}
	}
	require.Greater(t, crowded, 1000)
}
