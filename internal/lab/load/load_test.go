package load

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

type notebook struct {
	record.Tee // takes the kinds that no test reads
	mu         sync.Mutex
	requests   map[uint64]record.Request
	calls      []record.Call
	statuses   []record.Status
	account    record.Generator
}

func (n *notebook) Request(r record.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.requests[r.ID] = r
}
func (n *notebook) Call(c record.Call)           { n.calls = append(n.calls, c) }
func (n *notebook) Status(s record.Status)       { n.statuses = append(n.statuses, s) }
func (n *notebook) Generator(g record.Generator) { n.account = g }

type arrivalList []traffic.Arrival

func (l *arrivalList) Next() (next traffic.Arrival, ok bool) {
	if ok = len(*l) > 0; ok {
		next, *l = (*l)[0], (*l)[1:]
	}
	return next, ok
}
func (l *arrivalList) Err() error { return nil }

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// deadURL holds its port, or another package's test could be given it.
func deadURL(t *testing.T) string {
	address, release, err := local.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return "http://" + address
}

// scriptedRouter treats a request as its ID says.
func scriptedRouter(w http.ResponseWriter, r *http.Request) {
	var request struct {
		ID       int `json:"sim_request_id"`
		Messages []struct{ Content string }
	}
	if json.NewDecoder(r.Body).Decode(&request) != nil || r.Header.Get("Idempotency-Key") == "" {
		request.ID = 0
	}
	switch request.ID {
	case 1, 7:
		w.Header().Set("Content-Type", "text/event-stream")
		sum := sha256.Sum256([]byte(request.Messages[0].Content))
		fmt.Fprint(w, events(fmt.Sprintf("L0.%x ", sum[:2]), "L1.zzzz ")+done)
	case 3:
		http.Error(w, "full", http.StatusTooManyRequests)
	default:
		http.Error(w, "bad", http.StatusBadRequest)
	}
}

func TestGeneratorRecordsItsShard(t *testing.T) {
	book := &notebook{requests: map[uint64]record.Request{}}
	siteClock := clock.New(1)
	g := Generator{
		Clock: siteClock, OriginS: siteClock.NowS() - 5, Routers: []string{deadURL(t), serve(t, scriptedRouter)},
		Targets: record.LarkspurTargets(), Shards: 2, Sink: book,
	}
	var arrivals arrivalList
	for i := range 8 {
		arrivals = append(arrivals, traffic.Arrival{Index: i, PromptTokens: 20, OutputTokens: 9, MaxTokens: 2, Router: 1})
	}
	arrivals[6].Router = 0
	require.NoError(t, g.Run(t.Context(), &arrivals))

	outcomes := map[uint64]record.Outcome{}
	for id, r := range book.requests {
		outcomes[id] = r.Outcome
	}
	assert.Equal(t, map[uint64]record.Outcome{1: record.Completed, 3: record.Refused, 5: record.Failed, 7: record.Completed}, outcomes)
	first := book.requests[1]
	assert.Equal(t, []int{2, 2, 1}, []int{first.WantTokens, first.Tokens, first.Garbled}, "the second token has the wrong tag")
	assert.Equal(t, 1, book.requests[7].Router, "it never was on the dead router")
	assert.Equal(t, 4, book.account.Sent)
	assert.Equal(t, 4, book.account.SentBehind, "the run started 5 s ago")
	assert.GreaterOrEqual(t, first.FirstS, 5.0, "the wait to be sent counts as latency")
}

func TestAnAnswerThatNeverEndsIsLost(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	book := &notebook{requests: map[uint64]record.Request{}}
	router := serve(t, func(http.ResponseWriter, *http.Request) {
		cancel()
		<-t.Context().Done()
	})
	g := Generator{Clock: clock.New(1), Routers: []string{router}, Sink: book}
	require.ErrorIs(t, g.Run(ctx, &arrivalList{{PromptTokens: 1, OutputTokens: 1}}), context.Canceled)
	assert.Equal(t, record.Lost, book.requests[1].Outcome)
}

func TestOperatorRepeatsUntilAcknowledged(t *testing.T) {
	var posts atomic.Int32
	controller := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/status":
			fmt.Fprint(w, `{"state":"short","leader":"c1","shortfall_kw":12}`)
		case r.Method == http.MethodGet:
			fmt.Fprint(w, `{"id":"a","cut_kw":5,"for_s":9}`)
		default:
			w.WriteHeader([]int{503, 201, 409}[posts.Add(1)-1])
		}
	})
	book := &notebook{}
	o := Operator{Clock: clock.New(0.2), Controllers: []string{deadURL(t), controller}, Sink: book}
	require.NoError(t, o.Curtail(t.Context(), record.Call{CommandID: "a", CutKW: 5, ForS: 9}))
	require.ErrorContains(t, o.Curtail(t.Context(), record.Call{CommandID: "b", CutKW: 1, ForS: 9}), "409")
	o.Audit(t.Context())
	o.sample(t.Context())

	var codes []int
	for _, call := range book.calls {
		codes = append(codes, call.Code)
	}
	require.Equal(t, []int{0, 503, 0, 201, 409, 0, 200}, codes)
	assert.Equal(t, "a", book.calls[4].Replaces)
	assert.Equal(t, 5.0, book.calls[6].CutKW)
	assert.Equal(t, 12.0, book.statuses[0].ShortfallKW)
}

func TestOperatorAsksForAShareOfTheLastOffer(t *testing.T) {
	controller := serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"leader":"c1","available_kw":80}`) })
	book := &notebook{}
	o := Operator{Clock: clock.New(0.2), Controllers: []string{controller}, Sink: book}
	o.sample(t.Context())
	require.NoError(t, o.obey(t.Context(), 0, &scenario.Event{Curtail: &scenario.Command{OfferShare: 0.5, ForS: 9}}))
	assert.Equal(t, 40.0, book.calls[0].CutKW)
}

// The router here runs each answer twice and splices the runs, which shows only if engines tag each run at random.
func TestASpliceIsSeenInAScenarioWithNoFault(t *testing.T) {
	router := serve(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Sampled  bool `json:"sim_sampled"`
			Messages []struct{ Content string }
		}
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
		sum := sha256.Sum256([]byte(request.Messages[0].Content))
		tags := []string{fmt.Sprintf("%x", sum[:2]), fmt.Sprintf("%x", sum[:2])}
		if request.Sampled {
			tags = []string{"1111", "2222"}
		}
		fmt.Fprint(w, events("L0."+tags[0]+" ", "L1."+tags[1]+" ")+done)
	})
	trace := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(trace, []byte("0,large,10,2\n"), 0o600))
	book := &notebook{requests: map[uint64]record.Request{}}
	g := Generator{Clock: clock.New(1), Routers: []string{router}, Direct: true, Sink: book}
	g.OriginS = g.Clock.NowS()
	s := &scenario.Scenario{Fleet: scenario.Fleet{Large: 1, Routers: 1, Machines: 1}, DurationS: 1, Trace: trace}
	require.NoError(t, s.Complete())
	require.NoError(t, g.Play(t.Context(), s))
	assert.Equal(t, 1, book.requests[1].Garbled)
}
