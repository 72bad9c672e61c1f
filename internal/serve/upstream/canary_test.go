package upstream_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func TestACanaryMustComeFromTheModelThatWasAskedFor(t *testing.T) {
	engine := serve(t, reply(http.StatusOK, `data: {"model":"tiny","choices":[{"delta":{"content":"a"}}]}`+"\n\n"))
	assert.NoError(t, engine.Canary(t.Context(), upstream.Canary{Model: "tiny"}))
	assert.ErrorContains(t, engine.Canary(t.Context(), upstream.Canary{Model: "large"}), `"tiny"`)
}
