package upstream_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// llamaEmbedder keeps the last input of each slot, and shows a hit only by its time.
type llamaEmbedder struct {
	caches bool
	// inTurn is set if it takes its slots in turn, where it would otherwise prefer one that has the input.
	inTurn bool
	// batchBytes, if set, is the longest input that fits one step.
	batchBytes int

	mu         sync.Mutex
	slots      []string
	next, hits int
}

func (e *llamaEmbedder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	raw, _ := io.ReadAll(r.Body)
	switch input := gjson.GetBytes(raw, "input.0").Str; {
	case r.URL.Path == "/v1/models":
		fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}]}`)
	case r.URL.Path == "/props":
		fmt.Fprintf(w, `{"total_slots":%d}`, len(e.slots))
	case r.URL.Path == "/slots":
		fmt.Fprint(w, `[{"id":0}]`)
	case r.URL.Path != chat.Embeddings.Path():
		http.NotFound(w, r)
	case e.batchBytes > 0 && len(input) > e.batchBytes:
		http.Error(w, `{"error":{"code":500,"message":"input is too large to process. increase the physical batch size"}}`, http.StatusInternalServerError)
	default:
		if !e.hit(input) {
			time.Sleep(time.Duration(len(input)) * 50 * time.Microsecond)
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"data":[{"index":0,"embedding":[1]}],"usage":{"prompt_tokens":%d}}`, len(input)/4)
	}
}

func (e *llamaEmbedder) hit(input string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	slot := slices.Index(e.slots, input)
	if slot < 0 || e.inTurn {
		slot, e.next = e.next, (e.next+1)%len(e.slots)
	}
	hit := e.caches && e.slots[slot] == input
	if e.slots[slot] = input; hit {
		e.hits++
	}
	return hit
}

func TestLlamaCppEmbedsForASecondSenderOnlyIfItShowsNoCache(t *testing.T) {
	for name, llama := range map[string]*llamaEmbedder{
		"a cache of one slot":          {caches: true, slots: make([]string, 1)},
		"a cache of four slots":        {caches: true, slots: make([]string, 4)},
		"slots that are taken in turn": {caches: true, slots: make([]string, 4), inTurn: true},
		"a cache, and a small batch":   {caches: true, slots: make([]string, 4), batchBytes: 600},
		"no cache":                     {slots: make([]string, 4)},
		"no cache, and a small batch":  {slots: make([]string, 4), batchBytes: 600},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			ctx, engine := sockettest.Context(t), serve(t, llama.ServeHTTP)
			_, err := engine.Models(ctx)
			require.NoError(t, err)
			engine.CheckCache(ctx)
			require.NoError(t, engine.IsolationProof("m").Try(ctx, upstream.Shape{ContextTokens: 1 << 15}))
			embed := func(sender string) error {
				_, err := sendAs(ctx, engine, sender, chat.Embeddings, `"input":["a secret"]`)
				return err
			}
			for range llama.slots {
				require.NoError(t, embed("acme"))
			}
			assert.True(t, engine.HasOneSender())

			before := llama.hits
			if err = embed("zenith"); llama.caches {
				assert.ErrorContains(t, err, "cannot keep API keys' cached prompts apart")
			} else {
				assert.NoError(t, err)
			}
			assert.Equal(t, before, llama.hits)
			assert.False(t, engine.HasOneSender())
			assert.NoError(t, embed("acme"))
		})
	}
}
