package scenario_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const threeSites = `duration_s: 300
sites:
  - {name: a, area: south, scenario: /<shipped>/larkspur-peak.yaml, limit_kw: 7000}
  - {name: b, area: south, scenario: /<shipped>/larkspur-peak.yaml, scale: 3}
  - {name: c, area: east, scenario: /<shipped>/larkspur-peak.yaml}
`

func readFleet(text string) (*scenario.MultiSite, error) {
	return scenario.ReadMultiSite(strings.NewReader(text), ".")
}

func TestEachSiteGetsTheEventsThatHappenThere(t *testing.T) {
	m, err := readFleet(threeSites + `events:
  - {at_s: 200, area: south, curtail: {cut_kw: 4000, for_s: 60}}
  - {at_s: 10, site: b, kill: machine/2999}
  - {at_s: 20, kill: site/c, back_after_s: 5}
  - {at_s: 30, delay: [site/a], from: sites, delay_ms: 150}`)
	require.NoError(t, err)
	m.Scale, m.Seed = 0.1, 7
	sites, err := m.Scenarios()
	require.NoError(t, err)
	a, b, c := sites[0], sites[1], sites[2]
	assert.Equal(t, []int{100, 300, 100}, []int{a.Fleet.Large, b.Fleet.Large, c.Fleet.Large})
	assert.Equal(t, []uint64{7, 1007, 2007}, []uint64{a.Seed, b.Seed, c.Seed})
	assert.InDelta(t, 700, a.LimitKW, 1e-9)
	assert.Equal(t, []int{2, 3, 2}, []int{len(a.Events), len(b.Events), len(c.Events)}, "each has its own command too")
	assert.InDelta(t, 100, a.Events[1].Curtail.CutKW, 1e-9)
	assert.InDelta(t, 300, b.Events[2].Curtail.CutKW, 1e-9)
	assert.True(t, c.Events[0].Outage)
	require.Len(t, m.Links(), 1)
	assert.Equal(t, []int{1, 2}, m.Links()[0].Across(0))
	assert.Equal(t, []float64{0.005, 0.05}, []float64{m.RoundTripS(0, 1), m.RoundTripS(2, 0)})
}

func TestBadFleetsAreRefusedByName(t *testing.T) {
	change := func(old, replacement string) string { return strings.Replace(threeSites, old, replacement, 1) }
	event := func(text string) string { return threeSites + "events: [{at_s: 1, " + text + "}]" }
	for text, want := range map[string]string{
		"duration_s: 9\nsites: []":                        "the number of sites: is 0",
		change("name: b", "name: A"):                      "also called A",
		change("name: b", "name: ../b"):                   "sites[1].name",
		change("area: east, ", ""):                        "sites[2].area",
		change("larkspur-peak", "nothing"):                "sites[0].scenario",
		change("larkspur-peak", "fleet"):                  "is a fleet",
		change("300", "50"):                               "site a: events[0]: at_s",
		threeSites + "round_trip_ms: {south: {south: 5}}": "between east and south: is 0",
		threeSites + "round_trip_ms: {south: {south: 5, east: 9}, east: {south: 8}}": "is both 8 and 9",
		event("curtail: {cut_kw: 1, for_s: 9}"):                                      "give its site or area",
		event("site: d, release: true"):                                              `site: is "d"`,
		event("area: west, release: true"):                                           "no site is in it",
		event("area: east, kill: router/1"):                                          "area: goes only with",
		event("site: a, area: south, release: true"):                                 "both site and area",
		event("site: a, kill: machine/1000"):                                         "the fleet has 1000",
		event("kill: router/1"):                                                      "give the event's site",
		event("isolate: site/a, from: site/d"):                                       `unknown target "site/d"`,
		event("delay: site/a"):                                                       "delay_ms",
		event("area: south, curtail: {cut_kw: 5, for_s: 9, due_in_s: -1}"):           "due_in_s",
	} {
		_, err := readFleet(text)
		assert.ErrorContains(t, err, want, text)
	}
}

func TestTheShippedFleetsHaveEightSitesOfTenUnits(t *testing.T) {
	for _, name := range []string{"fleet", "fleet/save", "fleet/resold"} {
		m, err := scenario.LoadMultiSite(name)
		require.NoError(t, err)
		sites, err := m.Scenarios()
		require.NoError(t, err)
		instances := 0
		for _, s := range sites {
			instances += s.Fleet.Large + s.Fleet.Small
		}
		assert.Equal(t, []int{8, 27_500}, []int{len(sites), instances}, name)
	}
}

func TestAFleetsSchedulesHaveEveryKindOfFaultAndReplayFromText(t *testing.T) {
	m, err := scenario.LoadMultiSite("fleet")
	require.NoError(t, err)
	m.Scale = 0.05
	seen := map[string]bool{}
	for seed := uint64(1); seed <= 40; seed++ {
		schedule, err := m.Schedule(seed)
		require.NoError(t, err)
		for _, e := range schedule.Events {
			seen[map[bool]string{true: "sites ", false: "one "}[e.Site == ""]+string(e.Kind())] = true
		}
		text, err := yaml.Marshal(schedule)
		require.NoError(t, err)
		again, err := readFleet(string(text))
		require.NoError(t, err)
		require.Equal(t, schedule, again)
	}
	for _, kind := range []string{"sites kill", "sites isolate", "sites delay", "sites loss", "one kill", "one pause", "one curtail"} {
		assert.True(t, seen[kind], kind)
	}
	assert.Len(t, m.Events, 3, "the original is as it was")
}
