package router_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"
)

// ignoringSalts gives an engine a store that knows the gate's trial prompts by their text alone.
func ignoringSalts(store *sync.Map) func(*machine) {
	return func(m *machine) {
		m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			raw, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(raw))
			prompt := gjson.GetBytes(raw, "[prompt,input,messages.0.content]|0").Str
			if _, cached := store.LoadOrStore(prompt, true); !cached || len(prompt) < 1000 {
				m.large.chat(w, r)
				return
			}
			fmt.Fprint(w, "data: "+`{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens_details":{"cached_tokens":768}}}`+"\n\ndata: [DONE]\n\n")
		}))
	}
}

func TestSendersShareNoPromptsStartOnEnginesThatIgnoreSalts(t *testing.T) {
	s := newSite(t, layout{machines: 2, adjust: asGateway, prepare: ignoringSalts(new(sync.Map))})
	opening := func(tenant string) string { return s.bodyAtEngine(tenant, nil).Get("messages.0.content").Str }
	acme := opening("acme")
	assert.Regexp(t, `^\[cache \w+\]\n`, acme)
	assert.Equal(t, acme, opening("acme"))
	assert.NotEqual(t, acme[:24], opening("zenith")[:24])
	for _, m := range s.machines {
		assert.True(t, m.hasProblem("engine large gets each chat prompt with a line added"))
		assert.True(t, m.hasProblem("engine large is closed to clients of /v1/completions"))
		assert.Contains(t, m.gate.Declaration().Instances[0].Revision, "+marked", "or an answer could move to a prompt with no mark")
	}
}
