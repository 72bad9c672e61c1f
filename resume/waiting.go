package resume

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A router sends nothing while it keeps a request waiting. So a stream that has had no status
// for askStalls asks how long its key and model may wait, and allows that much more silence.
const askStalls = 4

// learnWait asks the try's router, unless one has already said. It does not wait for the reply.
func (a *attempt) learnWait(c *call, silence time.Duration) {
	unknown := c.search.Works && !a.open.Load() && !a.resuming && c.mayWait.Load() == nil
	if !unknown || silence < askStalls*c.stall || !c.streamed() || !a.asking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, askStalls*c.stall)
		defer cancel()
		if wait, told := c.askWait(ctx, a.router); told {
			c.mayWait.Store(&wait)
			return
		}
		<-ctx.Done() // a router that cannot say is not asked again at once
		a.asking.Store(false)
	}()
}

func (c *call) askWait(ctx context.Context, target *router) (wait time.Duration, told bool) {
	status, header := c.describeModel(ctx, target, c.header.Clone(), c.request.URL.RawQuery)
	milliseconds, _ := strconv.ParseUint(header.Get(chat.HeaderMayWait), 10, 32) // without it, nothing waits
	return time.Duration(milliseconds) * time.Millisecond, status != 0 && status < http.StatusTooManyRequests
}

// describeModel asks a router about the request's model, for the sake of the headers. The status is 0 if there was no reply.
func (c *call) describeModel(ctx context.Context, target *router, sent http.Header, query string) (status int, header http.Header) {
	address := target.at("/v1/models/"+c.model(), query)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), http.NoBody)
	if err != nil {
		return http.StatusBadRequest, nil
	}
	request.Header = sent
	response, err := c.base.RoundTrip(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	const mostBytes = 4096
	_, _ = io.CopyN(io.Discard, response.Body, mostBytes) // only so that the connection can be used again
	return response.StatusCode, response.Header
}

// waitLeft is how long the try could be kept waiting, from when it was sent.
func (a *attempt) waitLeft(c *call) time.Duration {
	if wait := c.mayWait.Load(); wait != nil {
		return max(*wait-a.sentAt.Sub(c.began), 0)
	}
	return 0
}

// waited reports whether a try that has ended spent its time in a live router's queue.
func (a *attempt) waited(c *call) bool {
	if a.response != nil && a.response.Header.Get(chat.HeaderQueued) != "" {
		return time.Since(a.sentAt) > c.notice
	}
	return a.held.Load() && a.waitLeft(c) > 0
}
