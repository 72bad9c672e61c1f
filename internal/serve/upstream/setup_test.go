package upstream_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// weightsOf names an engine that gives one page beside its list of models.
func weightsOf(t *testing.T, maker, path, page string) string {
	engine := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/models":
			fmt.Fprintf(w, `{"data":[{"id":"m","owned_by":%q,"meta":{"n_params":8,"size":32}}]}`, maker)
		case path:
			fmt.Fprint(w, page)
		default:
			http.NotFound(w, r)
		}
	})
	models, err := engine.Models(t.Context())
	require.NoError(t, err)
	again, err := engine.Models(t.Context())
	require.NoError(t, err)
	require.Equal(t, models, again)
	return models[0].Weights
}

func TestARevisionTellsApartWhatTheEngineShows(t *testing.T) {
	for name, test := range map[string]struct {
		maker, path, one, other string
		same                    bool
	}{
		"two fine-tunes":        {"llamacpp", "/props", `{"model_path":"v1.gguf"}`, `{"model_path":"v2.gguf"}`, false},
		"llama.cpp's templates": {"llamacpp", "/props", `{"chat_template":"a"}`, `{"chat_template":"b"}`, false},
		"its slots":             {"llamacpp", "/props", `{"model_path":"a","total_slots":1}`, `{"model_path":"a","total_slots":2}`, true},
		"its own adapters":      {"llamacpp", "/lora-adapters", `[{"path":"a","scale":1}]`, `[{"path":"b","scale":1}]`, false},
		"vLLM's templates":      {"vllm", "/tokenize", `{"token_strs":["Be","Ġbrief"]}`, `{"token_strs":["Be","Ġkind"]}`, false},
		"a template's date":     {"vllm", "/tokenize", `{"token_strs":["Ġ31","ĠDec","Ġ","202","6"]}`, `{"token_strs":["Ġ01","ĠJan","Ġ","202","7"]}`, true},
	} {
		one, other := weightsOf(t, test.maker, test.path, test.one), weightsOf(t, test.maker, test.path, test.other)
		assert.Equal(t, test.same, fleet.Continues(one, other), name)
		assert.True(t, fleet.Continues(weightsOf(t, "unknown", "", ""), one), "a list, which lacks the setup, still confirms the engine")
	}
}
