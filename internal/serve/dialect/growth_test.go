//go:build unix

package dialect_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/longtest"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// growthSeeds are requests with most of what each API's readers look at.
var growthSeeds = map[string]string{
	chat.Chat.Path(): `{"model":"m","stream":true,"stop":["a"],"cache_salt":"s","logit_bias":{"1":1},"chat_template_kwargs":{"a":"b"},` +
		`"tools":[{"type":"function","function":{"name":"f","parameters":{"required":["a"]}}}],` +
		`"tool_choice":{"type":"allowed_tools","allowed_tools":{"mode":"auto","tools":[{"function":{"name":"f"}}]}},"messages":[` +
		`{"role":"developer","name":"n","content":[{"type":"text","text":"t"}]},` +
		`{"role":"user","content":[{"type":"image_url","uuid":"u","image_url":{"url":"data:,"}}]},` +
		`{"role":"assistant","tool_calls":[{"id":"a"},{"id":"b"}]},{"role":"tool","tool_call_id":"b","content":"r"},` +
		`{"role":"system","content":"s"},{"role":"assistant","refusal":"no"}]}`,
	chat.Completions.Path(): `{"model":"m","stream":true,"prompt":["p"],"stop":["a"],"stop_token_ids":[1],"logit_bias":[[1,1]]}`,
	chat.Embeddings.Path():  `{"model":"m","input":["p",[1]],"user":"u"}`,
	dialect.MessagesPath: `{"model":"m","stream":true,"max_tokens":9,"stop_sequences":["a"],"chat_template_kwargs":{"a":"b"},` +
		`"system":[{"type":"text","text":"s"}],"tools":[{"name":"f","input_schema":{},"input_examples":[1]}],"messages":[` +
		`{"role":"assistant","content":[{"type":"thinking","thinking":"t","signature":"ebbgate1:"},` +
		`{"type":"tool_use","id":"a","name":"f","input":{"a":"b"}}]},` +
		`{"role":"user","content":[{"type":"tool_result","tool_use_id":"a","content":[{"type":"image","source":{"type":"url","url":"u"}},` +
		`{"type":"document","title":"t","source":{"type":"content","content":[{"type":"image","source":{"type":"url","url":"u"}}]}}]}]}]}`,
	dialect.ResponsesPath: `{"model":"m","stream":true,"instructions":"i","include":["x"],"metadata":{"a":"b"},` +
		`"tools":[{"type":"namespace","name":"n","description":"d","tools":[{"type":"function","name":"f"}]}],` +
		`"tool_choice":{"type":"allowed_tools","mode":"auto","tools":[{"type":"function","namespace":"n","name":"f"}]},"input":[` +
		`{"type":"reasoning","encrypted_content":"ebbgate1:","summary":[{"type":"summary_text","text":"t"}]},` +
		`{"type":"function_call","call_id":"a","name":"f","arguments":"{}"},` +
		`{"type":"function_call_output","call_id":"a","status":"odd","output":[{"type":"input_image","image_url":"u"}]},` +
		`{"type":"agent_message","author":"a","recipient":"b","content":[{"type":"input_text","text":"t"}]}]}`,
}

// readAsNodes does to a body what a router and then a gate do to it, and returns the size of what an engine gets.
func readAsNodes(path string, body []byte) (engineBytes int, err *chat.Error) {
	var original chat.Document
	if translator := dialect.For(path); translator != nil {
		if body, original, err = translator.Translate(body); err != nil {
			return 0, err
		}
	}
	endpoint, _ := chat.EndpointAt(path)
	request, err := endpoint.ParseTranslation(body, original)
	if err != nil {
		return 0, err
	}
	request.Digest()
	request.ReplyBytes()
	request.ScopeNames("key")
	answer, err := chat.NewAnswer(request, chat.Settings{Model: "m", Seam: chat.Seam{Text: true}}, chat.Progress{})
	if err != nil {
		return 0, err
	}
	return len(chat.WithPlainToolChoice(answer.EngineBody())), nil
}

// swelling replaces one value of a seed with one of about so many bytes.
type swelling struct {
	name  string
	value gjson.Result
	to    func(bytes int) string
}

// swellings lists the ways to swell a value and each value in it.
func swellings(path string, value gjson.Result) (all []swelling) {
	add := func(how string, to func(bytes int) string) {
		all = append(all, swelling{path + " as " + how, value, to})
	}
	many := func(item string, bytes int) string { return strings.Repeat(item+",", bytes/(len(item)+1)) + item }
	add("text", func(bytes int) string { return `"` + strings.Repeat("x", bytes) + `"` })
	add("zeros", func(bytes int) string { return "[" + many("0", bytes) + "]" })
	if value.Str == "ebbgate1:" {
		for _, sign := range []string{"x", `"`, "\x01", "\xff"} {
			add(fmt.Sprintf("a seal of %q", sign), func(bytes int) string {
				return `"` + value.Str + base64.StdEncoding.EncodeToString([]byte(strings.Repeat(sign, bytes))) + `"`
			})
		}
	}
	if value.Type != gjson.JSON {
		return all
	}
	for key, inner := range value.ForEach {
		within := swellings(path+"."+key.String(), inner)
		all = append(all, within...)
		if !value.IsArray() {
			add("repeats of "+key.Str, func(bytes int) string { return "{" + many(key.Raw+":"+inner.Raw, bytes) + "," + value.Raw[1:] })
			continue
		}
		add("copies", func(bytes int) string { return "[" + many(inner.Raw, bytes) + "," + value.Raw[1:] })
		for _, s := range within { // where gjson's paths expect a list, they take # for the name of an object's member
			if strings.HasSuffix(s.name, "zeros") {
				add("# of "+s.name+",", func(bytes int) string { return `{"#":` + s.apply(inner.Raw, inner.Index, bytes) + "}" })
			}
		}
	}
	if len(value.Map()) > 0 {
		add("members", func(bytes int) string {
			members := []byte("{")
			for i := 0; len(members) < bytes; i++ {
				members = fmt.Appendf(members, `"k%x":0,`, i)
			}
			return string(members) + value.Raw[1:]
		})
	}
	return all
}

