package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// visits lists the routers that one request may have reached, in order.
type visits struct {
	mu   sync.Mutex
	list []int
	// sites are the others that it was taken to.
	sites []string
	// sent and answered time the first try that got a 200, and serverTiming is its header.
	sent, answered time.Time
	serverTiming   string
	// search sums what its routers have said of finding room, up to that try.
	search record.Search
}

type visitsKey struct{}

func withVisits(ctx context.Context) (context.Context, *visits) {
	v := &visits{}
	return context.WithValue(ctx, visitsKey{}, v), v
}

func (v *visits) routers() []int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.list
}

func (v *visits) otherSites() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.sites
}

func (v *visits) searched() record.Search {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.search
}

// hops is nil unless a router has said how long it took.
func (v *visits) hops(siteClock clock.Clock, dueS float64) *record.Hops {
	v.mu.Lock()
	defer v.mu.Unlock()
	var placingMs, totalMs float64
	if _, err := fmt.Sscanf(v.serverTiming, "place;dur=%f, total;dur=%f", &placingMs, &totalMs); err != nil {
		return nil
	}
	seconds := func(realMs float64) float64 { return math.Round(realMs*siteClock.Scale()) / 1000 }
	return &record.Hops{
		EarlierS: math.Round(1000*(siteClock.At(v.sent)-dueS)) / 1000, NetworkS: seconds(1000*v.answered.Sub(v.sent).Seconds() - totalMs),
		PlacingS: seconds(placingMs), EngineS: seconds(totalMs - placingMs),
	}
}

// tracker sits under the resume package, where it sees every try.
type tracker struct {
	next      http.RoundTripper
	byHost    map[string]int
	fallbacks []Fallback
}

func trackRouters(next http.RoundTripper, routers []string, fallbacks []Fallback) (*tracker, error) {
	t := &tracker{next: next, byHost: map[string]int{}, fallbacks: fallbacks}
	for index, router := range routers {
		parsed, err := url.Parse(router)
		if err != nil || parsed.Host == "" {
			return nil, fmt.Errorf("router %q is not a URL such as http://10.0.0.1:8080", router)
		}
		t.byHost[parsed.Host] = index
	}
	return t, nil
}

// RoundTrip leaves out a router that refused the connection: a request that
// never was on it gets no allowance for its failure.
func (t *tracker) RoundTrip(request *http.Request) (*http.Response, error) {
	sent := time.Now()
	response, err := t.next.RoundTrip(request)
	unsent := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errOutOfFiles)
	if v, ok := request.Context().Value(visitsKey{}).(*visits); ok && request.Method == http.MethodPost && !unsent {
		v.mu.Lock()
		defer v.mu.Unlock()
		if index, atHome := t.byHost[request.URL.Host]; atHome {
			v.list = append(v.list, index)
		} else if site := t.siteOf(request.URL); !slices.Contains(v.sites, site) {
			v.sites = append(v.sites, site)
		}
		if err == nil && v.sent.IsZero() {
			cost := chat.ParseSearch(response.Header.Get(chat.HeaderSearch))
			v.search.Add(record.Search{RoundTrips: cost.Rounds, Proposals: cost.Proposals, Declines: cost.Declines, Woke: cost.Woke})
		}
		if err == nil && response.StatusCode == http.StatusOK && v.sent.IsZero() {
			v.sent = sent
			v.answered = time.Now()
			v.serverTiming = response.Header.Get("Server-Timing")
		}
	}
	return response, err
}

func (t *tracker) siteOf(address *url.URL) string {
	has := func(f Fallback) bool { return slices.Contains(f.Routers, address.Scheme+"://"+address.Host) }
	return t.fallbacks[slices.IndexFunc(t.fallbacks, has)].Site
}
