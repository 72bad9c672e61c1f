package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// submitAs records a request by the rules of a format. One for an area gets a single part.
func (s *site) submitAs(format uint64, nowS float64, r Request) {
	s.t.Helper()
	e := Entry{Format: format, At: at(nowS), ClockScale: 1, Vetted: true, Submit: &r, Baseline: s.baseline()}
	if r.Area != "" {
		e.Parts = []Part{{Site: "a", KW: Command{Request: r}.SizeKW(), RampShare: 1}}
	}
	_, err := s.Apply(e)
	require.NoError(s.t, err)
}

func TestACeilingReplacesOrIsReplacedOnlyByName(t *testing.T) {
	inArea := func(r *Request) { r.Area = "south" }
	for name, pair := range map[string][2]Request{
		"a lower ceiling":           {cut("first", 6000, 3600, ceiling), cut("second", 5000, 7200, ceiling)},
		"a scheduled lower ceiling": {cut("first", 6000, 3600, ceiling), cut("second", 5000, 7200, ceiling, from(20))},
		"a deeper cut":              {cut("first", 6000, 3600, ceiling), cut("second", 2000, 7200)},
		"a ceiling under a cut":     {cut("first", 1000, 3600), cut("second", 5000, 7200, ceiling)},
		"on a feed":                 {cut("first", 600, 3600, onFeed), cut("second", 500, 7200, onFeed)},
		"in an area":                {cut("first", 6000, 3600, ceiling, inArea), cut("second", 5000, 7200, ceiling, inArea)},
	} {
		t.Run(name, func(t *testing.T) {
			firstAfter := func(firstFormat, secondFormat uint64, replaces string) Outcome {
				s, second := newSite(t), pair[1]
				second.Replaces = replaces
				s.submitAs(firstFormat, 0, pair[0])
				s.submitAs(secondFormat, 10, second)
				s.order(30)
				s.release(40, "second")
				return s.findAny("first").Outcome
			}
			assert.Equal(t, Active, firstAfter(8, 8, ""))
			assert.Equal(t, Replaced, firstAfter(8, 8, "first"))
			assert.Equal(t, Active, firstAfter(7, 8, ""), "one that was given before an upgrade is kept too")
			assert.Equal(t, Replaced, firstAfter(7, 7, ""), "old entries replay to the result that they had")
		})
	}
}

func TestReleasingASecondCeilingLeavesTheSiteUnderTheFirst(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("utility", 6000, 3600, ceiling))
	s.submit(10, cut("hall", 5000, 7200, ceiling))
	assert.Equal(t, "hall", s.order(20).CommandID)
	s.release(30, "hall")
	order := s.order(200)
	require.NotNil(t, order)
	assert.Equal(t, 6000.0, order.BaselineKW-order.CutKW)
}

func TestAWeakerOrShorterCommandRunsBesideACeiling(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("utility", 6000, 3600, ceiling))
	s.submit(10, cut("weaker", 6500, 7200, ceiling))
	s.submit(20, cut("shorter", 1500, 60))
	assert.Equal(t, "shorter", s.order(30).CommandID)
	assert.Equal(t, "utility", s.order(1000).CommandID)
	assert.Equal(t, "weaker", s.order(5000).CommandID)
}
