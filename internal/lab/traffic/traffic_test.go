package traffic_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const (
	site = "fleet: {large: 10, small: 40, routers: 40, machines: 10}\nduration_s: 100\n"
	mix  = "traffic:\n  rate: 1000\n  classes: {large: 0.25, small: 0.40, flex: 0.35}\n"
	peak = site + mix + "  prompt_tokens: {mean: 600, sigma: 0.8}\n  output_tokens: {mean: 500, sigma: 0.5, max: 1024}\n"
)

// load reads a scenario from a folder that also holds one file.
func load(t *testing.T, text, fileName, fileText string) *scenario.Scenario {
	t.Helper()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, fileName), []byte(fileText), 0o600))
	s, err := scenario.Read(strings.NewReader(text), dir)
	require.NoError(t, err)
	return s
}

func drain(t *testing.T, s *scenario.Scenario) (arrivals []traffic.Arrival) {
	t.Helper()
	stream, err := traffic.Open(s)
	require.NoError(t, err)
	defer stream.Close()
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		if len(arrivals) > 0 && a.AtS < arrivals[len(arrivals)-1].AtS {
			t.Fatalf("arrival %d is out of order", a.Index)
		}
		arrivals = append(arrivals, a)
	}
	require.NoError(t, stream.Err())
	return arrivals
}

func generate(t *testing.T, text string) []traffic.Arrival {
	t.Helper()
	return drain(t, load(t, text, "unused", ""))
}

func count(arrivals []traffic.Arrival, matches func(traffic.Arrival) bool) (n float64) {
	for _, a := range arrivals {
		if matches(a) {
			n++
		}
	}
	return n
}

func perSecond(arrivals []traffic.Arrival) []float64 {
	counts := make([]float64, 100)
	for _, a := range arrivals {
		counts[int(a.AtS)]++
	}
	return counts
}

func TestGeneratedTrafficHasTheShapeAskedFor(t *testing.T) {
	arrivals := generate(t, peak+"  router_skew: 0.6\n")
	total := float64(len(arrivals))
	mean, variance := stat.MeanVariance(perSecond(arrivals), nil)
	assert.InEpsilon(t, 1000, mean, 0.01)
	assert.InEpsilon(t, mean, variance, 0.4, "Poisson")
	assert.InDelta(t, 0.35, count(arrivals, func(a traffic.Arrival) bool { return a.Class == larkspur.ClassFlex })/total, 0.01)
	assert.InDelta(t, 4.4, count(arrivals, func(a traffic.Arrival) bool { return a.Router == 0 })/(total/40), 0.15)
	assert.InDelta(t, 0.046, count(arrivals, func(a traffic.Arrival) bool { return a.OutputTokens == 1024 })/total, 0.004, "the tail is clipped, not redrawn")
	promptTokens := 0
	for _, a := range arrivals {
		promptTokens += a.PromptTokens
	}
	assert.InEpsilon(t, 600, float64(promptTokens)/total, 0.01)

	assert.Equal(t, arrivals[:100], generate(t, peak+"  router_skew: 0.6\n")[:100])
	assert.NotEqual(t, arrivals[:100], generate(t, peak+"  router_skew: 0.6\nseed: 2\n")[:100])
}

func TestTrafficChanges(t *testing.T) {
	arrivals := generate(t, peak+`events:
  - {at_s: 10, traffic: {rate: 2000, over_s: 20}}
  - {at_s: 40, surge: 2, back_after_s: 10}
  - {at_s: 60, traffic: {rate: 0}}
  - {at_s: 70, traffic: {rate: 500, classes: {large: 1}, output_tokens: {mean: 5000, sigma: 0}}}
`)
	counts := perSecond(arrivals)
	for decade, want := range []float64{1000, 1250, 1750, 2000, 4000, 2000, 0, 500} {
		assert.InDelta(t, want, stat.Mean(counts[10*decade:10*decade+10], nil), 0.04*want, "from %d s", 10*decade)
	}
	assert.Zero(t, count(arrivals, func(a traffic.Arrival) bool {
		return (a.AtS >= 70) != (a.OutputTokens == 5000 && a.Class == larkspur.ClassLarge)
	}))
}

func TestBurstsKeepTheRateAndRaiseItsVariance(t *testing.T) {
	arrivals := generate(t, peak+"  keys: {count: 100, skew: 1, burst: 10}\n")
	mean, variance := stat.MeanVariance(perSecond(arrivals), nil)
	assert.InEpsilon(t, 1000, mean, 0.05)
	assert.Greater(t, variance, 10*mean)
	assert.InDelta(t, 0.193, count(arrivals, func(a traffic.Arrival) bool { return a.Key == "key-0" })/float64(len(arrivals)), 0.02)
}

