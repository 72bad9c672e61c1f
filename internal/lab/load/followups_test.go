package load

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestTheShardThatGotAnAnswerSendsTheTurnThatWaitsForIt(t *testing.T) {
	dir := t.TempDir()
	rows := "at_s,class,prompt_tokens,output_tokens,session,pause_s\n" +
		"0,large,9,1,a-0,\n0,large,9,1,b-0,\n0,large,9,1,b-0,2\n9000,large,9,1,a-1,3\n9001,large,9,1,a-1,20000\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "t.csv"), []byte(rows), 0o600))
	s, err := scenario.Read(strings.NewReader("fleet: {large: 1, small: 0, routers: 1, machines: 1}\nduration_s: 10000\ntrace: t.csv\n"), dir)
	require.NoError(t, err)
	siteClock := clock.New(100)
	router := serve(t, func(w http.ResponseWriter, r *http.Request) {
		siteClock.Sleep(r.Context(), 5)
		http.Error(w, "full", http.StatusTooManyRequests)
	})
	for shard, want := range []struct {
		first, next uint64
		pauseS      float64
	}{{1, 4, 3}, {2, 3, 2}} {
		book := &notebook{requests: map[uint64]record.Request{}}
		g := Generator{Clock: siteClock, OriginS: siteClock.NowS(), Routers: []string{router}, Direct: true, Shard: shard, Shards: 2, Sink: book}
		require.NoError(t, g.Play(t.Context(), s))
		require.Len(t, book.requests, 2)
		assert.Equal(t, 2, book.account.Sent)
		sinceS := book.requests[want.next].SentS - book.requests[want.first].EndS
		assert.GreaterOrEqual(t, sinceS, want.pauseS-1e-6)
		assert.Less(t, sinceS, 5000.0, "it does not wait for its at_s")
	}
}
