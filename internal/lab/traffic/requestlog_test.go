package traffic

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// logged returns what a router makes of a file that starts with the given text.
func logged(t *testing.T, before string, rows ...requestlog.Row) []byte {
	path := saved(t, []byte(before))
	writer, err := requestlog.Open(path)
	require.NoError(t, err)
	for _, row := range rows {
		row.Class = cmp.Or(row.Class, "large")
		writer.Add(row)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	writer.Run(stopped, slog.Default())
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return text
}

func saved(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "requests.csv")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func gzipped(t *testing.T, text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write(text)
	require.NoError(t, cmp.Or(err, w.Close()))
	return packed.Bytes()
}

func arrivalsOf(t *testing.T, logs *Store) (all []Arrival) {
	for a, err := range logs.Arrivals() {
		require.NoError(t, err)
		all = append(all, a)
	}
	return all
}

// firstColumns is a log as release 0.2.0 wrote it.
const firstColumns = `request_log,time,at_s,request_id,key,class,session,idempotency,prompt_tokens,output_tokens,max_tokens,model,revision,command,first_token_s,duration_s,outcome,reason,recoveries
1,2027-01-15T08:00:00.000Z,1800000000.000,a,shop,small,hab,,20,5,9,m,,,0.100,1.000,completed,,0
`

func TestALogThatAnUpgradedRouterGoesOnWithIsReadWhole(t *testing.T) {
	logs, err := ReadLogs(t.Context(), nil, saved(t, logged(t, firstColumns,
		requestlog.Row{AtS: 1.8e9 + 1, KeyName: "lab", PromptTokens: 10, OutputTokens: 900, Outcome: requestlog.Completed,
			Effort: "high", Tools: true, ToolCallTokens: 30, PromptBytes: 40, EnginePromptTokens: 17, SystemPrompt: 0xc},
		requestlog.Row{AtS: 1.8e9 + 2, KeyName: "shop", PromptTokens: 10, OutputTokens: 7, Outcome: requestlog.Completed, Tools: true},
		requestlog.Row{AtS: 1.8e9 + 3, KeyName: "lab", PromptTokens: 10, Effort: "high", Outcome: requestlog.Refused},
	)))
	require.NoError(t, err)
	defer logs.Close()
	assert.Equal(t, time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC), logs.Start)
	assert.Equal(t, []Arrival{
		{Router: AnyRouter, Key: "shop", Class: larkspur.ClassSmall, Session: "hab", PromptTokens: 20, OutputTokens: 5, MaxTokens: 9},
		{Router: AnyRouter, AtS: 1, Key: "lab", PromptTokens: 17, PromptBytes: 40, OutputTokens: 900, Effort: "high", ToolCallTokens: 30, SystemPrompt: "hc"},
		{Router: AnyRouter, AtS: 2, Key: "shop", PromptTokens: 10, OutputTokens: 7, ToolCallTokens: 1},
		{Router: AnyRouter, AtS: 3, Key: "lab", PromptTokens: 10, OutputTokens: 900, Effort: "high"},
	}, arrivalsOf(t, logs))
}

func TestARequestThatWasNeverReadIsNotReplayed(t *testing.T) {
	unread := "1,2027-01-15T08:00:01.000Z,1800000001.000,b,shop,,,,0,0,,,,,,0.000,"
	logs, err := ReadLogs(t.Context(), nil, saved(t, []byte(firstColumns+unread+"refused,busy,0\n"+unread+"failed,interrupted,0\n")))
	require.NoError(t, err)
	defer logs.Close()
	assert.Len(t, arrivalsOf(t, logs), 1)
}

func TestShuffledLogsGiveEachRequestOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var want []Arrival
	var rows []requestlog.Row
	for i := range 3000 {
		want = append(want, Arrival{Router: AnyRouter, AtS: float64(4 * i), PromptTokens: 1 + i, OutputTokens: 50})
		row := requestlog.Row{AtS: 1.8e9 + float64(4*i), PromptTokens: 1 + i, OutputTokens: 50, Outcome: requestlog.Completed}
		if i%2 == 0 {
			row.Idempotency = uint64(1 + i%2000) // Used again after two hours, for another request.
			cutShort := row
			cutShort.OutputTokens, cutShort.Outcome, row.AtS = random.IntN(50), requestlog.Cancelled, row.AtS+30
			rows = append(rows, cutShort)
		}
		rows = append(rows, row)
	}
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	paths := []string{saved(t, nil), saved(t, logged(t, "")), saved(t, gzipped(t, logged(t, "", rows[:2000]...))), saved(t, logged(t, "", rows[2000:]...))}

	logs, err := LogReader{Parallel: 3, runBytes: 1000}.Read(t.Context(), append(paths, paths[3])...)
	require.NoError(t, err)
	defer logs.Close()
	assert.True(t, slices.Equal(want, arrivalsOf(t, logs)))
	assert.True(t, slices.Equal(want, arrivalsOf(t, logs)), "a second time")
	assert.Greater(t, len(logs.byTime.runs), 50, "runs on disk")
}

func TestARowThatIsInTwoFilesCountsOnce(t *testing.T) {
	var rows []requestlog.Row
	for i := range 6 {
		rows = append(rows, requestlog.Row{
			AtS: 1.8e9 + float64(i/2), DurationS: float64(1 + i%2), RequestID: "same", PromptTokens: 9, OutputTokens: 9, Outcome: requestlog.Completed,
		})
	}
	logs, err := ReadLogs(t.Context(), nil, saved(t, logged(t, "", rows[:4]...)), saved(t, gzipped(t, logged(t, "", rows...))))
	require.NoError(t, err)
	defer logs.Close()
	assert.Len(t, arrivalsOf(t, logs), len(rows))
}

