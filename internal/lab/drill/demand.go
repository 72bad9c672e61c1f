package drill

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// demand is what a site's traffic asks of its routers.
type demand struct {
	// tokens counts what each will relay, and one more so that none weighs nothing.
	tokens []float64
	// streams is the most that each has open at once, and allStreams the same for the site. They are for answers that
	// only just meet their targets. Most come twice as fast, which leaves room for idle connections and for a dead router's clients.
	streams    []int
	allStreams int
	// waiting and allWaiting more are open if every request that may wait is held back for a whole command.
	waiting    []int
	allWaiting int
}

// holdsBack reports whether an event is a command that may keep a request waiting until its end.
func holdsBack(e *scenario.Event, a *traffic.Arrival) bool {
	if e.Curtail == nil {
		return false
	}
	endS := e.AtS + e.Curtail.StartInS + e.Curtail.ForS
	return e.AtS <= a.AtS && a.AtS < endS && endS <= a.AtS+a.MayWaitS
}

func demandOf(s *scenario.Scenario, targets record.Targets) (d demand, err error) {
	const moments = 500
	arrivals, err := traffic.Open(s)
	if err != nil {
		return d, err
	}
	defer arrivals.Close()
	d.tokens = slices.Repeat([]float64{1}, s.Fleet.Routers)
	d.waiting = make([]int, s.Fleet.Routers)
	opened := make([][moments + 1]int, s.Fleet.Routers+1) // less those that closed; the last is for the site
	moment := func(atS float64) int { return min(int(moments*atS/s.DurationS), moments) }
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		router, target := a.Router%s.Fleet.Routers, targets[a.Class]
		d.tokens[router] += float64(a.AnswerTokens())
		if a.MayWaitS > 0 && slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return holdsBack(&e, &a) }) {
			d.waiting[router], d.allWaiting = d.waiting[router]+1, d.allWaiting+1
		}
		endS := a.AtS + float64(a.AnswerTokens())*target.PerTokenS()
		for _, at := range []int{router, s.Fleet.Routers} {
			opened[at][moment(a.AtS)]++
			opened[at][moment(endS)]--
		}
	}
	for at := range opened {
		open, most := 0, 0
		for _, change := range opened[at] {
			open += change
			most = max(most, open)
		}
		d.streams = append(d.streams, most)
	}
	d.streams, d.allStreams = d.streams[:s.Fleet.Routers], d.streams[s.Fleet.Routers]
	return d, arrivals.Err()
}
