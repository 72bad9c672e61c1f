package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"syscall"
)

// visits lists the routers that one request may have reached, in order.
type visits struct {
	mu   sync.Mutex
	list []int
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

// tracker sits under the resume package, where it sees every try.
type tracker struct {
	next   http.RoundTripper
	byHost map[string]int
}

func trackRouters(next http.RoundTripper, routers []string) (*tracker, error) {
	t := &tracker{next: next, byHost: map[string]int{}}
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
	response, err := t.next.RoundTrip(request)
	if v, ok := request.Context().Value(visitsKey{}).(*visits); ok && !errors.Is(err, syscall.ECONNREFUSED) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.list = append(v.list, t.byHost[request.URL.Host])
	}
	return response, err
}
