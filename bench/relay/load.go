package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

const (
	// tokenEnd is found nowhere else in a response.
	tokenEnd = '~'
	// quickSettle is how long a load takes to become steady, if it may begin with a burst.
	quickSettle = 3 * time.Second
	// largeShare is Larkspur's large and flexible work together.
	largeShare = 0.6
	// poolHeader saves HAProxy and nginx from reading the body to choose a pool.
	poolHeader = "X-Pool"
)

// shape is a kind of request.
type shape struct {
	promptBytes int
	streamed    bool
	// keyPrefix, if set, begins each request's idempotency key.
	keyPrefix string
	// interval is vLLM's stream_interval: the tokens in each event.
	interval int
	// turns, if set, parts the prompt into so many messages of code, as in an agent's session.
	turns int
	// gradual leaves out the opening burst, of over four times the rate, and so waits for the longest answer to end.
	gradual bool
	// translated asks by Anthropic's Messages API, which only Ebbgate speaks.
	translated bool
}

var shapes = map[string]shape{
	"stream":   {promptBytes: 2400, streamed: true},
	"keyed":    {promptBytes: 2400, streamed: true, keyPrefix: "order-"},
	"private":  {promptBytes: 2400, streamed: true, keyPrefix: chat.PrivateKeyPrefix},
	"gathered": {promptBytes: 2400, streamed: true, interval: 3},
	"whole":    {promptBytes: 2400},
	"long":     {promptBytes: 100_000, streamed: true},
	"agent":    {promptBytes: 400_000, streamed: true, turns: 200, gradual: true},
	"messages": {promptBytes: 400_000, streamed: true, turns: 200, gradual: true, translated: true},
	"burst":    {promptBytes: 400_000, streamed: true, turns: 200},
}

func (l *load) settle() time.Duration {
	if l.gradual {
		return time.Duration(l.length) * steps[larkspur.Large]
	}
	return quickSettle
}

// samples have an entry for each first token, and for each answer that ended.
type samples struct {
	firsts, longestGaps []time.Duration
	// failed counts requests without a whole answer, and wrong those with a token out of place.
	failed, wrong int
}

// load is an open loop: requests arrive on a seeded schedule, whatever became of those before.
type load struct {
	shape
	relay  *relay
	client *http.Client
	prompt string
	// length is the tokens of a whole answer.
	length int

	tokens, open atomic.Int64
	mu           sync.Mutex
	samples      samples
}

func newLoad(shape shape, length int, r *relay) *load {
	const sentence = `The \"grid\" asked for a megawatt, and the site gave it in seconds.\n`
	transport := cmp.Or(r.transport, new(http.Transport))
	transport.MaxIdleConnsPerHost, transport.DisableCompression = 4096, true
	prompt := strings.Repeat(sentence, shape.promptBytes/len(sentence))
	if shape.turns > 0 {
		const line = `\tif cut := site[\"kw\"]; cut > 0 {\n\t\treturn fmt.Errorf(\"%d kW short\", cut)\n\t}\n`
		code := strings.Repeat(line, shape.promptBytes/shape.turns/len(line))
		prompt = strings.Repeat(code+`"},{"role":"assistant","content":"`+code+`"},{"role":"user","content":"`, shape.turns/2) + "Go on."
	}
	return &load{shape: shape, length: length, relay: r, prompt: prompt, client: &http.Client{Transport: transport}}
}

