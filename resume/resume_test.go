//go:build long

package resume_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

var question = openai.ChatCompletionNewParams{Model: "large", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("hi")}}

// newClient returns the official client, which starts at the first router.
func newClient(t *testing.T, config resume.Config, routers ...*fakeRouter) *openai.Client {
	return official(routers[0].URL, newTransport(t, config, routers...))
}

func official(base string, transport http.RoundTripper) *openai.Client {
	client := openai.NewClient(option.WithBaseURL(base+"/v1"), option.WithAPIKey("k"), option.WithMaxRetries(0),
		option.WithHTTPClient(&http.Client{Transport: transport}))
	return &client
}

func ask(ctx context.Context, client *openai.Client, params openai.ChatCompletionNewParams) (string, error) {
	stream := client.Chat.Completions.NewStreaming(ctx, params)
	defer stream.Close()
	var whole openai.ChatCompletionAccumulator
	for stream.Next() {
		if !whole.AddChunk(stream.Current()) {
			return "", errors.New("the answer's id changed")
		}
	}
	if stream.Err() != nil {
		return "", stream.Err()
	}
	if len(whole.Choices) == 0 || whole.Choices[0].FinishReason == "" {
		return "a clean end with no finish reason", nil
	}
	return whole.Choices[0].Message.Content, nil
}

func TestAnAnswerSurvivesARouterFailingAtEveryEvent(t *testing.T) {
	held := question
	held.ResponseFormat.OfJSONObject = &openai.ResponseFormatJSONObjectParam{}
	for name, fail := range map[string]fault{
		"reset": reset, "clean close": closeCleanly, "half an event": closeInsideAnEvent, "cut off": say(chat.Interrupted("cut off")),
	} {
		for after := range answerTokens + 3 {
			for _, params := range []openai.ChatCompletionNewParams{question, held} {
				first, second := newRouter(t, after, fail), newRouter(t, 0, nil)
				var failovers []string
				ctx := resume.WithTrace(t.Context(), func(failover resume.Failover) { failovers = append(failovers, failover.Router) })
				text, err := ask(ctx, newClient(t, resume.Config{}, first, second), params)
				require.NoError(t, err, "%s after %d events", name, after)
				require.Equal(t, wholeText(), text, "%s after %d events", name, after)
				require.Equal(t, []string{first.URL + "/v1"}, failovers)
				require.NotEmpty(t, first.seenKeys()[0])
				require.Equal(t, first.seenKeys(), second.seenKeys())
			}
		}
	}
}

func TestProgressRenewsPatience(t *testing.T) {
	flaky := newRouter(t, 3, reset)
	text, err := ask(t.Context(), newClient(t, resume.Config{Notice: time.Second}, flaky), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
	assert.Len(t, flaky.seenKeys(), 4)
}

func TestPatienceStartsWhenAnAnswerBreaksAndNotAtAnEarlierRefusal(t *testing.T) {
	const patience = time.Second
	held := question
	held.Logprobs = openai.Bool(true)
	for name, get := range map[string]func(*openai.Client) error{
		"whole": func(c *openai.Client) error { _, err := c.Chat.Completions.New(t.Context(), question); return err },
		"held":  func(c *openai.Client) error { _, err := ask(t.Context(), c, held); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broke atomic.Bool
			slow := newRouter(t, 0, nil)
			slow.before = func(w http.ResponseWriter) {
				if broke.Swap(true) {
					return
				}
				if name == "held" {
					chat.SetStreamHeaders(w.Header())
					w.(http.Flusher).Flush()
				}
				time.Sleep(patience + patience/10)
				panic(http.ErrAbortHandler)
			}
			refusing := newRouter(t, 0, say(chat.Unavailable("stopping", time.Second)))
			require.NoError(t, get(newClient(t, resume.Config{Notice: 4 * time.Second, Patience: patience}, refusing, slow)))
		})
	}
}

