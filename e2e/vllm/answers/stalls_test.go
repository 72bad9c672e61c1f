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

// askSite asks a site. A router rightly refuses a request, before any work, if the host keeps its only gate from replying for 0.6 s.
// Such a request is sent once more, but only if that stall was measured.
func (q question) askSite(site *vllm.Site, requestID string) answer {
	const patience, remembered = 600 * time.Millisecond, time.Second
	watched, askedAt := stalls(), time.Now()
	got := q.ask(site.URL, site.APIKey, vllm.Class, requestID)
	refused := strings.HasPrefix(got.Error, `<nil>: {"error":{"message":"no instance of this model can be reached"`)
	if !refused || watched.Between(askedAt.Add(-remembered), time.Now()).Delay < patience {
		return got
	}
	time.Sleep(remembered)
	return q.ask(site.URL, site.APIKey, vllm.Class, requestID)
}