// start does not wait an answer's length for the load to build up. It soon sends what would be left of the answers that began earlier.
func (l *load) start(ctx context.Context, rate float64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	began, random := time.Now(), rand.New(rand.NewPCG(1, 1))
	settle := l.settle()
	earliest := min(settle-time.Duration(l.length)*steps[larkspur.Large], 0)
	running.Go(func() {
		for at, number := earliest, 0; ctx.Err() == nil; number++ {
			at += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
			pool, due := larkspur.Small, at
			if random.Float64() < largeShare {
				pool = larkspur.Large
			}
			if at < 0 {
				due = time.Duration(float64(settle) * 2 / 3 * (1 - float64(at)/float64(earliest)))
			}
			tokens := l.length - int((due-at)/steps[pool])
			if !l.gradual && at+time.Duration(l.length)*steps[pool] < settle {
				continue
			}
			time.Sleep(time.Until(began.Add(at)))
			running.Go(func() {
				time.Sleep(time.Until(began.Add(due)))
				if err := l.ask(ctx, pool, number, tokens); err != nil && ctx.Err() == nil {
					l.fail(err)
				}
			})
		}
	})
	return func() {
		cancel()
		running.Wait()
		l.client.CloseIdleConnections()
	}
}

func (l *load) ask(ctx context.Context, pool larkspur.Pool, number, tokens int) error {
	l.open.Add(1)
	defer l.open.Add(-1)
	var options string
	if tokens != answerTokens || l.translated {
		options += fmt.Sprintf(`"max_tokens":%d,`, tokens)
	}
	if l.interval > 0 {
		options += fmt.Sprintf(`"stream_interval":%d,`, l.interval)
	}
	body := fmt.Sprintf(`{"model":%q,"stream":%t,%s"messages":[{"role":"user","content":"%d %s"}]}`,
		pool, l.streamed, options, number, l.prompt)
	path, ending := chat.Chat.Path(), `"finish_reason":"stop"`
	if l.translated {
		path, ending = dialect.MessagesPath, `"stop_reason":"end_turn"`
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.relay.url(pool, number)+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Authorization": {"Bearer " + l.relay.apiKey}, poolHeader: {pool.String()},
	}
	if l.keyPrefix != "" {
		request.Header.Set(chat.HeaderIdempotencyKey, l.keyPrefix+cryptorand.Text())
	}
	sent := time.Now()
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body) // the status is enough
		return fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return l.read(response.Body, sent, tokens, ending)
}

var errWrong = errors.New("a wrong answer")

func (l *load) read(body io.Reader, sent time.Time, want int, ending string) error {
	reader := bufio.NewReader(body)
	var longestGap time.Duration
	var expected []byte
	for tokens, last := 0, sent; ; tokens++ {
		piece, err := reader.ReadSlice(tokenEnd)
		expected = append(strconv.AppendInt(append(expected[:0], ' '), int64(tokens), 10), tokenEnd)
		switch {
		case errors.Is(err, io.EOF) && tokens == want && bytes.Contains(piece, []byte(ending)):
			if !l.streamed { // it stands for a whole answer that began earlier
				l.tokens.Add(int64(l.length - want))
			}
			l.note(func(s *samples) { s.longestGaps = append(s.longestGaps, longestGap) })
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("the answer ended after %d of %d tokens: %q", tokens, want, piece)
		case err != nil:
			return err
		case !bytes.HasSuffix(piece, expected):
			return fmt.Errorf("%w: token %d is %q", errWrong, tokens, piece)
		}
		now := time.Now()
		if tokens == 0 {
			l.note(func(s *samples) { s.firsts = append(s.firsts, now.Sub(sent)) })
		} else {
			longestGap = max(longestGap, now.Sub(last))
		}
		last = now
		l.tokens.Add(1)
	}
}

func (l *load) fail(err error) {
	l.note(func(s *samples) {
		if errors.Is(err, errWrong) {
			s.wrong++
		}
		s.failed++
		if s.failed == 1 {
			fmt.Fprintln(os.Stderr, "a request failed:", err)
		}
	})
}

func (l *load) note(add func(*samples)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	add(&l.samples)
}

// takeSamples returns those since the last call, sorted. Errors count from the start.
func (l *load) takeSamples() samples {
	l.mu.Lock()
	taken := l.samples
	l.samples = samples{failed: taken.failed, wrong: taken.wrong}
	l.mu.Unlock()
	slices.Sort(taken.firsts)
	slices.Sort(taken.longestGaps)
	return taken
}
