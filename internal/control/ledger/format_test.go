package ledger

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

var writeFixture = flag.Bool("write-fixture", false, "write testdata for the present format; never rewrite a released one")

// Each directory in testdata was written by a release, and holds a snapshot with entries after it.
func TestEveryStoredFormatStillOpens(t *testing.T) {
	for version := 1; version <= format; version++ {
		fixture := fmt.Sprintf("testdata/format-%d", version)
		t.Run(fixture, func(t *testing.T) {
			withCluster(t, 1, func(t *testing.T, c *cluster) {
				if *writeFixture && version == format {
					makeFixture(t, c, fixture)
				}
				unpackFixture(t, fixture, c.config("c0").Dir)
				c.StartAll()
				c.Crash("c0") // What follows comes from the files as this release has left them.
				c.StartAll()
				want, err := os.ReadFile(fixture + ".json")
				require.NoError(t, err)
				assert.JSONEq(t, string(want), string(stateJSON(t, c)))
				if version >= 2 {
					assert.Equal(t, observed(0, fixtureS), wholeRecord(t, c.Member("c0"), fixtureS))
					retired, err := c.Member("c0").Command("retired")
					require.NoError(t, err)
					assert.Equal(t, "ana", retired.By)
					_, err = c.Member("c0").Apply(t.Context(), submission("retired"))
					assert.ErrorIs(t, err, command.ErrConflict)
				}
			})
		})
	}
}

func unpackFixture(t *testing.T, fixture, dir string) {
	require.NoError(t, os.CopyFS(dir, os.DirFS(fixture)))
	packed, err := os.ReadFile(filepath.Join(dir, storeFile+".gz"))
	require.NoError(t, err)
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	db, err := io.ReadAll(unpacker)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, storeFile), db, 0o600))
	require.NoError(t, os.Remove(filepath.Join(dir, storeFile+".gz")))
}

func stateJSON(t *testing.T, c *cluster) (text []byte) {
	var err error
	c.Member("c0").View(func(s *command.State) {
		stored := *s
		stored.Guess, stored.FramesMS = nil, nil // The test's own start has guessed the time.
		text, err = json.MarshalIndent(stored, "", " ")
	})
	require.NoError(t, err)
	return text
}

// fixtureS is long enough to fill a block of samples.
const fixtureS = blockSamples + 1

// scheduleEntries load a day's ceilings, revise them, and load and release another day's. The first is in force at once.
func scheduleEntries(round string) []command.Entry {
	day := func(id, replaces string, start time.Time) *command.Schedule {
		return &command.Schedule{
			ID: round + id, Replaces: replaces, Margin: new(0.01), RampDownKWPerS: 40, RampUpKWPerS: 30, ReleaseS: new(45.0), Note: "utility",
			Ceilings: []command.Ceiling{
				{StartAt: start, EndAt: start.Add(time.Hour), LimitKW: new(6000.0)},
				{StartAt: start.Add(2 * time.Hour), EndAt: start.Add(3 * time.Hour), LimitKW: new(4500.0)},
			},
		}
	}
	now := time.Now()
	return []command.Entry{
		{By: "ana", Schedule: day("-today", "", now), Baseline: command.Baseline{PowerKW: 5600, RampUpKWPerS: 25}},
		{By: "ana", Schedule: day("-draft", "", now.Add(48*time.Hour))},
		{By: "ana", Schedule: day("-revised", round+"-draft", now.Add(48*time.Hour)), Warnings: map[string]string{round + "-revised:2": "out of reach"}},
		{By: "ana", Schedule: day("-dropped", "", now.Add(72*time.Hour))},
		{By: "bo", Unschedule: new(round + "-dropped")},
	}
}

// restEntries leave one machine in each stored state of a rest, and bring a fifth back into service.
func restEntries(round string, revision uint64) (entries []command.Entry) {
	steps := []rest.State{rest.Clearing, rest.Stopping, rest.Off, rest.Waking, rest.Awake}
	for at, state := range steps {
		change := &rest.Change{From: revision + uint64(at), To: map[string]rest.State{}, WakeAt: time.Now().Add(time.Hour)}
		for machine := at; machine < len(steps); machine++ {
			change.To[fmt.Sprint(round, "-", machine)] = state
		}
		entries = append(entries, command.Entry{Rest: change})
	}
	return entries
}