// apply takes a text that begins at some place in the seed.
func (s swelling) apply(text string, at, bytes int) string {
	from := s.value.Index - at
	return text[:from] + s.to(bytes) + text[from+len(s.value.Raw):]
}

// cost is what some work allocates, and the CPU time that it takes. A busy host adds little to that.
func cost(work func()) (bytes int, cpu time.Duration) {
	var before, after runtime.MemStats
	var from, to syscall.Rusage
	runtime.ReadMemStats(&before)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &from) // the arguments are valid
	work()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &to)
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc), time.Duration(to.Utime.Nano() + to.Stime.Nano() - from.Utime.Nano() - from.Stime.Nano())
}

// checkGrowth holds a body's memory to a multiple of what a router charges for it, and its time to that of a body an eighth as large.
func checkGrowth(t *testing.T, path, name string, bodyOf func(bytes int) string) {
	checkGrowthFrom(t, 4<<10, path, name, bodyOf)
}

func checkGrowthFrom(t *testing.T, smallBytes int, path, name string, bodyOf func(bytes int) string) {
	const factor = 8
	small, large := []byte(bodyOf(smallBytes)), []byte(bodyOf(factor*smallBytes))
	var engineBytes int
	read := func(body []byte) (int, time.Duration) {
		return cost(func() { engineBytes, _ = readAsNodes(path, body) })
	}
	bytes, cpu := read(large)
	assert.LessOrEqual(t, engineBytes, 3*len(large)+256*strings.Count(string(large), "{"), "%s: an engine's body", name)
	// All that two nodes allocate is counted, and a slice that grows by appending allocates five times what it keeps.
	if !assert.LessOrEqual(t, bytes, 32*len(large)+16*chat.ItemBytes(large), "%s, %d bytes", name, len(large)) {
		return
	}
	// The quickest of several tries counts. A square would take 64 times as long.
	mostCPU := 20 * time.Millisecond
	for try := 0; try < 5 && cpu > mostCPU; try++ {
		_, smallCPU := read(small)
		_, again := read(large)
		cpu, mostCPU = min(cpu, again), max(mostCPU, 3*factor*smallCPU)
	}
	assert.LessOrEqual(t, cpu, mostCPU, name)
}

func TestARequestsMemoryAndTimeGrowNoFasterThanItsSize(t *testing.T) {
	longtest.Only(t)
	for path, seed := range growthSeeds {
		t.Run(path[len("/v1/"):], func(t *testing.T) {
			_, err := readAsNodes(path, []byte(seed))
			require.Nil(t, err)
			random, all := rand.New(rand.NewPCG(1, 2)), swellings("", gjson.Parse(seed))
			for _, first := range all {
				checkGrowth(t, path, first.name, func(bytes int) string { return first.apply(seed, 0, bytes) })
				for _, second := range all {
					// A product is likeliest of a text and a list, so all of those in one field are tried, and a sample of the other pairs.
					name := first.name + " and " + second.name
					likely := strings.Contains(name, "as text") && strings.Contains(name, "as copies") && first.name[:5] == second.name[:5]
					if second.value.Index >= first.value.Index+len(first.value.Raw) && (likely || random.IntN(100) == 0) {
						checkGrowth(t, path, name, func(bytes int) string { return first.apply(second.apply(seed, 0, bytes), 0, bytes) })
					}
				}
			}
		})
	}
}

// This square is too small to see at the sizes above, so the largest request is compared with one of the same parts in another order.
func TestLateResultsCostNoMoreAfterManyEmptyParts(t *testing.T) {
	const count, said = 49_000, `{"type":"text","text":"a"}`
	empty := strings.Repeat(`{"type":"text","text":""},`, count-1) + `{"type":"text","text":""}`
	cpuOf := func(parts string) time.Duration {
		body := []byte(`{"model":"m","max_tokens":9,"messages":[{"role":"assistant","content":[{"type":"tool_use","id":"a","name":"f","input":{}}]},` +
			`{"role":"user","content":[{"type":"tool_result","tool_use_id":"a"},` + parts + `]},` +
			`{"role":"user","content":[` + strings.Repeat(`{"type":"tool_result","tool_use_id":"a"},`, count) + said + `]}]}`)
		_, cpu := cost(func() {
			_, err := dialect.For(dialect.MessagesPath).Request(body)
			require.Nil(t, err)
		})
		return cpu
	}
	assert.Less(t, min(cpuOf(empty+","+said), cpuOf(empty+","+said)), 4*cpuOf(said+","+empty))
}
