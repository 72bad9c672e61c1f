package router_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

// member is a site of a fleet. A stand-in for its leader says where its routers are.
type member struct {
	*site
	entry  config.Peer
	config atomic.Pointer[config.Config]
	guests []*trackingListener
	// crossedBytes is what its routers have read from peers, on fake time.
	crossedBytes atomic.Int64
	// routersAt are the proxies in front of guests.
	routersAt atomic.Pointer[[]string]
}

// pair is two sites. The plan of south sends away every large request that may leave, and the first tenant's may.
type pair struct {
	south, east *member
	between     *netfault.Network
}

func newPair(t *testing.T, l layout) *pair {
	goParallel(t)
	p := &pair{between: netfault.New(1, 0)}
	p.south, p.east = p.newMember(t, "south", l), p.newMember(t, "east", l)
	for _, f := range p.south.routers {
		leases := []plan.Lease{{Site: "east", Share: 1, ForS: 1e6, Allowance: ample}}
		f.feed.hold(&plan.Plan{Version: plan.Version{Term: 1}, Away: map[fleet.Pool]*plan.Away{fleet.Large: {Share: 1, ContextShare: 1, Leases: leases}}})
	}
	for _, f := range p.east.routers {
		f.feed.hold(&plan.Plan{Version: plan.Version{Term: 1}, Hosted: plan.Hosted{fleet.Large: {"south": ample}}})
	}
	p.south.list(p.east.entry)
	p.east.list(p.south.entry)
	p.awaitLinks(len(p.east.routers))
	return p
}

func (p *pair) newMember(t *testing.T, name string, l layout) *member {
	m := &member{entry: config.Peer{Name: name, Area: name}}
	m.list()
	var addresses []string
	l.mayRunIn, l.join = fleet.Anywhere, func(s *site, options *router.Options) {
		guests, proxy := s.listen(""), s.listen("")
		go p.between.ProxyFor(s.ctx, proxy, "peer", name, guests.Addr().String())
		m.guests, addresses = append(m.guests, guests), append(addresses, proxy.Addr().String())
		options.Config, options.Guests = m.config.Load, guests
		if sockettest.Of(t) != nil {
			options.Guests = countingListener{guests, &m.crossedBytes}
		}
	}
	m.site = buildSite(t, l)
	for _, f := range m.routers {
		f.SkipWaitForFirstEngine()
	}
	m.routersAt.Store(&addresses)
	leader := &peering.Server{Identity: m.pki.Identity(pki.Controller, "leader"), Config: m.config.Load, Log: slog.New(slog.DiscardHandler)}
	peering.Routers.Handle(leader, func(context.Context, config.Peer, struct{}) ([]string, error) { return *m.routersAt.Load(), nil })
	listener := m.listen("")
	go leader.Serve(t.Context(), listener)
	m.entry.Pin, m.entry.Controllers = leader.Identity.Pin(), []string{listener.Addr().String()}
	return m
}

func (m *member) list(peers ...config.Peer) {
	m.config.Store(&config.Config{Name: m.entry.Name, Area: m.entry.Area, Peers: peers})
}

func (p *pair) awaitLinks(count int) {
	for _, f := range p.south.routers {
		p.south.await("the links to east", func() bool { return total(f.metrics, "ebbgate_router_peer_links") == float64(count) })
	}
}

// interrupted starts an answer at east, and returns once its client has some tokens and the engine has stopped after those.
func (p *pair) interrupted(t *testing.T, a ask) (r *reply, at *engine, release func()) {
	script, reached, release := gap(5)
	p.east.setScript(script)
	t.Cleanup(release)
	r = p.south.send(a).readTo(4)
	return r, <-reached, release
}

func (p *pair) awaitIdle() {
	p.south.awaitIdle()
	p.east.awaitIdle()
}

func TestOnlyARequestWhoseKeyAllowsItRunsAtThePeer(t *testing.T) {
	for residency, leaves := range map[fleet.Residency]int64{"": 0, fleet.InSite: 0, fleet.InArea: 0, fleet.Anywhere: 1} {
		sockettest.RunOnFakeTime(t, string(residency), func(t *testing.T) {
			p := newPair(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MayRunIn = residency }})
			for _, a := range []ask{{}, {whole: true}, {key: chat.PrivateKeyPrefix + "one"}} {
				a.tenant = 1
				r := p.south.send(a)
				r.requireWhole(t, answerTokens)
				assert.Equal(t, a.key != "", r.lastID != "", "whether events have ids")
				row := <-p.south.routers[0].rows
				assert.Equal(t, leaves == 1, row.RanAt == "east")
				assert.Equal(t, largeModel, row.Model)
			}
			assert.Equal(t, 3*leaves, p.east.runs.Load())
			assert.Equal(t, 3-3*leaves, p.south.runs.Load())
			assert.Empty(t, p.east.routers[0].rows, "a request is logged where it arrived")
			p.awaitIdle()
		})
	}
}

