package traffic_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

// agentsWith is a fifth of the shipped unit, with some of its settings replaced.
func agentsWith(t *testing.T, changes string) *scenario.Scenario {
	t.Helper()
	s, err := load(t, "based_on: agents\n"+changes, "unused", "").Scaled(0.2)
	require.NoError(t, err)
	s.Traffic.MayRunIn = nil // dealing the keys takes most of the time
	return s
}

const onlyAgents = "extra_traffic: []\nduration_s: 600\n"

func between(arrivals []traffic.Arrival, fromS, toS float64) []traffic.Arrival {
	return slices.DeleteFunc(slices.Clone(arrivals), func(a traffic.Arrival) bool { return a.AtS < fromS || a.AtS >= toS })
}

// newContextShare is the share of the turns within a span that no earlier turn shares a session with.
func newContextShare(arrivals []traffic.Arrival, key string, fromS, toS float64) float64 {
	seen, turns, fresh := map[string]bool{}, 0.0, 0.0
	for _, a := range arrivals {
		if strings.HasPrefix(a.Key, key) && fromS <= a.AtS && a.AtS < toS {
			if turns++; !seen[a.Session] {
				fresh++
			}
		}
		seen[a.Session] = true
	}
	return fresh / turns
}

// The figures are those of a replay of the recorded sessions; see journal/agents-scenario.md.
func TestTheShippedAgentsResembleTheRecordedOnes(t *testing.T) {
	all := drain(t, agentsWith(t, ""))
	var prompts, outputs []int
	var total, agents [3]float64
	for _, a := range between(all, 300, 1505) {
		for i, n := range []int{1, a.PromptTokens, a.OutputTokens} {
			if total[i] += float64(n); strings.HasPrefix(a.Key, "agent-") {
				agents[i] += float64(n)
			}
		}
		if strings.HasPrefix(a.Key, "agent-") {
			prompts, outputs = append(prompts, a.PromptTokens), append(outputs, a.OutputTokens)
			require.LessOrEqual(t, a.PromptTokens+a.OutputTokens, 131_072)
		}
	}
	for i, want := range []float64{0.328, 0.916, 0.501} {
		assert.InEpsilon(t, want, agents[i]/total[i], 0.04, "agents' share of requests, prompt tokens and output tokens")
	}
	slices.Sort(prompts)
	slices.Sort(outputs)
	assert.InEpsilon(t, 63_000, prompts[len(prompts)/2], 0.04)
	assert.InEpsilon(t, 248, outputs[len(outputs)/2], 0.04)
	assert.InEpsilon(t, 565, total[0]/1205/0.2, 0.03, "requests a second")
	assert.InDelta(t, 0.099, newContextShare(all, "agent-", 300, 1505), 0.015)
}

func TestAgentsComeAtASteadyRateFromTheStart(t *testing.T) {
	longtest.Only(t)
	all := drain(t, agentsWith(t, "extra_traffic: []\nevents: []\nduration_s: 3000\ntraffic: {rate: 900, agents: {warm_up_s: 0}}\n"))
	for _, fromS := range []float64{0, 100, 1000, 2900} {
		assert.InEpsilon(t, 18_000, len(between(all, fromS, fromS+100)), 0.05, "from %g s", fromS)
	}
}

func TestAClosedLoopHasTheSameTurnsAndEachButAnAgentsFirstWaits(t *testing.T) {
	open, s := drain(t, agentsWith(t, onlyAgents+"events: []\n")), agentsWith(t, onlyAgents+"events: []\ntraffic: {agents: {closed_loop: true}}\n")
	followUps, err := traffic.ReadFollowUps(s)
	require.NoError(t, err)
	closed, begun := drain(t, s), map[string]bool{}
	for i := range closed {
		name := closed[i].Session[:strings.LastIndex(closed[i].Session, "-")]
		require.Equal(t, begun[name], followUps.Waits(&closed[i]))
		begun[name], closed[i].Pauses, closed[i].PauseS = true, false, 0
	}
	assert.True(t, slices.Equal(open, closed))
}