func TestEachTurnCarriesItsConversation(t *testing.T) {
	arrivals := generate(t, peak+"  sessions: {turns: 4, gap_s: 2}\n")
	last := map[string]traffic.Arrival{}
	broken := count(arrivals, func(a traffic.Arrival) bool {
		earlier, seen := last[a.Session]
		last[a.Session] = a
		return seen && (a.AtS < earlier.AtS+2 || a.Class != earlier.Class || a.PromptTokens <= earlier.PromptTokens+earlier.OutputTokens)
	})
	assert.Zero(t, broken)
	assert.InDelta(t, 4, float64(len(arrivals))/float64(len(last)), 0.3)
}

func TestLengthsComeFromAzureAndMooncakeFiles(t *testing.T) {
	for name, text := range map[string]string{
		"azure.csv":      "TIMESTAMP,ContextTokens,GeneratedTokens\r\n2023-11-16 18:15:46.68,374,44\r\n2023-11-16 18:15:50.99,396,109\r\n",
		"mooncake.jsonl": `{"timestamp": 0, "input_length": 374, "output_length": 44, "hash_ids": [0]}` + "\n" + `{"input_length": 396, "output_length": 109}`,
	} {
		pairs := map[[2]int]bool{}
		for _, a := range drain(t, load(t, site+mix+"  lengths: "+name+"\n", name, text)) {
			pairs[[2]int{a.PromptTokens, a.OutputTokens}] = true
		}
		assert.Equal(t, map[[2]int]bool{{374, 44}: true, {396, 109}: true}, pairs, name)
	}
}

func TestQuantilesKeepTheLinkBetweenPromptsAndAnswers(t *testing.T) {
	var rows, table strings.Builder
	for i := range 200 {
		fmt.Fprintf(&rows, "%d,%d\n%d,%d\n", 100+i, 900+i, 5000+i, 10+i%5)
	}
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte(rows.String()), 0o600))
	require.NoError(t, traffic.WriteQuantiles(&table, path, 2))

	arrivals, long := drain(t, load(t, site+mix+"  lengths: q.csv\n", "q.csv", table.String())), 0
	for _, a := range arrivals {
		if a.PromptTokens < 5000 {
			require.InDelta(t, 200, a.PromptTokens, 100)
			require.InDelta(t, 1000, a.OutputTokens, 100)
			continue
		}
		long++
		require.InDelta(t, 12, a.OutputTokens, 2)
	}
	assert.InEpsilon(t, len(arrivals)/2, long, 0.1)

	_, err := traffic.Open(load(t, site+mix+"  lengths: q.csv\n", "q.csv", "prompt_quantiles,output_quantiles\n3 2 1,1 2 3\n"))
	assert.ErrorContains(t, err, "line 2: prompt_quantiles")
}

const header = "at_s,class,prompt_tokens,output_tokens,max_tokens,session,router\n"

func loadTrace(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	return load(t, site+"trace: t.csv\n", "t.csv", text)
}

func TestTracesReadTheSameHoweverTheyWereSaved(t *testing.T) {
	const rows = "0.5,large,600,500,,,3\n1.25,flex,70,900,256,chat 1,39\n100,small,1,1,,,0\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(header+rows, ",", "\t"))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":      header + rows,
		"no header":  rows,
		"windows":    "\ufeff" + strings.ReplaceAll(header+rows, "\n", "\r\n"),
		"european":   strings.NewReplacer(",", ";", ".", ",").Replace(header + rows),
		"hinted":     "sep=|\n" + strings.ReplaceAll(header+rows, ",", "|"),
		"utf-16":     utf16,
		"titled":     "Requests,,\nExported,2027\n" + header + rows,
		"blank rows": "\n" + header + ",,,,,,\n" + rows + "\n  \n",
		"reordered":  "Router, Class,AT_S,note,Prompt_Tokens,output_tokens,session,max_tokens\n3.0, LARGE,0.5,x,600,500\n39,Flex,1.25,,70,900,\"chat 1\",256.0",
	} {
		assert.Equal(t, []traffic.Arrival{
			{AtS: 0.5, Class: larkspur.ClassLarge, PromptTokens: 600, PromptBytes: 2400, OutputTokens: 500, Router: 3},
			{Index: 1, AtS: 1.25, Class: larkspur.ClassFlex, PromptTokens: 70, PromptBytes: 280, OutputTokens: 900, MaxTokens: 256, Session: "chat 1", Router: 39},
		}, drain(t, loadTrace(t, text)), name)
	}
}

func TestTracesCarryKeysEffortSizesAndCalls(t *testing.T) {
	assert.Equal(t, []traffic.Arrival{
		{Class: larkspur.ClassFlex, PromptTokens: 10, PromptBytes: 25, OutputTokens: 50, ToolCallTokens: 7, Key: "Acme, Inc", Effort: "high", Router: 2},
		{Index: 1, Class: larkspur.ClassFlex, PromptTokens: 10, PromptBytes: 40, OutputTokens: 50, Router: 2},
	}, drain(t, loadTrace(t, "at_s,class,Prompt Tokens,output_tokens,router,key,effort,prompt_bytes,tool_call_tokens\n"+
		"0,flex,10,50,2,\"Acme, Inc\",High,25,7\n0,flex,10,50,2,,,,\n")))
}

