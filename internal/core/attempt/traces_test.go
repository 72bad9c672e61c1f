package attempt_test

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

var (
	update   = flag.Bool("update", false, "rewrite the recorded traces in testdata")
	traceDir = flag.String("traces", "", "write the whole trace of each pinned world to this directory, for a diff between two commits")
)

// requireRecorded compares text with a file in testdata. A refactoring must change none of them.
// A change of behaviour runs the tests with -update, and its author reads the diff.
func requireRecorded(t *testing.T, name string, text []byte) {
	t.Helper()
	path := filepath.Join("testdata", name+".txt")
	if *update {
		require.NoError(t, os.WriteFile(path, text, 0o644))
	}
	recorded, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(recorded), string(text), "if this change is meant, run the test with -update")
}

// pinWorlds records one hash for the traces of each hundred seeds.
func pinWorlds(t *testing.T, name string, from, to uint64, play func(seed uint64) []byte) {
	var pins []byte
	for ; from < to; from += 100 {
		sum, lines := sha256.New(), 0
		for seed := from; seed < from+100; seed++ {
			trace := play(seed)
			sum.Write(trace)
			lines += bytes.Count(trace, []byte("\n"))
			if *traceDir != "" {
				require.NoError(t, os.WriteFile(filepath.Join(*traceDir, fmt.Sprint(name, "-", seed)), trace, 0o644))
			}
		}
		pins = fmt.Appendf(pins, "seeds %d to %d: %d lines, %x\n", from, from+99, lines, sum.Sum(nil)[:8])
	}
	requireRecorded(t, name, pins)
}

func playChaos(t *testing.T, seed uint64) []byte {
	c := newChaos(t, seed)
	defer func() {
		if t.Failed() {
			t.Logf("seed %d:\n%s", seed, c.text[max(len(c.text)-8000, 0):])
		}
	}()
	c.play(200)
	return c.text
}

func TestChaosKeepsTheInvariantsAndItsRecordedTraces(t *testing.T) {
	pinWorlds(t, "chaos", 0, 500, func(seed uint64) []byte { return playChaos(t, seed) })
}

// TestScripts shows the usual ways of a request, step by step. The files in testdata are the place to begin reading.
func TestScripts(t *testing.T) {
	begun := event.Progress{Model: &big, Tokens: 12}
	grant := func(s *site, r *request, turn uint16) {
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: r.Op.Run, Turn: turn}})
	}
	for name, script := range map[string]func(s *site){
		"refused-by-one-gate": func(s *site) {
			r := s.begin(attempt.Spec{PromptTokens: 100})
			s.reply(r, fleet.RefusedBatch)
			s.reply(r, fleet.Admitted)
			r.Advanced(s.nowS)
			r.Finished()
		},
		"callers-key-outlives-an-engine": func(s *site) {
			r := s.begin(attempt.Spec{PromptTokens: 100, Key: wire.Key{1}})
			s.reply(r, fleet.Admitted)
			grant(s, r, 1)
			s.nowS++
			r.Advanced(s.nowS)
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, begun)
			s.reply(r, fleet.Admitted)
			grant(s, r, 2)
			r.Finish(s.nowS, begun)
			grant(s, r, 2)
			r.Finished()
			r.Farewell()
		},
		"private-key-outlives-a-link": func(s *site) {
			r := s.begin(attempt.Spec{PromptTokens: 100, Key: wire.Key{1}.WithPrivate(true)})
			s.reply(r, fleet.Admitted)
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkBroken}, begun)
			r.Attached(s.nowS, wire.Attached{Fate: wire.Joined, Model: big})
			r.Finished()
		},
		"comes-home-from-a-peer": func(s *site) {
			s.Peers.Trust(south, []fleet.Location{east})
			s.Peers.LinkUp(east.Site, peerTripS)
			s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: ample})
			r := s.begin(anywhere)
			r.Forwarded(s.nowS, wire.Verdict{Model: big, Gate: "far-gate"})
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseLinkSilent}, begun)
			s.reply(r, fleet.Admitted)
			r.Finished()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, trace := newSite(3, 1), &tracer{}
			trace.watch(s.Router)
			script(s)
			requireRecorded(t, name, trace.text)
		})
	}
}
