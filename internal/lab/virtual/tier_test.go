//go:build long

package virtual_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// transcript keeps what clients and engines recorded, by request.
type transcript struct {
	record.Tee // takes the kinds that no test reads
	requests   map[uint64]record.Request
	ends       map[uint64]record.Engine
	power      []record.Power
}

func (n *transcript) Power(p record.Power) { n.power = append(n.power, p) }

func (n *transcript) Request(r record.Request) { n.requests[r.ID] = r }

func (n *transcript) Engine(e record.Engine) {
	if e.Step == record.End {
		n.ends[e.RequestID] = e
	}
}

func transcribe(t *testing.T, text, rows string) *transcript {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "t.csv"), []byte("at_s,class,prompt_tokens,output_tokens,session,key,pause_s\n"+rows), 0o600))
	s, err := scenario.Read(strings.NewReader("trace: t.csv\n"+text), dir)
	require.NoError(t, err)
	seen := &transcript{requests: map[uint64]record.Request{}, ends: map[uint64]record.Engine{}}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	require.Equal(t, report.Requests.Sent, report.Requests.Completed)
	return seen
}

// The first turn can run only on machine 0, and the second only where the events leave an engine.
func TestWhereAContextFollowsItsConversation(t *testing.T) {
	t.Parallel()
	const (
		onlyOne     = "- {at_s: 0, kill: instance/large/1-3, back_after_s: 20}\n"
		toNeighbour = "- {at_s: 30, kill: [instance/large/0-1, instance/large/3]}\n"
		toOther     = "- {at_s: 30, kill: [instance/large/0, instance/large/2]}\n"
	)
	for name, c := range map[string]struct {
		tier, events, key string
		loads             bool
	}{
		"nowhere without a tier":      {"none", toNeighbour, "k", false},
		"to its machine's neighbour":  {"host", toNeighbour, "k", true},
		"not off its machine":         {"host", toOther, "k", false},
		"anywhere, if shared":         {"shared", toOther, "k", true},
		"not to another key":          {"shared", toOther, "other", false},
		"not from a dead machine":     {"shared", "- {at_s: 30, kill: machine/0, back_after_s: 1}\n" + toOther, "k", false},
		"not from a cut-off machine":  {"shared", "- {at_s: 30, isolate: machine/0}\n", "k", false},
		"from one that has come back": {"shared", "- {at_s: 30, pause: machine/0, back_after_s: 5}\n" + toOther, "k", true},
		"not from a tier that went":   {"shared", "- {at_s: 30, lose_tier: machine/0, back_after_s: 1}\n" + toOther, "k", false},
		"from one that is only slow":  {"shared", "- {at_s: 30, slow_tier: machines, factor: 1.5}\n" + toOther, "k", true},
	} {
		seen := transcribe(t, "fleet: {large: 4, small: 0, routers: 1, machines: 2}\nduration_s: 70\n"+
			"engines: {prefix_cache: true, cache_tier: "+c.tier+"}\nevents:\n"+onlyOne+c.events,
			"10,large,6300,100,a-0,k,\n60,large,6500,100,a-0,"+c.key+",\n")
		require.Zero(t, seen.ends[1].Index, name)
		want := map[bool]int{true: 6400}[c.loads]
		assert.Equal(t, [2]int{want, want}, [2]int{seen.ends[2].CachedTokens, seen.ends[2].LoadedTokens}, name)
	}
}

func TestASlowSiteGetsItsConversationsTurnsLater(t *testing.T) {
	t.Parallel()
	const rows = "5,large,100,500,a-0,,\n16,large,700,500,a-0,,2\n27,large,100,500,a-1,,0.5\n28,large,100,10,b-0,,\n"
	for _, factor := range []string{"0.5", "2"} {
		seen := transcribe(t, "fleet: {large: 2, small: 0, routers: 1, machines: 2}\nduration_s: 60\nengines: {step_factor: "+factor+"}\n", rows)
		require.Len(t, seen.requests, 4)
		assert.InDelta(t, seen.requests[1].EndS+2, seen.requests[2].SentS, 1e-9)
		assert.InDelta(t, seen.requests[2].EndS+0.5, seen.requests[3].SentS, 1e-9)
		assert.InDelta(t, 28, seen.requests[4].SentS, 1e-9)
		assert.Equal(t, factor == "2", seen.requests[3].SentS > 27)
	}
}
