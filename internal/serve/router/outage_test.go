package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAPlainKeyedAnswerOutlastsAShortOutageOfEveryGateWithNoController(t *testing.T) {
	s := newSite(t, layout{machines: 2, clockScale: 1})
	s.paceFirstRun()
	r := s.send(ask{key: "k", extra: map[string]any{"length": 500}})
	for _, m := range s.machines {
		m.kill()
	}
	s.clock.Sleep(t.Context(), 3)
	for _, m := range s.machines {
		m.start()
	}
	r.requireWhole(t, 500)
}

func TestAKeyedClientThatCannotResumeOutlastsItsRoutersIsolation(t *testing.T) {
	for name, whole := range map[string]bool{"an official SDK's stream": false, "unstreamed": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, layout{machines: 2, clockScale: 1})
			request := s.request(ask{key: "k", whole: whole, extra: map[string]any{"length": 500}})
			if !whole {
				request.Header.Set("X-Stainless-Lang", "python")
			}
			serving, replies := s.paceFirstRun(), make(chan *reply, 1)
			go func() { replies <- (&reply{ids: map[string]bool{}}).open(http.DefaultClient.Do(request)) }()
			<-serving
			heals := []func(){s.machines[0].isolate(), s.machines[1].isolate()}
			s.clock.Sleep(t.Context(), 3.5)
			for _, heal := range heals {
				heal()
			}
			(<-replies).requireWhole(t, 500)
		})
	}
}

func TestOnlyAKeyedRequestMayBeRepeatedAfterAnInterruption(t *testing.T) {
	for key, want := range map[string]string{"k": "true", "": "false"} {
		header := http.Header{}
		chat.Interrupted("cut off").For(http.Header{chat.HeaderIdempotencyKey: {key}}).SetHeaders(header)
		assert.Equal(t, want, header.Get("X-Should-Retry"))
	}
}
