package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

// pods are gates of five instances each, numbered from first.
func pods(first, count int) (gates membership.Gates) {
	profile := profiles.Larkspur(fleet.Large)
	for number := first; number < first+count; number++ {
		gate := plan.Gate{Name: fmt.Sprint("pod-", number), Address: "10.0.0.1:7411", Labels: map[string]string{"rack": "r1"}, EnrolledBy: "pods"}
		for i := range 5 {
			gate.Instances = append(gate.Instances, plan.Instance{
				Name: fmt.Sprint(gate.Name, "/", i), Pool: fleet.Large, Model: profile.Name, Profile: profile, Accelerators: []uint64{1<<63 + uint64(5*number+i)},
			})
		}
		gates = append(gates, membership.Gate{Member: plan.Member{Gate: gate}, Process: membership.ProcessID(number)})
	}
	return gates
}

func TestAChangeOfTheRosterLetsNoTimePassForCommands(t *testing.T) {
	var state command.State
	entry := submission("cut")
	entry.At, entry.ClockScale = time.Unix(1e9, 0), 1
	entry.Submit.StartAt = entry.At.Add(time.Hour)
	_, err := state.Apply(entry)
	require.NoError(t, err)
	// Gates may have delivered the cut meanwhile, and only the entries that carry their word may judge it missed.
	_, err = state.Apply(command.Entry{At: entry.At.Add(24 * time.Hour), Membership: &membership.Change{Join: pods(0, 1)}})
	require.NoError(t, err)
	assert.Equal(t, command.Scheduled, state.Commands[0].Outcome)
	assert.EqualValues(t, 1, state.Changes, "nor is it an operator's change")
}

// startOnSockets returns the leader of three members that run in real time.
func startOnSockets(b *testing.B) *Ledger {
	names, listeners := []string{"a", "b", "c"}, map[string]net.Listener{}
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners[name] = listener
	}
	var members []*Ledger
	for _, name := range names {
		l, err := Open(Config{
			Name: name, Members: names, Dir: b.TempDir(), Listener: listeners[name], Clock: clock.New(1), Log: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, name string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", listeners[name].Addr().String())
			},
		})
		require.NoError(b, err)
		b.Cleanup(func() { _ = l.Close() })
		members = append(members, l)
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		if at := slices.IndexFunc(members, func(l *Ledger) bool { return l.Confirm(b.Context()) == nil }); at >= 0 {
			return members[at]
		}
	}
}

// BenchmarkCommandBesideTheRoster times an operator's change every 5 ms, while so many of 2,000 gates are replaced each half second.
// Two is over 10% a minute, 341 fills every entry, and 2,000 is what they would cost with no bound on an entry.
func BenchmarkCommandBesideTheRoster(b *testing.B) {
	const gates = 2000
	for _, batch := range []int{0, 2, 341, gates} {
		b.Run(fmt.Sprint("replaced=", batch), func(b *testing.B) {
			leader := startOnSockets(b)
			_, err := leader.Apply(b.Context(), command.Entry{Membership: &membership.Change{Join: pods(0, gates)}})
			require.NoError(b, err)
			ctx, stop := context.WithCancel(b.Context())
			var changing sync.WaitGroup
			defer changing.Wait()
			defer stop()
			changing.Go(func() {
				for oldest := 0; batch > 0 && clock.New(1).Sleep(ctx, 0.5); oldest += batch {
					change := &membership.Change{Join: pods(oldest+gates, batch), HoldFor: time.Minute}
					for number := oldest; number < oldest+batch; number++ {
						change.Leave = append(change.Leave, fmt.Sprint("pod-", number))
					}
					_, _ = leader.Apply(ctx, command.Entry{Membership: change}) // the last is cut short
				}
			})
			var tookMS []float64
			for b.Loop() {
				time.Sleep(5 * time.Millisecond)
				began := time.Now()
				_, err := leader.Apply(ctx, command.Entry{Cordon: &command.Cordon{Selector: "m1"}})
				require.NoError(b, err)
				tookMS = append(tookMS, time.Since(began).Seconds()*1000)
			}
			slices.Sort(tookMS)
			b.ReportMetric(tookMS[len(tookMS)/2], "median-ms")
			b.ReportMetric(tookMS[len(tookMS)*99/100], "p99-ms")
			b.ReportMetric(tookMS[len(tookMS)-1], "worst-ms")
		})
	}
}
