package load

import (
	"net/http"
	"net/url"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// Diversion names the site, and its routers' URLs, to which clients with a residency turn while their own site has no power.
// It returns no routers at any other time, or if they may use no other site.
type Diversion func(larkspur.Residency) (site string, routers []string)

// strandedPatienceS is how long a client that may have nowhere else to go tries to finish an answer, at a site that will lose power.
// By default it would wait for the power, and its answer would then be judged late. One in virtual time gives up too.
const strandedPatienceS = 5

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
	site, routers := d.divert(d.residency)
	if len(routers) == 0 {
		return d.tracker.RoundTrip(request)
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