func TestEventsOnAgents(t *testing.T) {
	with := func(event string) []traffic.Arrival {
		return drain(t, agentsWith(t, onlyAgents+"events: ["+event+"]\n"))
	}
	calm := with("")

	herd := with("{at_s: 300, agents: {start: 2000, for_s: 5, key: 3}}")
	ofKey := func(arrivals []traffic.Arrival) float64 {
		return count(arrivals, func(a traffic.Arrival) bool { return a.Key == "agent-key-3" })
	}
	assert.InDelta(t, 400, ofKey(between(herd, 300, 305))-ofKey(between(calm, 300, 305)), 5)
	assert.Len(t, between(herd, 0, 300), len(between(calm, 0, 300)), "the other agents are as they were")

	hung := with("{at_s: 300, agents: {hang_share: 0.5, for_s: 60}}")
	assert.Less(t, len(between(hung, 300, 360)), len(between(calm, 300, 360))*2/3)
	assert.Greater(t, len(between(hung, 360, 360.001)), 400)

	once, always := with("{at_s: 300, agents: {new_contexts: true}}"), with("{at_s: 300, agents: {new_contexts: true, for_s: 100}}")
	assert.InDelta(t, 1, newContextShare(once, "agent-key-0", 300, 303), 0.01)
	assert.Less(t, newContextShare(once, "agent-key-0", 380, 400), 0.4)
	assert.InDelta(t, 1, newContextShare(always, "agent-key-0", 300, 400), 1e-9)
	assert.Less(t, newContextShare(always, "agent-key-1", 300, 400), 0.25)
}

func TestBadAgentsAndBasesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"based_on: agents\ntraffic: {max_tokens: 9}":                         "traffic.agents: goes only with",
		"based_on: agents\ntraffic: {agents: {tool_pause_s: {p90: 5}}}":      "traffic.agents.tool_pause_s.p90: is 5, but must be from 21",
		"based_on: agents\nevents: [{at_s: 1, surge: 2}]":                    "surge: cannot change agents",
		"based_on: agents\nevents: [{at_s: 1, agents: {key: 1}}]":            "give one of start, hang_share and new_contexts",
		"based_on: agents\nevents: [{at_s: 1, agents: {start: 1, key: 50}}]": "agents.key: is 50, but must be from 0 to 49",
		"based_on: larkspur-peak\nevents: [{at_s: 1, agents: {start: 1}}]":   "agents: needs traffic.agents",
		"based_on: larkspur-peak\nevents: [{at_s: 1, lose_tier: machines}]":  "lose_tier: needs engines.cache_tier",
		"based_on: larkspur-peak\nengines: {cache_tier: host}":               "engines.cache_tier: holds the blocks of a prefix cache",
		"based_on: agents\nengines: {cache_tier: host, tier_link_ms: 0.03}":  "have no meaning unless cache_tier is shared",
		"based_on: agents\nrest_machines: always":                            "always needs between_cuts: save",
		"based_on: agents/herd":                                              "only one step is allowed",
		"based_on: nowhere.yaml":                                             "based_on: open",
	} {
		_, err := scenario.Read(strings.NewReader(text), t.TempDir())
		assert.ErrorContains(t, err, want)
	}
}

func TestABasesFilesAreFoundFromItsOwnFolder(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "base"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "base/s.yaml"), []byte("name: old\n"+traced), 0o600))
	s, err := scenario.Read(strings.NewReader("based_on: base/s.yaml\nfleet: {large: 7}\n"), dir)
	require.NoError(t, err)
	assert.Equal(t, []any{"", filepath.Join(dir, "base/t.csv"), 7, 40}, []any{s.Name, s.Trace, s.Fleet.Large, s.Fleet.Small})
}

func TestAgentsCanBeGivenAnyRandomScheduleOfFaults(t *testing.T) {
	s := agentsWith(t, "")
	for seed := range uint64(30) {
		_, err := s.Schedule(seed + 1)
		require.NoError(t, err)
	}
}