func TestEveryAPIGivesTheSameAnswerFromAPeer(t *testing.T) {
	for name, kind := range flavours {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			model := &reciter{flavour: kind}
			p := newPair(t, layout{machines: 2, prepare: func(m *machine) { m.large.serves.Store(model) }})
			cases := longtest.Seeds(40)
			for seed := range cases {
				dice, with := rand.New(rand.NewPCG(uint64(seed), 0)), speakers[seed%len(speakers)]
				drawn := newDraw(dice, kind)
				request := with.request(drawn)
				request["model"], request["case"], request["stream"] = "large", seed, drawn.streams
				body, err := json.Marshal(request)
				require.NoError(t, err)
				want := p.east.converse(t, with, body)
				require.NotEmpty(t, want.Stop[0], "%s", body)
				if seed%2 == 0 {
					model.failures.Store(int64(seed), failure{at: dice.IntN(1000), how: reset})
				}
				assert.Equal(t, want, p.south.converse(t, with, body), "seed %d: %s %s", seed, with.path, body)
			}
			assert.InDelta(t, cases, total(p.south.routers[0].metrics, "ebbgate_router_forwards_total", "taken"), 0)
		})
	}
}

func TestLargeBodiesAndAnswersCrossWhole(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		p.south.send(ask{extra: map[string]any{"ballast": strings.Repeat("x", 3<<20), "padding": 50000}}).requireWhole(t, answerTokens)
		const length = 1 << 20
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, p.south.routers[0].url+"/v1/embeddings",
			strings.NewReader(fmt.Sprintf(`{"model":"large","input":"a","length":%d}`, length)))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+p.south.secrets[0])
		response, err := p.south.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.EqualValues(t, length, gjson.GetBytes(body, "data.0.embedding.#").Int())
		assert.EqualValues(t, 2, p.east.runs.Load())
		p.awaitIdle()
	})
}

func TestAnAnswerComesHomeWhenItsPeerFails(t *testing.T) {
	for name, fail := range map[string]func(*pair, *engine){
		"its router dies":    func(p *pair, _ *engine) { p.east.guests[0].closeAll() },
		"its machine dies":   func(_ *pair, at *engine) { at.machine.kill() },
		"its link is cut":    func(p *pair, _ *engine) { p.cutLink() },
		"it drops this site": func(p *pair, _ *engine) { p.east.list() },
		"this site drops it": func(p *pair, _ *engine) { p.south.list() },
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newPair(t, layout{machines: 1, clockScale: 0.5})
			r, at, _ := p.interrupted(t, ask{})
			fail(p, at)
			r.requireWhole(t, answerTokens)
			row := <-p.south.routers[0].rows
			assert.Empty(t, row.RanAt)
			assert.Equal(t, 1, row.Recoveries)
			assert.EqualValues(t, 1, p.south.runs.Load())
			p.east.await("the peer to stop its run", func() bool { return at.running.Load() == 0 })
		})
	}
}

func TestAPrivateKeyContinuesAtEitherSite(t *testing.T) {
	for _, atHome := range []bool{true, false} {
		sockettest.RunOnFakeTime(t, fmt.Sprint("at home ", atHome), func(t *testing.T) {
			p := newPair(t, layout{machines: 1, routers: 2})
			a := ask{key: chat.PrivateKeyPrefix + "one"}
			r, at, _ := p.interrupted(t, a)
			p.south.routers[0].kill()
			a.router, a.after = 1, r.readAll()
			require.Error(t, r.broken)
			next := p.east
			if atHome {
				next = p.south
			}
			next.send(a).requireWhole(t, answerTokens)
			p.east.await("the first run to stop", func() bool { return at.running.Load() == 0 })
		})
	}
}

func TestARequestThatThePeerDeclinesRunsAtHome(t *testing.T) {
	for name, test := range map[string]struct {
		arrange func(*pair)
		verdict fleet.Refusal
	}{
		"no lease":  {func(p *pair) { p.east.routers[0].feed.hold(&plan.Plan{Version: plan.Version{Term: 2}}) }, fleet.RefusedClosed},
		"no memory": {func(p *pair) { p.east.routers[0].FillMemory(p.east.t.Context()) }, fleet.RefusedBusy},
		"no class":  {func(p *pair) { p.east.routers[0].SetClasses(fleet.DefaultClasses()[1:]) }, fleet.RefusedModel},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			p := newPair(t, layout{machines: 1})
			test.arrange(p)
			p.south.send(ask{}).requireWhole(t, answerTokens)
			assert.Zero(t, p.east.runs.Load())
			assert.Zero(t, (<-p.south.routers[0].rows).Recoveries)
			assert.InDelta(t, 1, total(p.east.routers[0].metrics, "ebbgate_router_guests_total", test.verdict.String()), 0)
			p.awaitIdle()
		})
	}
}

