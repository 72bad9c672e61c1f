package upstream_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestACanaryMustComeFromTheModelThatWasAskedFor(t *testing.T) {
	engine := serve(t, reply(http.StatusOK, `data: {"model":"tiny","choices":[{"delta":{"content":"a"}}]}`+"\n\n"))
	assert.NoError(t, engine.Canary(t.Context(), "tiny"))
	assert.ErrorContains(t, engine.Canary(t.Context(), "large"), `"tiny"`)
}
