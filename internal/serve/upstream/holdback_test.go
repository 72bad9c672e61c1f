package upstream_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnEngineIsSeenToHoldTextBackForAStopString(t *testing.T) {
	for early, want := range map[string]bool{"": true, "po": false} {
		engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"vllm"}]}`)
				return
			}
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprintf(w, "data: {\"choices\":[{\"delta\":{\"content\":%q}}],\"usage\":{\"completion_tokens\":1}}\n\n", early)
			fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"ng"},"finish_reason":"length"}],"usage":{"completion_tokens":8}}`+"\n\n")
		})
		_, err := engine.Models(t.Context())
		require.NoError(t, err)
		holds, err := engine.HoldsForStops(t.Context(), "m")
		require.NoError(t, err)
		assert.Equal(t, want, holds)
	}
}
