package resume

import (
	"net/http"
	"net/url"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// NoteLook stands in for a stall of the process, which fake time cannot make.
func (t *Transport) NoteLook(due, now time.Time) { t.stalls.note(due, now) }

// HearFromHome stands in for an earlier answer at the home site, to a request with no API key.
func (t *Transport) HearFromHome(mayRunIn string) {
	t.sites[0].learn((&call{request: &http.Request{URL: new(url.URL)}}).credential(), http.Header{chat.HeaderMayRunIn: {mayRunIn}}, time.Now(), false)
}
