package machine

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

const (
	patience, poll = 20 * time.Second, 2 * time.Millisecond
	// hello's tag is 2cf2.
	hello = `"messages":[{"role":"user","content":"hello"}]`
)

type rig struct {
	*testing.T
	url, large, small string

	mu  sync.Mutex
	log []record.Engine
}

func testConfig(scale float64) Config {
	return Config{
		Name: "m", Clock: clock.New(scale), Instances: [2][]int{{3}, {7}}, PrefixCache: true,
		Physics: physics.Larkspur(),
	}
}

func newRig(t *testing.T, scale float64) *rig { return rigWith(t, testConfig(scale)) }

func rigWith(t *testing.T, config Config) *rig {
	r := &rig{T: t}
	config.Record = func(line record.Engine) {
		r.mu.Lock()
		defer r.mu.Unlock()
		line.AtS = 0
		r.log = append(r.log, line)
	}
	m, err := New(config)
	require.NoError(t, err)
	go m.Run(t.Context())
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	r.url, r.large, r.small = server.URL, InstanceURL(server.URL, larkspur.Large, 3), InstanceURL(server.URL, larkspur.Small, 7)
	return r
}

func (r *rig) logged() []record.Engine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]record.Engine(nil), r.log...)
}

func (r *rig) post(ctx context.Context, base, fields string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+"/v1/chat/completions", strings.NewReader("{"+fields+"}"))
	require.NoError(r, err)
	return http.DefaultClient.Do(request)
}

func (r *rig) read(response *http.Response, err error) (int, string) {
	require.NoError(r, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(r, err)
	return response.StatusCode, string(body)
}

func (r *rig) chat(base, fields string) (int, string) {
	return r.read(r.post(r.Context(), base, fields))
}

func (r *rig) get(url string) (int, string) { return r.read(http.Get(url)) }

func (r *rig) awaitRunning(base, count string) {
	require.Eventually(r, func() bool {
		_, text := r.get(base + "/metrics")
		return strings.Contains(text, `vllm:num_requests_running{engine="0",model_name="larkspur-large"} `+count+"\n")
	}, patience, poll)
}
