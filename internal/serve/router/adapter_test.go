package router_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/router"
)

func TestAnAnswerMovesOnlyWithinOneVersionOfItsAdapter(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		classes, paths := fleet.DefaultClasses(), []string{"a", "b", "a", "b"}
		classes.Named("large").Adapters = []string{"sql"}
		var breaks atomic.Bool
		prepare := func(m *machine) {
			m.large.adapter.Store("sql")
			m.large.adapterPath, paths = paths[0], paths[1:]
			m.large.answers.Store(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); !slices.Contains([]string{largeModel, "sql"}, gjson.GetBytes(body, "model").Str) {
					http.NotFound(w, r)
					return
				}
				w.Header().Set("Content-Type", "text/event-stream")
				fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":%q}}]}`+"\n\n", m.large.adapterPath)
				if !breaks.Swap(false) {
					fmt.Fprint(w, `data: {"choices":[{"delta":{"content":"."},"finish_reason":"stop"}]}`+"\n\n")
				}
			}))
		}
		s := newSite(t, layout{machines: len(paths), clockScale: 1, prepare: prepare, join: func(_ *site, o *router.Options) { o.Classes = classes }})
		roster := *s.routers[0].feed.View().Roster
		for _, m := range s.machines {
			require.NoError(t, m.gate.SetClasses(classes))
			s.await("the adapter to be offered", func() bool { return len(m.gate.Declaration().Instances[0].Adapters) > 0 })
			roster = roster.Join(m.gate.Declaration())
		}
		s.routers[0].feed.change(func(view *feed.View) { view.Roster = &roster })
		request := []byte(`{"model":"sql","stream":true,"messages":[{"role":"user","content":"hi"}]}`)
		s.await("the adapter to be served", func() bool { return s.converse(t, speakers[0], request).Error == "" })
		for range 12 {
			breaks.Store(true)
			got := s.converse(t, speakers[0], request)
			require.Empty(t, got.Error, "the other version cannot write the client's text")
			assert.Contains(t, []string{"a.", "b."}, got.Text[0])
		}
	})
}
