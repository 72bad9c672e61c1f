package upstream_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func TestTheTagsThatAreLookedForInATemplateAreLimited(t *testing.T) {
	sent, _ := askWithStops(t, `["`+strings.Repeat("x", 1<<20)+`","`+strings.Repeat("<tool>", 5000)+`"]`)
	assert.Equal(t, 5000, strings.Count(sent, "tool"))

	engine := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"data":[{"id":"m","owned_by":"llamacpp"}],"chat_template":"t"}`)
	})
	_, err := engine.Models(t.Context())
	require.NoError(t, err)
	for _, stops := range []string{strings.Repeat("<tool>", 6000), strings.Repeat(`<tool>","`, 6000)} {
		body := `{"stream":true,"stop":["` + stops + `"],"` + chat.NameStopField + `":true}`
		_, err = engine.Start(t.Context(), upstream.Call{Body: []byte(body)})
		var rejection *chat.Error
		require.ErrorAs(t, err, &rejection)
		assert.True(t, rejection.ClientFault())
		assert.Contains(t, rejection.Message, "32768 bytes")
	}
}
