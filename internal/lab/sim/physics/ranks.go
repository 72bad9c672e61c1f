package physics

// Rank is one of so many ranks that together behave as the engine does, when its work is spread evenly and one of them reads prompts.
func (e Engine) Rank(ranks int) Engine {
	share, othersW := 1/float64(ranks), e.Decode[0].W*float64(ranks-1)/float64(ranks)
	e.PerRequestMs, e.Per100kKVTokensMs = e.PerRequestMs/share, e.Per100kKVTokensMs/share
	e.MaxRunning, e.KVTokens = e.MaxRunning/ranks, e.KVTokens/ranks
	e.IdleW, e.LingerW = share*e.IdleW, share*e.LingerW
	e.PrefillW = max(e.PrefillW-othersW, e.IdleW)
	whole := e.Decode
	e.Decode = nil
	for _, draw := range whole {
		e.Decode = append(e.Decode, Draw{Running: share * draw.Running, W: share * draw.W})
	}
	return e
}
