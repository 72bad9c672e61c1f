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
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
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

func (l *load) settle() time.Duration {
	if l.gradual {
		return time.Duration(l.length) * steps[larkspur.Large]
	}
	return quickSettle
}

// samples have an entry for each first token, and for each answer that ended.
type samples struct {
	firsts, longestGaps []time.Duration
	// failed counts requests without a whole answer, wrong those of them with a token out of place, and refused those with a 429.
	failed, wrong, refused int
}

// load is an open loop: requests arrive on a seeded schedule, whatever became of those before.
type load struct {
	shape
	relay  *relay
	client *http.Client
	lines  corpus

	tokens, open atomic.Int64
	// longestSilence is a time.Duration.
	longestSilence atomic.Int64
	mu             sync.Mutex
	samples        samples
}

func newLoad(shape shape, lines corpus, r *relay, mostConns int) *load {
	transport := cmp.Or(r.transport, new(http.Transport))
	transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost, transport.DisableCompression = 4096, mostConns, true
	return &load{shape: shape, relay: r, lines: lines, client: &http.Client{Transport: transport}}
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
	body := bytes.NewReader(l.body(l.lines, pool.String(), number, tokens))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.relay.url(pool, number)+l.path, body)
	if err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Authorization": {"Bearer " + l.relay.apiKey}, poolHeader: {pool.String()},
	}
	if l.keyPrefix != "" {
		request.Header.Set(chat.HeaderIdempotencyKey, l.keyPrefix+cryptorand.Text())
	}
	if l.tenants {
		const tenants = 1000
		request.Header.Set(chat.HeaderTenant, fmt.Sprintf("tenant-%d; priority=low", number%tenants))
	}
	sent := time.Now()
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body) // the status is enough
		if response.StatusCode == http.StatusTooManyRequests {
			return fmt.Errorf("%w: %s", errRefused, text)
		}
		return fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	switch {
	case l.api == embeddingsAPI:
		return l.readEmbeddings(response.Body, sent, number)
	case !l.streamed:
		return l.readWhole(response.Body, sent, number, tokens)
	}
	return l.readStream(timedReader{response.Body, &l.longestSilence}, sent, number, tokens)
}

var (
	errWrong   = errors.New("a wrong answer")
	errRefused = errors.New("refused")
)

func (l *load) readStream(body io.Reader, sent time.Time, number, want int) error {
	reader, last := bufio.NewReader(body), sent
	var longestGap time.Duration
	var expected []byte
	for tokens := range want {
		piece, err := reader.ReadSlice(tokenEnd)
		if err != nil {
			return fmt.Errorf("the answer ended after %d of %d tokens: %w: %q", tokens, want, err, piece)
		}
		if expected = appendText(expected[:0], number+tokens, 1); !bytes.HasSuffix(piece, expected) {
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
	rest, err := io.ReadAll(reader)
	if err != nil || !bytes.Contains(rest, []byte(l.ending)) {
		return errors.Join(err, fmt.Errorf("the answer has no end: %.300q", rest))
	}
	if l.api == responsesAPI { // its last events repeat the whole text
		rest = bytes.ReplaceAll(rest, appendText(nil, number, want), nil)
	}
	if bytes.IndexByte(rest, tokenEnd) >= 0 {
		return fmt.Errorf("%w: it goes on with %.300q", errWrong, rest)
	}
	l.note(func(s *samples) { s.longestGaps = append(s.longestGaps, longestGap) })
	return nil
}

func (l *load) readWhole(body io.Reader, sent time.Time, number, want int) error {
	reply, err := l.readReply(body, sent)
	text := append(appendText([]byte(`"`), number, want), '"')
	if err == nil && (!bytes.Contains(reply, text) || !bytes.Contains(reply, []byte(l.ending))) {
		return fmt.Errorf("%w: %.300q", errWrong, reply)
	}
	return err
}

func (l *load) readEmbeddings(body io.Reader, sent time.Time, number int) error {
	reply, err := l.readReply(body, sent)
	_, data, _ := bytes.Cut(reply, []byte(`"data":`))
	if err == nil && !bytes.HasPrefix(data, embeddings(number, l.parts)) {
		return fmt.Errorf("%w: %.300q", errWrong, reply)
	}
	return err
}

// readReply counts an answer as whole even if it is shorter, since it then stands for one that began earlier.
func (l *load) readReply(body io.Reader, sent time.Time) ([]byte, error) {
	reply, err := io.ReadAll(body)
	if took := time.Since(sent); err == nil {
		l.note(func(s *samples) { s.firsts = append(s.firsts, took) })
		l.tokens.Add(int64(l.length))
	}
	return reply, err
}

func (l *load) fail(err error) {
	l.note(func(s *samples) {
		if errors.Is(err, errWrong) {
			s.wrong++
		}
		s.failed++
		refused := errors.Is(err, errRefused)
		if refused {
			s.refused++
		}
		if s.failed == 1 || !refused && s.failed-s.refused == 1 {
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
	l.samples = samples{failed: taken.failed, wrong: taken.wrong, refused: taken.refused}
	l.mu.Unlock()
	slices.Sort(taken.firsts)
	slices.Sort(taken.longestGaps)
	return taken
}