func TestAHungRouterIsReplacedAndThenAvoided(t *testing.T) {
	for _, after := range []int{0, 4} {
		hung := newRouter(t, after, hang)
		client := newClient(t, resume.Config{Notice: 2 * time.Second, ClockScale: 4}, hung, newRouter(t, 0, nil))
		text, err := ask(t.Context(), client, question)
		require.NoError(t, err)
		assert.Equal(t, wholeText(), text)
		whole, err := client.Chat.Completions.New(t.Context(), question)
		require.NoError(t, err)
		assert.Equal(t, wholeText(), whole.Choices[0].Message.Content)
		assert.Len(t, hung.seenKeys(), 1)
	}
}

func TestAFailoverPassesOverOtherHungRouters(t *testing.T) {
	routers := []*fakeRouter{newRouter(t, 4, reset), newRouter(t, 0, nil)}
	for range 6 {
		hung := newRouter(t, 0, hang)
		hung.hung.Store(true)
		routers = append(routers, hung)
	}
	text, err := ask(t.Context(), newClient(t, resume.Config{}, routers...), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
	for _, hung := range routers[2:] {
		assert.Empty(t, hung.seenKeys())
	}
}

func TestASiteWideRefusalIsNotAskedOfEveryRouter(t *testing.T) {
	var routers []*fakeRouter
	for range 10 {
		routers = append(routers, newRouter(t, 0, say(chat.Unavailable("no instance", time.Second))))
	}
	_, err := ask(t.Context(), newClient(t, resume.Config{}, routers...), question)
	require.ErrorContains(t, err, "503")
	asked := 0
	for _, router := range routers {
		asked += len(router.seenKeys())
	}
	assert.Equal(t, 3, asked)
}

func TestADeadConnectionToALiveRouterIsReplaced(t *testing.T) {
	mute := newRouter(t, 4, func(_ *fakeRouter, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	text, err := ask(t.Context(), newClient(t, resume.Config{Notice: 200 * time.Millisecond}, mute, newRouter(t, 0, nil)), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}

func TestASlowAnswerIsNotAHungRouter(t *testing.T) {
	slow := newRouter(t, 0, nil)
	slow.before = func(http.ResponseWriter) { time.Sleep(2500 * time.Millisecond) }
	_, err := newClient(t, resume.Config{Notice: 2 * time.Second}, slow).Chat.Completions.New(t.Context(), question)
	require.NoError(t, err)
	assert.Len(t, slow.seenKeys(), 1)
}

func TestARouterThatStillSendsOtherAnswersIsNotLeft(t *testing.T) {
	const notice = time.Second
	slow, spare := newRouter(t, 0, nil), newRouter(t, 0, nil)
	slow.hung.Store(true) // to probes
	slow.before = func(w http.ResponseWriter) {
		if len(slow.seenKeys()) > 1 {
			time.Sleep(2 * notice)
			return
		}
		chat.SetStreamHeaders(w.Header())
		for range 300 {
			_, _ = io.WriteString(w, chat.Heartbeat)
			w.(http.Flusher).Flush()
			time.Sleep(notice / 100)
		}
	}
	client := newClient(t, resume.Config{Notice: notice}, slow, spare)
	flowing := client.Chat.Completions.NewStreaming(t.Context(), question)
	defer flowing.Close()
	go flowing.Next()
	_, err := client.Chat.Completions.New(t.Context(), question)
	require.NoError(t, err)
	assert.Empty(t, spare.seenKeys())
}

func TestABusyRoutersRefusalIsAskedOfTwoMore(t *testing.T) {
	busy := func(f *fakeRouter, w http.ResponseWriter, r *http.Request) {
		w.Header().Set(chat.HeaderBusy, "1")
		say(chat.Overloaded("short of CPU", time.Second))(f, w, r)
	}
	text, err := ask(t.Context(), newClient(t, resume.Config{}, newRouter(t, 0, busy), newRouter(t, 0, nil)), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)

	var routers []*fakeRouter
	for range 5 {
		routers = append(routers, newRouter(t, 0, busy))
	}
	asked := 0
	ctx := resume.WithTrace(t.Context(), func(resume.Failover) { asked++ })
	_, err = ask(ctx, newClient(t, resume.Config{}, routers...), question)
	require.ErrorContains(t, err, "429")
	assert.Equal(t, 3, asked)
}

func TestADistantRouterIsUsedOnlyWhenNoOtherIsBetter(t *testing.T) {
	far, near := newRouter(t, 0, nil), newRouter(t, 0, nil)
	far.distant.Store(true)
	client := newClient(t, resume.Config{}, far, near)
	for number := range 10 {
		near.distant.Store(number >= 5)
		text, err := ask(t.Context(), client, question)
		require.NoError(t, err)
		assert.Equal(t, wholeText(), text)
		if number < 5 {
			assert.Len(t, far.seenKeys(), 1, "its first answer told the client")
		}
	}
	assert.Len(t, far.seenKeys(), 5, "once the other has said the same, the advice is ignored")
}

func TestWhichResponsesAreFinal(t *testing.T) {
	for failure, final := range map[*chat.Error]bool{
		chat.Overloaded("full", time.Second):     true,
		chat.Invalid("n", "bad"):                 true,
		chat.Failed("lost"):                      true,
		chat.Unavailable("cut off", time.Second): false,
		chat.Interrupted("stopping"):             false,
	} {
		spare := newRouter(t, 0, nil)
		_, err := newClient(t, resume.Config{}, newRouter(t, 0, say(failure)), spare).Chat.Completions.New(t.Context(), question)
		assert.Equal(t, final, err != nil, failure.Code)
		assert.Equal(t, final, len(spare.seenKeys()) == 0, failure.Code)
	}
	refuse := say(chat.Unavailable("none", time.Second))
	_, err := ask(t.Context(), newClient(t, resume.Config{}, newRouter(t, 0, refuse), newRouter(t, 0, refuse)), question)
	refusal, ok := errors.AsType[*openai.Error](err)
	require.True(t, ok, err)
	assert.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
}

func TestARequestThatMayHaveStartedIsNeverRefused(t *testing.T) {
	first := newRouter(t, 0, die)
	full := newRouter(t, 0, say(chat.Overloaded("full", time.Second)))
	transport := newTransport(t, resume.Config{Notice: time.Second, Patience: time.Second}, first, full)
	client := official(first.URL, transport)
	_, err := client.Models.List(t.Context()) // on a reused connection, net/http hides the first send
	require.NoError(t, err)
	_, err = client.Chat.Completions.New(t.Context(), question, option.WithMaxRetries(2))
	failure, ok := errors.AsType[*openai.Error](err)
	require.True(t, ok, err)
	assert.Equal(t, chat.CodeFailed, failure.Code)
	assert.Equal(t, first.seenKeys()[:1], slices.Compact(full.seenKeys()), "the client must not run it again under a new key")
}

func TestTheProxyGivesAStockClientFailover(t *testing.T) {
	one, other := newRouter(t, 3, reset), newRouter(t, 4, closeCleanly)
	transport := newTransport(t, resume.Config{Notice: time.Second}, one, other)
	one.Config.SetKeepAlivesEnabled(false)
	other.Config.SetKeepAlivesEnabled(false)
	proxy := httptest.NewServer(transport.Proxy(slog.New(slog.DiscardHandler)))
	defer proxy.Close()
	client := official(proxy.URL, http.DefaultTransport)
	text, err := ask(t.Context(), client, question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)

	one.dead.Store(true)
	models, err := client.Models.List(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "large", models.Data[0].ID)

	other.dead.Store(true)
	_, err = ask(t.Context(), client, question)
	refusal, ok := errors.AsType[*openai.Error](err)
	require.True(t, ok, err)
	assert.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
}
