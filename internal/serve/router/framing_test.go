package router_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// quietPieces is an answer with pieces that give no event in some API: hidden thinking, a piece of a call, a bare finish reason.
var quietPieces = []string{
	`"delta":{"role":"assistant"}`, `"delta":{"reasoning_content":"one "}`, `"delta":{"reasoning_content":"two "}`,
	`"delta":{"reasoning_content":"three "}`, `"delta":{}`, `"delta":{"content":"private "}`, `"delta":{"content":"words"}`,
	`"delta":{"tool_calls":[{"index":0,"id":"c","type":"function","function":{"name":"f","arguments":""}}]}`,
	`"delta":{"tool_calls":[{"index":0,"function":{"arguments":"{"}}]}`,
	`"delta":{"tool_calls":[{"index":0,"function":{"arguments":"}"}}]}`, `"delta":{},"finish_reason":"tool_calls"`,
}

// speakSlowly leaves so long between pieces that each reaches the router alone.
func speakSlowly(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for _, piece := range quietPieces {
		fmt.Fprintf(w, "data: {\"model\":%q,\"choices\":[{\"index\":0,%s}]}\n\n", largeModel, piece)
		w.(http.Flusher).Flush()
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Fprint(w, "data: [DONE]\n\n")
}

func TestNothingFollowsTheEndOfAnHTTP1Stream(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 1, clockScale: 1, adjust: func(key *auth.Key) { key.StreamUnsafe = true }})
		s.machines[0].large.answers.Store(http.HandlerFunc(speakSlowly))
		extra := map[string]map[string]any{
			"/v1/messages":  {"thinking": map[string]any{"type": "enabled", "budget_tokens": 1024, "display": "omitted"}},
			"/v1/responses": {"instructions": "", "tools": []map[string]any{{"type": "function", "name": "f"}}},
		}
		conn := sockettest.Dial(t, strings.TrimPrefix(s.routers[0].url, "http://"))
		require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
		wire := bufio.NewReader(conn)

		for _, a := range apis {
			for tenant, secret := range s.secrets {
				fields := map[string]any{"model": "large", "stream": true}
				maps.Copy(fields, a.input)
				maps.Copy(fields, extra[a.path])
				body, _ := json.Marshal(fields)
				request, _ := http.NewRequest(http.MethodPost, s.routers[0].url+a.path, bytes.NewReader(body))
				request.Header.Set("Authorization", "Bearer "+secret)
				request.Close = a.path == apis[len(apis)-1].path && tenant == 1
				require.NoError(t, request.Write(conn))

				response, err := http.ReadResponse(wire, request)
				require.NoError(t, err, "what came after the last response")
				reply, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.StatusCode, "%s", reply)
				assert.Contains(t, string(reply), a.lastEvent, "%s, tenant %d", a.path, tenant)
			}
		}
		rest, err := io.ReadAll(wire)
		require.NoError(t, err)
		assert.Empty(t, rest)
	})
}
