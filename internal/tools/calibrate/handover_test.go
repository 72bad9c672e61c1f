package calibrate

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// measurePair hides kv_transfer_params from the engine whose path begins with unconnected.
func measurePair(t *testing.T, unconnected string) (perTokenMs float64, err error) {
	t.Parallel()
	b := &liveBench{Options: Options{Clock: clock.New(1)}}
	m, err := machine.New(machine.Config{Clock: b.Clock, Instances: [2][]int{{0, 1}}, Prefill: []int{1}, Physics: physics.Larkspur()})
	require.NoError(t, err)
	go m.Run(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, unconnected) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("kv_transfer_params"), []byte("ignored"))))
		}
		m.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	b.Engine, _ = upstream.New(server.URL+"/large/0", "")
	b.Worker, _ = upstream.New(server.URL+"/large/1", "")
	b.client = client{engine: b.Engine, model: large.Name}
	return b.measureHandover(t.Context(), 16000)
}

func TestAHandoverIsTimed(t *testing.T) {
	perTokenMs, err := measurePair(t, "neither")
	require.NoError(t, err)
	assert.Positive(t, perTokenMs)
	assert.Less(t, perTokenMs, large.PerPromptTokenMs/3)
}

func TestADecoderWithNoConnectorIsFound(t *testing.T) {
	_, err := measurePair(t, "/large/0")
	assert.ErrorContains(t, err, "start it with --kv-transfer-config")
}

func TestAWorkerWithNoConnectorIsFound(t *testing.T) {
	_, err := measurePair(t, "/large/1")
	assert.ErrorContains(t, err, "start the worker with --kv-transfer-config")
}
