package load

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Diversion reports whether the clients' own site is out of power. If so, it names the site, and its routers' URLs, to which those
// with a residency turn. There are none if they may use no other site.
type Diversion func(larkspur.Residency) (out bool, site string, routers []string)

// diverter stands for what moves a site's name to another site, such as DNS. It sits under the resume package, which
// carries a broken answer on from the text that its client has.
type diverter struct {
	*tracker
	residency larkspur.Residency
	divert    Diversion
}

func (d diverter) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.divert == nil {
		return d.tracker.RoundTrip(request)
	}
	out, site, routers := d.divert(d.residency)
	switch {
	case !out || len(routers) == 0 && request.Method != http.MethodPost:
		return d.tracker.RoundTrip(request)
	case len(routers) == 0: // the client gives up, as in virtual time, and does not wait for the power to come back
		reply := httptest.NewRecorder()
		chat.Failed("the site does not answer, and the key may use no other").Write(reply)
		return reply.Result(), nil
	}
	router, err := url.Parse(routers[d.byHost[request.URL.Host]%len(routers)])
	if err != nil {
		return nil, err
	}
	if v, ok := request.Context().Value(visitsKey{}).(*visits); ok {
		v.mu.Lock()
		if !slices.Contains(v.sites, site) {
			v.sites = append(v.sites, site)
		}
		v.mu.Unlock()
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = router.Host, ""
	return d.next.RoundTrip(request)
}