func TestPublishedTracesReplay(t *testing.T) {
	type row struct {
		atS            float64
		prompt, output int
		session        string
	}
	const azure = "TIMESTAMP,ContextTokens,GeneratedTokens\r\n"
	mooncake := func(atMs int, blocks string) string {
		return fmt.Sprintf(`{"timestamp": %d, "input_length": 9, "output_length": 0, "hash_ids": [%s]}`+"\n", atMs, blocks)
	}
	for _, c := range []struct {
		name, text, wantErr string
		want                []row
	}{
		{"2023.csv", azure + "2023-11-16 23:59:59.7500000,374,44\r\n2023-11-17 00:00:01.0000000,396,0\r\n", "", []row{{0, 374, 44, ""}, {1.25, 396, 1, ""}}},
		{"2024.csv", azure + "2024-05-10 00:00:00.5+00:00,1,2\n2024-05-10T01:00:02+01:00,3,4\n", "", []row{{0, 1, 2, ""}, {1.5, 3, 4, ""}}},
		{"ticks.jsonl", mooncake(0, "0,7,8") + mooncake(0, "0,1") + mooncake(2000, "0,7,9") + mooncake(2000, "") + mooncake(60_000, ""), "",
			[]row{{0, 9, 1, "7"}, {1, 9, 1, ""}, {2, 9, 1, "7"}, {3.5, 9, 1, ""}, {60, 9, 1, ""}}},
		{"resaved.csv", azure + "15:46.7,374,44\n", "line 2: at_s", nil},
		{"unsorted.csv", azure + "2023-11-16 18:00:01,1,1\n2023-11-16 18:00:00,1,1\n", "sort the trace", nil},
		{"unsorted.jsonl", mooncake(5, "") + mooncake(4, ""), "record 2", nil},
		{"timeless.jsonl", `{"input_length": 1, "output_length": 1}`, "needs a timestamp", nil},
		{"empty.jsonl", "\n", "no rows", nil},
	} {
		s := load(t, site+"trace: "+c.name+"\n", c.name, c.text)
		if c.wantErr != "" {
			assert.ErrorContains(t, readToEnd(s), c.wantErr, c.name)
			continue
		}
		var got []row
		for _, a := range drain(t, s) {
			got = append(got, row{a.AtS, a.PromptTokens, a.OutputTokens, a.Session})
			assert.Equal(t, larkspur.ClassLarge, a.Class)
		}
		assert.Equal(t, c.want, got, c.name)
		s.TraceClasses = &scenario.Classes{Flex: 1}
		assert.Equal(t, larkspur.ClassFlex, drain(t, s)[0].Class)
	}
}

func TestBadTracesNameTheLineAndColumn(t *testing.T) {
	const good = "1,large,5,5,,,\n"
	for text, want := range map[string]string{
		"":                                     "no rows",
		header:                                 "no rows",
		"at_s,class,prompt\n":                  "no column prompt_tokens",
		header + good + "0.5,large,5,5,,,\n":   "line 3: at_s",
		header + good + "NaN,large,5,5,,,\n":   "line 3: at_s",
		header + "1,huge,5,5,,,\n":             "line 2: class",
		header + "1,large,5\n":                 "line 2: output_tokens",
		header + "1,large,5.5,5\n":             "line 2: prompt_tokens",
		header + "1,large,5,5,,,40\n":          "line 2: router",
		"1,large,5,5,,,,,,,6\n":                "line 1: tool_call_tokens",
		"1;large;1.000;5\n":                    "line 1: prompt_tokens",
		header + good + "2,large,5,5,,\"a,1\n": "line 3",
	} {
		assert.ErrorContains(t, readToEnd(loadTrace(t, text)), want, text)
	}
}

func TestScalingATraceKeepsConversationsWhole(t *testing.T) {
	var text strings.Builder
	for i := range 4000 {
		text.WriteString("1,large,5,5,," + string(rune('一'+i/4)) + ",\n")
	}
	for _, scale := range []float64{0.25, 2.5} {
		s, err := loadTrace(t, text.String()).Scaled(scale)
		require.NoError(t, err)
		turns := map[string]int{}
		for _, a := range drain(t, s) {
			turns[a.Session]++
		}
		assert.InEpsilon(t, 1000*scale, len(turns), 0.15)
		for session, n := range turns {
			require.Equal(t, 4, n, session)
		}
	}
}

func readToEnd(s *scenario.Scenario) error {
	stream, err := traffic.Open(s)
	if err != nil {
		return err
	}
	defer stream.Close()
	for more := s.Trace != ""; more; {
		_, more = stream.Next()
	}
	return stream.Err()
}
