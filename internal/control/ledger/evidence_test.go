package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

var recordStart = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)

func second(s int) time.Time { return recordStart.Add(time.Duration(s) * time.Second) }

// observed is what a leader records at peak from one second up to another.
func observed(fromS, toS int) (r command.Record) {
	for s := fromS; s < toS; s++ {
		dice := rand.NewPCG(1, uint64(s))
		noise := func() float64 { return float64(dice.Uint64()%1e15) / 1e15 }
		ms := second(s).UnixMilli() + int64(noise()*5)
		r.Samples = append(r.Samples, command.Sample{AtMS: ms, KW: 5500 + 50*noise()})
		if s%command.PeriodS == 0 {
			count := func(mean float64) int { return int(mean + 200*noise()) }
			r.Periods = append(r.Periods, command.Period{FromMS: ms - 5000, ToMS: ms, Users: command.Users{
				Accepted: count(12500), Finished: count(12500), Flex: count(4000), FlexSmall: count(1000), FirstTokenS: 1e4 * noise(), PerTokenS: 300 * noise(),
			}})
		}
	}
	return r
}

func (c *cluster) observe(on string, fromS, toS int) {
	_, err := c.Member(on).Apply(c.T.Context(), command.Entry{Observed: new(observed(fromS, toS))})
	require.NoError(c.T, err)
}

// wholeRecord reads from recordStart until the day before the tests' clock starts.
func wholeRecord(t *testing.T, l *Ledger, pageRows int) (whole command.Record) {
	for from := recordStart; !from.IsZero(); {
		page, next, err := l.Record(from, recordStart.AddDate(0, 0, 364), pageRows)
		require.NoError(t, err)
		require.LessOrEqual(t, max(len(page.Samples), len(page.Periods)), pageRows)
		whole.Samples, whole.Periods, from = append(whole.Samples, page.Samples...), append(whole.Periods, page.Periods...), next
	}
	return whole
}

func samplesInMemory(l *Ledger) (count int) {
	l.View(func(s *command.State) { count = cap(s.Record.Samples) })
	return count
}

func TestEvidenceLeavesMemoryAndOutlivesEveryDisk(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		const batchS, batches = 3000, 6
		c.StartAll()
		for i, wiped := range c.Names {
			leader := c.Leader(c.Names...)
			c.observe(leader, 2*i*batchS, (2*i+1)*batchS)
			c.snapshotAll()
			c.observe(leader, (2*i+1)*batchS-10, (2*i+2)*batchS) // Some rows are sent twice.
			c.Crash(wiped)
			c.Wipe(wiped)
			c.Start(wiped)
			time.Sleep(5 * time.Second)
		}
		c.Crash(c.Names...)
		c.StartAll()
		time.Sleep(time.Second)
		for _, name := range c.Names {
			assert.Equal(t, observed(0, batches*batchS), wholeRecord(t, c.Member(name), 5000), name)
			assert.LessOrEqual(t, samplesInMemory(c.Member(name)), 2*blockSamples, name)
		}
	})
}

// alone is a ledger's state without Raft, for tests that need many entries.
func alone(t testing.TB, diskFault func() error) (*Ledger, func(command.Entry)) {
	cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), DiskFault: diskFault}
	l := &Ledger{cfg: cfg, machine: &machine{cfg: cfg}}
	t.Cleanup(func() { l.machine.archive.close() })
	return l, func(entry command.Entry) {
		data, err := encodeEntry(entry)
		require.NoError(t, err)
		answer, _ := l.machine.Apply(&raft.Log{Data: data}).(applied)
		require.NoError(t, answer.err)
	}
}

func TestEvidenceWaitsInMemoryWhileTheDiskIsFull(t *testing.T) {
	fault := io.ErrShortWrite
	l, apply := alone(t, func() error { return fault })
	apply(command.Entry{Observed: new(observed(0, 3*blockSamples))})
	assert.Equal(t, observed(0, 3*blockSamples), wholeRecord(t, l, 1e6))
	assert.ErrorIs(t, l.Unarchived(), fault)
	fault = nil
	apply(command.Entry{})
	assert.NoError(t, l.Unarchived())
	assert.Equal(t, observed(0, 3*blockSamples), wholeRecord(t, l, 1e6))
	assert.LessOrEqual(t, samplesInMemory(l), 2*blockSamples)
}