func TestAnObservedRowThatIsInTwoFilesCountsOnce(t *testing.T) {
	row := requestlog.Row{AtS: 1.8e9, KeyName: requestlog.ObservedKey, PromptTokens: 9, OutputTokens: 9, Outcome: requestlog.Completed}
	rows := []requestlog.Row{row, row, row, row}
	rows[1].AtS++
	rows[2].RequestID, rows[3].RequestID = "o1", "o2"
	logs, err := ReadLogs(t.Context(), nil, saved(t, logged(t, "", rows[:3]...)), saved(t, gzipped(t, logged(t, "", rows...))))
	require.NoError(t, err)
	defer logs.Close()
	assert.Len(t, arrivalsOf(t, logs), len(rows))
}

func TestADamagedLogIsNamed(t *testing.T) {
	packed := gzipped(t, []byte(firstColumns))
	for cause, content := range map[string]string{
		"unexpected EOF":                  string(packed[:len(packed)-4]),
		"line 2: outcome":                 firstColumns[:len(firstColumns)-20],
		`line 2: request_log: is "2"`:     strings.Replace(firstColumns, "\n1,", "\n2,", 1),
		ErrNotALog.Error():                "at_s,class,prompt_tokens,output_tokens\n0,flex,1,1\n",
		"the header has no column at_s: ": strings.Replace(firstColumns, "at_s", "at", 1),
	} {
		path := saved(t, []byte(content))
		_, err := ReadLogs(t.Context(), nil, saved(t, []byte(firstColumns)), path)
		assert.ErrorContains(t, err, fmt.Sprintf("%s: %s", path, cause))
	}
}

func TestRoutersRequestLogsReplayAsATrace(t *testing.T) {
	const startS = 1.8e9
	var joined []byte
	for _, rows := range [][]requestlog.Row{{
		{AtS: startS + 2, Class: "small", PromptTokens: 20, OutputTokens: 5, MaxTokens: 9, Session: 0xab, Outcome: requestlog.Completed},
		{AtS: startS, Class: "flex", PromptTokens: 10, OutputTokens: 3, Idempotency: 7, Outcome: requestlog.Cancelled},
		{AtS: startS + 1, PromptTokens: 999_999_999, Outcome: requestlog.Rejected},
	}, {
		{AtS: startS + 3, PromptTokens: 30, Outcome: requestlog.Refused},
		{AtS: startS + 1, Class: "flex", PromptTokens: 10, OutputTokens: 40, Idempotency: 7, Outcome: requestlog.Completed},
	}} {
		joined = append(joined, logged(t, "", rows...)...)
	}
	s := &scenario.Scenario{Trace: filepath.Join(t.TempDir(), "all.csv"), Scale: 1, Fleet: scenario.Fleet{Routers: 1}}
	require.NoError(t, os.WriteFile(s.Trace, joined, 0o600))

	replay, err := openTrace(s, nil)
	require.NoError(t, err)
	defer replay.close()
	var got []Arrival
	for {
		arrival, ok, err := replay.next()
		require.NoError(t, err)
		if !ok {
			break
		}
		got = append(got, arrival)
	}
	assert.Equal(t, []Arrival{
		{AtS: 0, Class: larkspur.ClassFlex, PromptTokens: 10, OutputTokens: 40},
		{AtS: 2, Class: larkspur.ClassSmall, PromptTokens: 20, OutputTokens: 5, MaxTokens: 9, Session: "hab"},
		{AtS: 3, PromptTokens: 30, OutputTokens: 5},
	}, got)
}

func TestAnEffortOfNoneIsNoReasoning(t *testing.T) {
	for effort, want := range map[string]int{"": 0, "none": 0, "low": 80} {
		assert.Equal(t, want, Arrival{OutputTokens: 100, Effort: effort}.ReasoningTokens(), effort)
	}
}

func TestALoggedRequestReplaysAsTheWorkThatItWas(t *testing.T) {
	choice := Arrival{Router: AnyRouter, PromptTokens: 100, OutputTokens: 250, MaxTokens: 300}
	for name, c := range map[string]struct {
		row  requestlog.Row
		want []Arrival
	}{
		"three choices": {
			requestlog.Row{PromptTokens: 100, OutputTokens: 750, MaxTokens: 300, Choices: 3, Idempotency: 7}, []Arrival{choice, choice, choice},
		},
		"two prompts": {requestlog.Row{PromptTokens: 200, OutputTokens: 500, MaxTokens: 300, Choices: 2, Prompts: 2}, []Arrival{choice, choice}},
		"two prompts with two choices each": {
			requestlog.Row{PromptTokens: 200, OutputTokens: 1000, MaxTokens: 300, Choices: 4, Prompts: 2}, []Arrival{choice, choice, choice, choice},
		},
		"a cap that means none": {
			requestlog.Row{PromptTokens: 100, OutputTokens: 250, MaxTokens: 1<<31 - 1}, []Arrival{{Router: AnyRouter, PromptTokens: 100, OutputTokens: 250}},
		},
		"never downgraded": {
			requestlog.Row{Class: "flex", PromptTokens: 100, OutputTokens: 250, NeverDowngrade: true},
			[]Arrival{{Router: AnyRouter, Class: larkspur.ClassLarge, PromptTokens: 100, OutputTokens: 250, NeverDowngrade: true}},
		},
	} {
		c.row.Outcome = requestlog.Completed
		logs, err := ReadLogs(t.Context(), nil, saved(t, logged(t, "", c.row)))
		require.NoError(t, err, name)
		assert.Equal(t, c.want, arrivalsOf(t, logs), name)
		logs.Close()
	}
}
