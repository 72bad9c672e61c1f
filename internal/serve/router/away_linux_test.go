package router_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

const (
	pathRoundTrip = 70 * time.Millisecond
	// What is sent to farHost comes back to nearHost, half a round trip later.
	nearHost, farHost = "192.0.2.1", "192.0.2.2"
)

// delayPackets makes a long path out of a TUN device, and counts its bytes. A proxy would hide TCP's congestion window.
func delayPackets(b *testing.B) (crossedBytes *atomic.Int64) {
	if devices, _ := net.Interfaces(); len(devices) != 1 {
		b.Skip("needs root, and an empty network namespace: see journal/forwarding-a-request.md")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(b, err)
	request, err := unix.NewIfreq("far")
	require.NoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(b, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(fd), "tun")
	b.Cleanup(func() { device.Close() })
	for _, args := range []string{"link set lo up", "link set far up txqueuelen 10000", "addr add " + nearHost + " peer " + farHost + " dev far"} {
		require.NoError(b, exec.CommandContext(b.Context(), "ip", strings.Fields(args)...).Run())
	}
	type packet struct {
		data []byte
		due  time.Time
	}
	path, crossedBytes := make(chan packet, 1<<16), new(atomic.Int64)
	go func() {
		defer close(path)
		for {
			data := make([]byte, 1500)
			size, err := device.Read(data)
			if err != nil {
				return
			}
			copy(data[12:], slices.Concat(data[16:20], data[12:16])) // Swapping the addresses changes no checksum.
			crossedBytes.Add(int64(size))
			path <- packet{data[:size], time.Now().Add(pathRoundTrip / 2)}
		}
	}()
	go func() {
		for p := range path {
			time.Sleep(time.Until(p.due))
			_, _ = device.Write(p.data) // It fails only at the end.
		}
	}()
	return crossedBytes
}

// farPair returns a site that sends its first tenant's requests over the long path, and keeps its second's. Engines give 40 tokens a second.
func farPair(b *testing.B) *site {
	var configs [2]atomic.Pointer[config.Config]
	var sites [2]*site
	var entries [2]config.Peer
	for i, name := range []string{"south", "east"} {
		var address string
		configs[i].Store(&config.Config{Name: name, Area: name})
		sites[i] = buildSite(b, layout{machines: 1, clockScale: 1, mayRunIn: fleet.Anywhere, join: func(s *site, options *router.Options) {
			options.Config, options.Guests, options.Dialer = configs[i].Load, s.listen(nearHost+":0").Listener, &net.Dialer{}
			address = strings.Replace(options.Guests.Addr().String(), nearHost, farHost, 1)
		}})
		sites[i].routers[0].SkipWaitForFirstEngine()
		sites[i].setScript(func(_ run, k int) step {
			time.Sleep(time.Duration(min(k, 1)) * 25 * time.Millisecond)
			return emit
		})
		leader := &peering.Server{Identity: sites[i].pki.Identity(pki.Controller, "leader"), Config: configs[i].Load, Log: slog.New(slog.DiscardHandler)}
		peering.Routers.Handle(leader, func(context.Context, config.Peer, struct{}) ([]string, error) { return []string{address}, nil })
		listener := sites[i].listen("")
		go leader.Serve(b.Context(), listener)
		entries[i] = config.Peer{Name: name, Area: name, Pin: leader.Identity.Pin(), Controllers: []string{listener.Addr().String()}}
	}
	south, east := sites[0], sites[1]
	away := &plan.Away{Share: 1, ContextShare: 1, Leases: []plan.Lease{{Site: "east", Share: 1, ForS: 1e6, Allowance: ample}}}
	south.routers[0].feed.hold(&plan.Plan{Version: plan.Version{Term: 1}, Away: map[fleet.Pool]*plan.Away{fleet.Large: away}})
	east.routers[0].feed.hold(&plan.Plan{Version: plan.Version{Term: 1}, Hosted: plan.Hosted{fleet.Large: {"south": ample}}})
	for i, own := range entries {
		configs[i].Store(&config.Config{Name: own.Name, Area: own.Area, Peers: entries[1-i : 2-i]})
	}
	south.await("the link to east", func() bool { return total(south.routers[0].metrics, "ebbgate_router_peer_links") == 1 })
	return south
}

// sourceText is this package's code, as an agent's prompt might have it.
func sourceText(b *testing.B, size int) string {
	paths, err := filepath.Glob("../[cr]*/*.go")
	require.NoError(b, err)
	var text []byte
	for _, path := range paths {
		more, err := os.ReadFile(path)
		require.NoError(b, err)
		text = append(text, more...)
	}
	return strings.ToValidUTF8(string(text[:size]), "")
}

// BenchmarkSentAway gives how much longer than the round trip a first token takes at a peer than at home, and what a token costs.
func BenchmarkSentAway(b *testing.B) {
	const away, home = 0, 1
	crossedBytes := delayPackets(b)
	for _, test := range []struct {
		name  string
		bytes int
		// pause comes before each request. Other requests, of 2 KB, come every so often, or never.
		pause, every time.Duration
	}{
		{"2KB", 2 << 10, 100 * time.Millisecond, 0}, {"40KB/quiet", 40 << 10, time.Second, 0},
		{"400KB/quiet", 400 << 10, time.Second, 0}, {"400KB/busy", 400 << 10, 100 * time.Millisecond, 20 * time.Millisecond},
	} {
		b.Run(test.name, func(b *testing.B) {
			south := farPair(b)
			time.Sleep(12 * time.Second) // Links stand long before a call.
			prompt := func(size int) map[string]any {
				return map[string]any{"length": 2, "messages": []map[string]string{{"role": "user", "content": sourceText(b, size)}}}
			}
			timed, small := prompt(test.bytes), prompt(2<<10)
			ctx, stop := context.WithCancel(b.Context())
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			others.Go(func() {
				for ; test.every > 0 && ctx.Err() == nil; time.Sleep(test.every) {
					others.Go(func() { south.send(ask{extra: small}).readTo(-1) })
				}
			})
			firstToken := func(tenant int) time.Duration {
				start := time.Now()
				r := south.send(ask{tenant: tenant, extra: timed}).readTo(1)
				took := time.Since(start)
				require.True(b, r.readTo(-1).done, "%v", r.failure)
				return took
			}
			var extraMs []float64
			for b.Loop() {
				time.Sleep(test.pause)
				extraMs = append(extraMs, 1000*(firstToken(away)-firstToken(home)-pathRoundTrip).Seconds())
			}
			b.ReportMetric(extraMs[0], "first-ms")
			slices.Sort(extraMs)
			b.ReportMetric(extraMs[len(extraMs)/2], "median-ms")
			b.ReportMetric(extraMs[len(extraMs)-1], "worst-ms")
			forwards := func(outcome ...string) float64 {
				return total(south.routers[0].metrics, "ebbgate_router_forwards_total", outcome...)
			}
			b.ReportMetric(forwards("declined")+forwards("unanswered"), "came-home")
		})
	}
	for tenant, name := range []string{away: "tokens/away", home: "tokens/home"} {
		b.Run(name, func(b *testing.B) {
			const streams, tokens = 50, 40
			south := farPair(b)
			time.Sleep(4 * time.Second) // A new link is padded at first.
			cpuNs := func() int64 {
				var usage unix.Rusage
				require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
				return usage.Utime.Nano() + usage.Stime.Nano()
			}
			fromBytes, fromNs := crossedBytes.Load(), cpuNs()
			var streaming sync.WaitGroup
			for range streams {
				time.Sleep(1300 * time.Microsecond) // so that the streams' tokens do not come together
				streaming.Go(func() {
					a := ask{tenant: tenant, key: chat.PrivateKeyPrefix + rand.Text(), extra: map[string]any{"length": b.N * tokens}}
					assert.True(b, south.send(a).readTo(-1).done)
				})
			}
			streaming.Wait()
			b.ReportMetric(float64(crossedBytes.Load()-fromBytes)/float64(b.N*streams*tokens), "bytes/token")
			b.ReportMetric(float64(cpuNs()-fromNs)/1000/float64(b.N*streams*tokens), "cpu-µs/token")
		})
	}
}