func TestAFullSnapshotOfFormat1MovesToDisk(t *testing.T) {
	l, _ := alone(t, nil)
	var old bytes.Buffer
	require.NoError(t, json.NewEncoder(&old).Encode(stored[command.State]{1, command.State{Record: observed(0, 20_000)}}))
	require.NoError(t, l.machine.Restore(io.NopCloser(&old)))
	assert.Equal(t, observed(0, 20_000), wholeRecord(t, l, 777))
	assert.LessOrEqual(t, samplesInMemory(l), 2*blockSamples)
}

func TestRetiredCommandsCanStillBeRead(t *testing.T) {
	t.Parallel()
	l, apply := alone(t, nil)
	const retired = 2*blockCommands + 10
	for i := range command.MaxCommands + retired {
		entry := submission(fmt.Sprint("c", i))
		entry.At, entry.ClockScale = second(i), 1
		apply(entry)
	}
	for _, i := range []int{0, blockCommands, retired - 1, retired} {
		found, err := l.Command(fmt.Sprint("c", i))
		require.NoError(t, err)
		assert.Equal(t, second(i), found.StartedAt)
	}
	_, err := l.Command("never")
	assert.ErrorIs(t, err, command.ErrNotFound)
	assert.LessOrEqual(t, len(l.machine.state.Retired), blockCommands)

	t.Run("a finder reads each block once", func(t *testing.T) {
		finder := l.Finder()
		find := func(i int) {
			found, err := finder.Command(fmt.Sprint("c", i))
			require.NoError(t, err)
			assert.Equal(t, second(i), found.StartedAt)
		}
		find(0)
		find(blockCommands)
		l.machine.archive.close()
		for i := range retired {
			find(i)
		}
	})
}

// BenchmarkStandingCeiling records b.N days under a command, then takes a snapshot and starts from it.
func BenchmarkStandingCeiling(b *testing.B) {
	const hourS = 3600
	l, apply := alone(b, nil)
	for hour := range 24 * b.N {
		apply(command.Entry{Observed: new(observed(hour*hourS, (hour+1)*hourS))})
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(l.machine.archive.size())/1e6/float64(b.N), "disk-MB/day")

	snapshots, err := raft.NewFileSnapshotStore(b.TempDir(), 1, io.Discard)
	require.NoError(b, err)
	sink, err := snapshots.Create(raft.SnapshotVersionMax, 1, 1, raft.Configuration{}, 1, nil)
	require.NoError(b, err)
	began := time.Now()
	require.NoError(b, snapshot{state: l.machine.state, archive: l.machine.archive}.Persist(sink))
	b.ReportMetric(time.Since(began).Seconds(), "snapshot-s")
	began = time.Now()
	_, body, err := snapshots.Open(sink.ID())
	require.NoError(b, err)
	defer body.Close()
	require.NoError(b, l.machine.Restore(body))
	b.ReportMetric(time.Since(began).Seconds(), "restore-s")
}

func TestARetiredCommandDoesNotRunAgain(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		first, m := c.submit(leader, "a"), c.Member(leader).machine
		first.Outcome = command.Released // Only a finished command is retired.
		m.mu.Lock()
		m.state.Retired, m.state.Commands, m.state.Running = []command.Command{first}, nil, nil
		m.mu.Unlock()
		again, err := c.Member(leader).Apply(t.Context(), submission("a"))
		require.NoError(t, err)
		assert.Equal(t, command.Result{Command: first, Repeat: true}, again)
		assert.Empty(t, c.ids(leader))
	})
}

func TestACommandThatIsAboutToBeRetiredDoesNotRunAgain(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		leader, _ := c.StartAll()
		l := c.Member(leader)
		l.machine.mu.Lock()
		for i := range command.MaxCommands {
			l.machine.state.Commands = append(l.machine.state.Commands,
				command.Command{Request: *submission(fmt.Sprint("c", i)).Submit, Outcome: command.Cancelled})
		}
		l.machine.mu.Unlock()
		for i := range 20 {
			var both sync.WaitGroup
			both.Go(func() {
				again, err := l.Apply(t.Context(), submission(fmt.Sprint("c", i)))
				assert.NoError(t, err)
				assert.True(t, again.Repeat, "c%d ran again", i)
			})
			both.Go(func() {
				_, err := l.Apply(t.Context(), submission(fmt.Sprint("new", i)))
				assert.NoError(t, err)
			})
			both.Wait()
		}
	})
}