func makeFixture(t *testing.T, c *cluster, fixture string) {
	c.StartAll()
	l := c.Member("c0")
	l.machine.state.Retired = make([]command.Command, blockCommands+1)
	l.machine.state.Retired[0] = command.Command{Request: command.Request{ID: "retired"}, By: "ana"}
	c.observe("c0", 0, fixtureS)
	older, newer := split(l.machine.state.Record.Periods, fixtureS/int(command.PeriodS))
	grown, err := l.machine.archive.with(l.cfg, contents{Record: command.Record{Periods: older}})
	require.NoError(t, err)
	l.machine.archive, l.machine.state.Record.Periods = grown, newer
	for i, round := range []string{"in-snapshot", "in-log"} {
		ms := time.Now().UnixMilli()
		users := command.Users{Accepted: 1, Refused: 2, Finished: 3, Late: 4, Flex: 5, FlexSmall: 6, FirstTokenS: 7, PerTokenS: 8}
		for _, entry := range []command.Entry{
			submission(round),
			{By: "ana", Submit: &command.Request{
				ID: round + "-full", LimitKW: new(5000.0), ForS: 9000, Replaces: round, Alongside: true, BaselineKW: 6500, Margin: new(0.02),
				RampDownKWPerS: 50, RampUpKWPerS: 20, ReleaseS: new(90.0), Note: "note",
			}},
			{Submit: &command.Request{ID: round + "-later", CutKW: new(1.0), ForS: 5, StartAt: time.Now().Add(24 * time.Hour), Alongside: true, FreshBaseline: true, BaselineWindowS: 300}},
			{By: "bo", Release: new(round + "-full"), Baseline: command.Baseline{PowerKW: 5600}},
			{By: "ana", Cordon: &command.Cordon{Selector: command.Selector("rack=" + round), Note: "fans"}},
			{Cordon: &command.Cordon{Selector: "m1"}},
			{Uncordon: new(command.Selector("m1"))},
			{Observed: &command.Record{
				Samples: []command.Sample{{AtMS: ms, KW: 7001.5}},
				Periods: []command.Period{{FromMS: ms - 5000, ToMS: ms, CommandID: round, ShortfallKW: 9, Reason: "why", Users: users}},
			}},
			{Membership: &membership.Change{Open: &membership.Record{Epoch: 5, Numbering: 1<<63 + 1, Gates: pods(0, 1), Absent: []string{"a", "b"}}}},
			{Membership: &membership.Change{Join: pods(1, 2), JoinRouters: []membership.Router{{Name: "r", Process: 1}, {Name: "r", Process: 2}}}},
			{Membership: &membership.Change{
				Leave: []string{"pod-1"}, Restarted: map[string]membership.ProcessID{"pod-2": 9}, LeaveRouters: []membership.Router{{Name: "r", Process: 1}},
				Release: []string{"a"}, KeysHeld: new(true), HoldFor: time.Minute,
			}},
			{Submit: &command.Request{ID: round + "-feed", Feed: "ups-a", LimitKW: new(900.0), ForS: 600}},
			{
				Submit: &command.Request{ID: round + "-area", Area: "south", CutKW: new(30.0), ForS: 600},
				Parts: []command.Part{
					{Site: "a", KW: 10, RampShare: 0.4, Basis: command.FromOffer, BaselineKW: 100, OfferKW: 12, DeepestKW: 20},
					{Site: "b", KW: 20, RampShare: 0.6, Basis: command.FromLastOffer},
				},
			},
			{Redivide: &command.Redivision{
				ID: round + "-area", Parts: []command.Part{{Site: "a", KW: 15, Revision: 1}, {Site: "b", KW: 15, Revision: 1, Eased: true}},
			}},
			{Ack: &command.Ack{ID: round + "-area", Site: "a", Revision: 1}},
			{Memos: map[string]string{"kind." + round: "text"}, MemoKinds: []string{"kind."}},
			{RaiseEpoch: new(uint64(5))},
			{},
		} {
			_, err := l.Apply(t.Context(), entry)
			require.NoError(t, err)
		}
		for _, entry := range append(scheduleEntries(round), restEntries(round, l.machine.state.Rests.Number())...) {
			_, err := l.Apply(t.Context(), entry)
			require.NoError(t, err)
		}
		if time.Sleep(time.Second); i == 0 {
			require.NoError(t, l.Snapshot(context.Background(), 1024))
		}
	}
	state := stateJSON(t, c)
	c.Crash("c0")
	require.NoError(t, os.CopyFS(fixture, os.DirFS(l.cfg.Dir)))
	require.NoError(t, os.WriteFile(fixture+".json", append(state, '\n'), 0o644))
	path := filepath.Join(fixture, storeFile)
	db, err := os.ReadFile(path)
	require.NoError(t, err)
	var packed strings.Builder
	packer := gzip.NewWriter(&packed)
	_, err = packer.Write(db)
	require.NoError(t, err)
	require.NoError(t, packer.Close())
	require.NoError(t, os.WriteFile(path+".gz", []byte(packed.String()), 0o644))
	require.NoError(t, os.Remove(path))
	c.Wipe("c0")
}

func TestOnlyStartingRaisesTheFormat(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		cfg := c.config("c0")
		unpackFixture(t, "testdata/format-1", cfg.Dir)
		earlier := func() bool {
			data, err := os.ReadFile(filepath.Join(cfg.Dir, storeFile))
			require.NoError(t, err)
			return !bytes.HasPrefix(data, []byte("ebbgate\n"))
		}
		_, err := Inspect(cfg)
		require.NoError(t, err)
		assert.True(t, earlier())
		c.StartAll()
		assert.False(t, earlier())
		_, err = Inspect(cfg)
		assert.ErrorContains(t, err, "in use by a running controller")
	})
}

func TestAPostponementReplaysByTheRulesOfItsRelease(t *testing.T) {
	for version, want := range map[int]command.Outcome{2: command.Scheduled, entryFormat: command.Replaced} {
		var state command.State
		for _, request := range []string{
			`"id":"first","start_at":"2027-01-05T13:00:00Z"`, `"id":"second","start_at":"2027-01-05T15:00:00Z","replaces":"first"`,
		} {
			entry, err := decodeEntry(fmt.Appendf(nil,
				`{"format":%d,"body":{"at":"2027-01-05T12:00:00Z","clock_scale":1,"submit":{"cut_kw":5,"for_s":60,%s}}}`, version, request))
			require.NoError(t, err)
			_, err = state.Apply(entry)
			require.NoError(t, err)
		}
		assert.Equal(t, want, state.Commands[0].Outcome, "format %d", version)
	}
}