// A peer that is trusted may still have a bug.
func TestAPeersBadMessagesReachNoEngine(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		identity := p.south.pki.Identity(pki.Router, "faulty")
		link := gatelink.NewClient(identity, sockettest.DialerFrom(t, nil), p.south.clock, p.south.routers[0].lag.Monitor)
		link.Secure = func(reach.Gate) *tls.Config {
			config := identity.ForeignClientConfig("east", p.east.entry.Pin, pki.Router)
			config.NextProtos = []string{"ebbgate-forward/" + peering.Version}
			return config
		}
		go link.Run(t.Context())
		to := reach.Gate{Name: "east", HostPort: p.east.guests[0].Addr().String()}
		forward := func(edit func(*gatelink.Forward)) (verdict wire.Verdict) {
			f := gatelink.Forward{Commit: gatelink.Commit{Body: []byte(`{"model":"large","length":1,"messages":[{"role":"user","content":"a"}]}`)}}
			f.Forward = wire.Forward{
				MayRunIn: fleet.Anywhere, Class: "large", PerTokenMs: 1000, MaxGapS: 1000, Models: []wire.Model{{Pool: fleet.Large, Name: largeModel}},
				FirstLeftS: 1, DecideS: 1,
			}
			edit(&f)
			stream, err := link.Open(t.Context(), to)
			require.NoError(t, err)
			require.NoError(t, stream.Forward(f))
			require.NoError(t, stream.Expect(&verdict))
			return verdict
		}
		for name, edit := range map[string]func(*gatelink.Forward){
			"a pinned key":  func(f *gatelink.Forward) { f.MayRunIn = fleet.InArea },
			"another model": func(f *gatelink.Forward) { f.Models[0].Name = smallModel },
			"an adapter":    func(f *gatelink.Forward) { f.Adapter = "unlisted" },
			"no such API":   func(f *gatelink.Forward) { f.Commit.Endpoint = 200 },
			"no body":       func(f *gatelink.Forward) { f.Commit.Body = nil },
			"no deadline":   func(f *gatelink.Forward) { f.DecideS = math.NaN() },
			"a bad count":   func(f *gatelink.Forward) { f.Tokens = -1 },
		} {
			assert.NotEmpty(t, forward(edit).Reason, name)
		}
		for _, forGates := range []gatelink.Message{&wire.Proposal{}, &wire.Attach{}, &gatelink.Lease{}, &gatelink.Collect{}} {
			_, err := link.Call(t.Context(), to, forGates, new(wire.Reply))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
		assert.Zero(t, p.east.runs.Load())

		headers := make(chan http.Header, 1)
		p.east.setScript(func(r run, _ int) step {
			if r.number == 1 {
				headers <- r.Header
			}
			return emit
		})
		require.Equal(t, fleet.Admitted, forward(func(f *gatelink.Forward) {
			f.Tenant.Rank, f.Commit.Trace = 255, map[string]string{"Traceparent": "00-1", "X-Admin": "1", "Baggage": "a\r\nX-Admin: 1"}
		}).Refusal)
		got := <-headers
		assert.Equal(t, "00-1", got.Get("Traceparent"))
		assert.Empty(t, got.Get("X-Admin")+got.Get("Baggage"))
	})
}

func TestAnEnginesRejectionReachesTheClient(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		r := p.south.send(ask{extra: map[string]any{"temperature": -1}}).readAll()
		require.NotNil(t, r.failure)
		assert.Equal(t, http.StatusBadRequest, r.StatusCode)
		assert.Contains(t, r.failure.Message, "temperature must not be negative")
		p.awaitIdle()
	})
}

func TestAClientThatLeavesStopsThePeersRun(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		ctx, leave := context.WithCancel(t.Context())
		p.interrupted(t, ask{ctx: ctx, key: chat.PrivateKeyPrefix + "one"})
		leave()
		p.awaitIdle()
	})
}

func TestAKeysCapCountsItsRequestsAtAPeer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1, adjust: func(key *auth.Key) { key.MayRunIn, key.MaxConcurrent = fleet.Anywhere, 1 }})
		r, _, release := p.interrupted(t, ask{tenant: 1})
		p.south.send(ask{tenant: 1}).requireError(t, http.StatusTooManyRequests, chat.CodeOverloaded)
		release()
		r.requireWhole(t, answerTokens)
	})
}

func TestAPeersRouterThatStopsFinishesItsAnswers(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		r, _, release := p.interrupted(t, ask{})
		p.east.routers[0].drain()
		p.awaitLinks(0)
		p.south.send(ask{}).requireWhole(t, answerTokens)
		release()
		r.requireWhole(t, answerTokens)
		assert.EqualValues(t, 1, p.east.runs.Load())
		assert.EqualValues(t, 1, p.south.runs.Load())
		<-p.east.routers[0].stopped
	})
}

func TestAnEditOfAPeersEntryMovesNoAnswer(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t, layout{machines: 1})
		r, _, release := p.interrupted(t, ask{})
		edited := p.east.entry
		edited.Controllers = append(edited.Controllers, edited.Controllers[0])
		p.south.list(edited)
		p.south.await("a new link", func() bool { return p.east.guests[0].accepted() == 2 })
		release()
		r.requireWhole(t, answerTokens)
		assert.Zero(t, p.south.runs.Load())
	})
}

// ample is an allowance that no test uses up.
var ample = plan.Allowance{NewS: 1e9, MovedS: 1e9}
