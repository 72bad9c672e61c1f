package loop

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheLeastOfferIsThatOfTheLastDay(t *testing.T) {
	const hourS = 3600
	lows, nowS := newOfferLows(0), 0.0
	offer := func(kw, forS float64, callable bool) LeastOffer {
		for untilS := nowS + forS; nowS < untilS; nowS++ {
			lows = lows.with(nowS, kw, callable)
		}
		return lows.least(nowS)
	}
	assert.Zero(t, offer(1, learnS, true).OverS, "a new site's offer is still being learned")
	assert.Equal(t, LeastOffer{KW: 900, AgoS: hourS, OverS: hourS}, offer(900, hourS, true))

	handedOut := lows
	offer(700, 1, true)
	assert.Equal(t, 900.0, handedOut.least(nowS).KW)

	lows, nowS = lows.shifted(-5000), nowS-5000 // a new leader, with a clock of its own
	assert.Equal(t, 700.0, offer(1000, 3, false).KW, "an election is no outage")
	least := offer(1000, 23*hourS, true)
	assert.Equal(t, 700.0, least.KW)
	assert.InDelta(t, 23*hourS, least.AgoS, 5)

	least = offer(1000, 2*hourS, true)
	assert.Equal(t, 1000.0, least.KW)
	assert.InDelta(t, leastOfferS, least.OverS, lowSpanS)

	nowS += 60 // no controller planned
	assert.Zero(t, offer(1000, 1, true).KW)
}
