package loop

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

const (
	// leastOfferS is how far back the least offer looks. Each lowSpanS of that time keeps only its lowest value.
	leastOfferS, lowSpanS = 24 * 3600.0, 15 * 60.0
	// learnS is left out after a start with no memory, while the offer rises from 0 as the traffic is learned.
	learnS = 180.0
)

// LeastOffer is the lowest offer of the last OverS, which was made AgoS before the plan. OverS is 0 until one is known.
type LeastOffer struct{ KW, AgoS, OverS float64 }

// OfferLows remembers a day's lowest offers. One that has been handed out is never modified.
type OfferLows struct {
	// CountFromS is when the offer began to count, or will.
	CountFromS float64
	// CallableAtS is when a call could last have been carried out.
	CallableAtS float64
	// Lows are in order of time, one for each span.
	Lows []low
}

type low struct {
	_ struct{} `cbor:",toarray"`
	// FromS is the start of the span, and AtS the time of its lowest offer.
	FromS, AtS, KW float64
}

func newOfferLows(nowS float64) OfferLows {
	return OfferLows{CountFromS: nowS + learnS, CallableAtS: nowS}
}

// with adds one plan's offer. A time in which no call could be carried out counts as an offer of 0, but only once it has
// outlasted a cut's deadline: otherwise every election would make the day's figure 0.
func (o OfferLows) with(nowS, offerKW float64, callable bool) OfferLows {
	if nowS-o.CallableAtS > forecast.DeadlineS {
		o = o.note(nowS, 0)
	} else if callable {
		o = o.note(nowS, offerKW)
	}
	if callable {
		o.CallableAtS = nowS
	}
	return o
}

func (o OfferLows) note(nowS, kw float64) OfferLows {
	for len(o.Lows) > 0 && o.Lows[0].FromS+lowSpanS < nowS-leastOfferS {
		o.Lows = o.Lows[1:]
	}
	switch last := len(o.Lows) - 1; {
	case nowS < o.CountFromS:
	case last < 0 || nowS >= o.Lows[last].FromS+lowSpanS:
		o.Lows = append(slices.Clip(o.Lows), low{FromS: nowS, AtS: nowS, KW: kw})
	case kw < o.Lows[last].KW:
		o.Lows = append(slices.Clip(o.Lows[:last]), low{FromS: o.Lows[last].FromS, AtS: nowS, KW: kw})
	}
	return o
}

func (o OfferLows) least(nowS float64) LeastOffer {
	if len(o.Lows) == 0 {
		return LeastOffer{}
	}
	lowest := slices.MinFunc(o.Lows, func(a, b low) int { return cmp.Compare(a.KW, b.KW) })
	return LeastOffer{KW: lowest.KW, AgoS: nowS - lowest.AtS, OverS: nowS - o.Lows[0].FromS}
}

// shifted returns a copy on a clock that is byS ahead.
func (o OfferLows) shifted(byS float64) OfferLows {
	o.CountFromS, o.CallableAtS, o.Lows = o.CountFromS+byS, o.CallableAtS+byS, slices.Clone(o.Lows)
	for i := range o.Lows {
		o.Lows[i].FromS += byS
		o.Lows[i].AtS += byS
	}
	return o
}
