package engine

// Ranks are the engines of one group, or an engine alone, as the server in front of them sees them.
type Ranks []*Engine

// Balance picks the rank for a request that names none. Like vLLM, it goes by counts alone, and weighs a waiting request as four.
func (ranks Ranks) Balance() (chosen int) {
	const waitingWeight = 4
	score := func(e *Engine) int { return waitingWeight*e.waiting.length + e.running.length + e.prefilling.length }
	for rank, e := range ranks {
		if score(e) < score(ranks[chosen]) {
			chosen = rank
		}
	}
	return chosen
}

// Stats sums the ranks' own, but for the steps, which they share.
func (ranks Ranks) Stats() (sum Stats) {
	for _, e := range ranks {
		own := e.Stats()
		sum = Stats{
			Running: sum.Running + own.Running, Waiting: sum.Waiting + own.Waiting, KVTokens: sum.KVTokens + own.KVTokens,
			Steps: own.Steps, Evictions: sum.Evictions + own.Evictions,
		}
	}
	return sum
}

// KVShares are the shares of KV memory in use on the fullest rank, and on all together.
func (ranks Ranks) KVShares() (most, mean float64) {
	for _, e := range ranks {
		share := float64(e.Stats().KVTokens) / float64(e.config.Physics.KVTokens)
		most, mean = max(most, share), mean+share/float64(len(ranks))
	}
	return most, mean
}

// Slow slows every rank.
func (ranks Ranks) Slow(nowS, factor float64) {
	for _, e := range ranks {
		e.Slow(nowS, factor)
	}
}

// PowerW is what all the ranks truly draw.
func (ranks Ranks) PowerW(nowS float64) (watts float64) {
	for _, e := range ranks {
		watts += e.PowerW(nowS)
	}
	return watts
}

// EnergyJ is what they have used.
func (ranks Ranks) EnergyJ(nowS float64) (joules float64) {
	for _, e := range ranks {
		joules += e.EnergyJ(nowS)
	}
	return joules
}
