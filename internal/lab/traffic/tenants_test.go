package traffic_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func everyArrival(t *testing.T, s *scenario.Scenario) (all []traffic.Arrival, err error) {
	t.Helper()
	stream, err := traffic.Open(s)
	require.NoError(t, err)
	defer stream.Close()
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		all = append(all, a)
	}
	return all, stream.Err()
}

func fleetArrivals(t *testing.T, name string, site int) []traffic.Arrival {
	m, err := scenario.LoadMultiSite(name)
	require.NoError(t, err)
	m.Scale, m.DurationS, m.Events = 0.1, 100, nil
	sites, err := m.Scenarios()
	require.NoError(t, err)
	all, err := everyArrival(t, sites[site])
	require.NoError(t, err)
	return all
}

func TestWholeKeysArePinnedAlikeAtEverySite(t *testing.T) {
	type settings struct {
		larkspur.Residency
		waitS float64
	}
	byKey, homes := map[string]settings{}, map[string]int{}
	var requests [3]float64
	var tokens, waitingTokens float64
	for _, site := range []int{0, 3} {
		for _, a := range fleetArrivals(t, "fleet", site) {
			own := settings{a.MayRunIn, a.MayWaitS}
			if earlier, seen := byKey[a.Key]; seen {
				require.Equal(t, earlier, own, a.Key)
			}
			if earlier, seen := homes[a.Session]; seen && a.Session != "" {
				require.Equal(t, earlier, site, "two sites have the conversation %s", a.Session)
			}
			require.Equal(t, site, a.Index/traffic.IndexesPerSite)
			byKey[a.Key], homes[a.Session] = own, site
			requests[a.MayRunIn]++
			tokens += float64(a.OutputTokens)
			waitingTokens += min(a.MayWaitS, 1) * float64(a.OutputTokens)
		}
	}
	total := requests[0] + requests[1] + requests[2]
	assert.InDelta(t, 0.13, requests[larkspur.InSite]/total, 0.03)
	assert.InDelta(t, 0.10, requests[larkspur.InArea]/total, 0.03)
	assert.InDelta(t, 1.0/6, waitingTokens/tokens, 0.03)
}

func TestAResellerHasAKeyForEachPlaceAndWait(t *testing.T) {
	keys := map[string]bool{}
	for _, a := range fleetArrivals(t, "fleet/resold", 0) {
		keys[a.Key] = true
		require.Empty(t, a.Effort)
	}
	assert.Len(t, keys, 6)
}

func TestConversationsKeepTheirSystemPromptForTwoToEightTurns(t *testing.T) {
	s, err := scenario.Load("conversations")
	require.NoError(t, err)
	all, err := everyArrival(t, s)
	require.NoError(t, err)
	turns, hottest := map[string][]traffic.Arrival{}, 0.0
	for _, a := range all {
		turns[a.Session] = append(turns[a.Session], a)
		if a.SystemPrompt == "system-0" {
			hottest++
		}
	}
	assert.InDelta(t, 0.5, hottest/float64(len(all)), 0.04)
	var lengths []int
	for _, own := range turns {
		if own[0].AtS < 60 {
			lengths = append(lengths, len(own))
		}
		for i, later := range own[1:] {
			require.Equal(t, []any{own[0].SystemPrompt, 2000}, []any{later.SystemPrompt, later.SystemTokens})
			require.Greater(t, later.PromptTokens, own[i].PromptTokens+own[i].OutputTokens)
		}
	}
	assert.Equal(t, []int{2, 8}, []int{slices.Min(lengths), slices.Max(lengths)})
}

func TestATraceGivesItsKeysSettings(t *testing.T) {
	read := func(columns, cells string) (traffic.Arrival, error) {
		dir := t.TempDir()
		text := "at_s,class,prompt_tokens,output_tokens," + columns + "\n0,large,3000,5," + cells + "\n"
		require.NoError(t, os.WriteFile(filepath.Join(dir, "t.csv"), []byte(text), 0o600))
		s, err := scenario.Read(strings.NewReader("fleet: {large: 1, small: 0, routers: 1, machines: 1}\nduration_s: 9\ntrace: t.csv"), dir)
		require.NoError(t, err)
		all, err := everyArrival(t, s)
		return append(all, traffic.Arrival{})[0], err
	}
	a, err := read("may_run_in,may_wait_s,system_prompt", "Area,0.5,s")
	require.NoError(t, err)
	assert.Equal(t, []any{larkspur.InArea, 0.5, 2000}, []any{a.MayRunIn, a.MayWaitS, a.SystemTokens})
	a, err = read("may_run_in,may_wait_s,system_prompt,system_prompt_tokens", ",,s,")
	require.NoError(t, err)
	assert.Equal(t, []any{larkspur.InSite, 0.0, 0}, []any{a.MayRunIn, a.MayWaitS, a.SystemTokens})
	for columns, cells := range map[string]string{"may_run_in": "region", "may_wait_s": "-1", "system_prompt_tokens,system_prompt": "3001,s"} {
		_, err := read(columns, cells)
		assert.ErrorContains(t, err, "line 2: "+strings.Split(columns, ",")[0])
	}
}
