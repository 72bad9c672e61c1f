//go:build long

package answers_test

import (
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/e2e/stall"
	"github.com/ebbgate/ebbgate/e2e/vllm"
)

// stalls watches every node of this package's sites, since all of them run the test's own binary.
var stalls = sync.OnceValue(func() *stall.Log { return stall.Watch(context.Background(), os.Args[0]) })

// askSite asks the site. Its router rightly refuses a request, before any work, if the host keeps its only gate from replying for 0.6 s.
// Such a request is sent once more, but only if an unbroken stall of that length was measured.
func (c *comparison) askSite(q question, requestID string) answer {
	const patience, remembered = 600 * time.Millisecond, time.Second
	watched, askedAt := stalls(), time.Now()
	got := q.ask(c.site.URL, c.site.APIKey, vllm.Class, requestID)
	if !strings.HasPrefix(got.Error, `<nil>: {"error":{"message":"no instance of this model can be reached"`) {
		return got
	}
	// The kernel counts a thread's wait only once it has ended, which can be after the refusal.
	found := watched.Between(askedAt.Add(-remembered), time.Now().Add(remembered))
	c.t.Logf("%s was refused at %s, beside these stalls: %+v", requestID, askedAt.Format(time.StampMilli), found)
	if found.Longest < patience || len(c.site.Tap.Calls(requestID)) > 0 {
		return got
	}
	time.Sleep(remembered)
	return q.ask(c.site.URL, c.site.APIKey, vllm.Class, requestID)
}
