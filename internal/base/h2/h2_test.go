package h2

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	idleTimeout  = 2 * time.Minute
	writeTimeout = 30 * time.Second
)

func newServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: idleTimeout, MaxHeaderBytes: 64 << 10}
}

func start(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.EnableHTTP2 = newServer(handler), true
	Configure(server.Config, writeTimeout)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestManyStreamsEchoWholeThroughSmallWindows(t *testing.T) {
	server := start(t, func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		assert.NoError(t, err)
		w.Header().Set("Long", r.Header.Get("Long"))
		w.(socket.Spooler).Spool(len(body)%2 == 0)
		for random := rand.New(rand.NewPCG(1, uint64(len(body)))); len(body) > 0; {
			size := min(len(body), 1<<random.IntN(18))
			_, _ = w.Write(body[:size])
			_ = http.NewResponseController(w).Flush()
			body = body[size:]
		}
	})
	client := server.Client()
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 70_000, MaxReceiveBufferPerStream: 20_000}
	var all sync.WaitGroup
	for number := range 24 {
		all.Go(func() {
			sent := make([]byte, number+number*number*number*200)
			_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(sent)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, bytes.NewReader(sent))
			request.Header.Set("Long", fmt.Sprintf("%x", sent[:min(len(sent), 20_000)]))
			response, err := client.Do(request)
			if !assert.NoError(t, err) {
				return
			}
			defer response.Body.Close()
			got, err := io.ReadAll(response.Body)
			assert.NoError(t, err)
			assert.Equal(t, 2, response.ProtoMajor)
			assert.Equal(t, sha256.Sum256(sent), sha256.Sum256(got))
			assert.Equal(t, request.Header.Get("Long"), response.Header.Get("Long"))
		})
	}
	all.Wait()
}

func TestUnreadBodiesDoNotUseUpTheConnection(t *testing.T) {
	server := start(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusUnauthorized) })
	for range 8 {
		response, err := server.Client().Post(server.URL, "", bytes.NewReader(make([]byte, 2*receiveWindowBytes)))
		require.NoError(t, err)
		text, _ := io.ReadAll(response.Body)
		assert.Equal(t, "401 no\n", fmt.Sprint(response.StatusCode, " ", string(text)))
		response.Body.Close()
	}
}

func TestShutdownWaitsForOpenStreams(t *testing.T) {
	release := make(chan struct{})
	server := start(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-release
		_, _ = io.WriteString(w, "whole")
	})
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	time.AfterFunc(50*time.Millisecond, func() { close(release) })
	require.NoError(t, server.Config.Shutdown(t.Context()))
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Equal(t, "whole", string(text))
}

// peer is a client that writes its own frames, in fake time. It notes those that it gets, unless it is deaf.
type peer struct {
	*http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer
	mu      sync.Mutex
	got     []string
	ended   chan struct{}
}

func connect(t *testing.T, deaf bool, handler http.HandlerFunc) *peer {
	near, far := net.Pipe()
	p := &peer{Framer: http2.NewFramer(near, near), ended: make(chan struct{})}
	p.encoder, p.ReadMetaHeaders = hpack.NewEncoder(&p.block), hpack.NewDecoder(headerTableBytes, nil)
	go func() {
		defer close(p.ended)
		defer far.Close()
		serve(context.Background(), context.Background(), far, settings{newServer(nil), handler, writeTimeout})
	}()
	t.Cleanup(func() { near.Close() })
	if !deaf {
		go p.listen()
	}
	_, _ = io.WriteString(near, http2.ClientPreface)
	require.NoError(t, p.WriteSettings())
	return p
}

func (p *peer) listen() {
	for frame, err := p.ReadFrame(); err == nil; frame, err = p.ReadFrame() {
		p.mu.Lock()
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			p.got = append(p.got, f.PseudoValue("status"))
		case *http2.DataFrame:
			if f.StreamEnded() {
				p.got = append(p.got, "end")
			}
		case *http2.RSTStreamFrame:
			p.got = append(p.got, f.ErrCode.String())
		case *http2.PingFrame:
			p.got = append(p.got, "ping")
		case *http2.GoAwayFrame:
			p.got = append(p.got, "leave:"+f.ErrCode.String())
		}
		p.mu.Unlock()
	}
}

// heard returns what has come since the last call.
func (p *peer) heard() string {
	time.Sleep(10 * writeInterval)
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	got := strings.Join(p.got, " ")
	p.got = nil
	return got
}

func (p *peer) ask(id uint32, ends bool, more ...string) {
	fields := append([]string{":method", "POST", ":scheme", "https", ":path", "/"}, more...)
	for at := 0; at < len(fields); at += 2 {
		_ = p.encoder.WriteField(hpack.HeaderField{Name: fields[at], Value: fields[at+1]})
	}
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: p.block.Bytes(), EndStream: ends, EndHeaders: true})
	p.block.Reset()
}

func readThenAnswer(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(r.Body); os.IsTimeout(err) {
		w.WriteHeader(http.StatusRequestTimeout)
	}
	_, _ = io.WriteString(w, "ok")
}

func TestWhatEachKindOfRequestGets(t *testing.T) {
	for want, send := range map[string]func(p *peer){
		"200 end":          func(p *peer) { p.ask(1, true) },
		"100":              func(p *peer) { p.ask(1, false, "expect", "100-continue") },
		"408 end NO_ERROR": func(p *peer) { p.ask(1, false); time.Sleep(time.Minute + discardTimeout) },
		"PROTOCOL_ERROR PROTOCOL_ERROR PROTOCOL_ERROR PROTOCOL_ERROR": func(p *peer) {
			p.ask(1, true, "transfer-encoding", "chunked")
			p.ask(3, true, "content-length", "-1")
			p.ask(5, false, "content-length", "2")
			_ = p.WriteData(5, true, []byte("1"))
			p.ask(7, false, "content-length", "2")
			_ = p.WriteData(7, false, []byte("123"))
		},
		"leave:PROTOCOL_ERROR":     func(p *peer) { _ = p.WriteData(9, true, nil) },
		"leave:FRAME_SIZE_ERROR":   func(p *peer) { go func() { _ = p.WriteData(1, true, make([]byte, frameBytes+1)) }() },
		"leave:FLOW_CONTROL_ERROR": func(p *peer) { _ = p.WriteWindowUpdate(0, 1<<31-1) },
		"leave:NO_ERROR":           func(*peer) { time.Sleep(idleTimeout) },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := connect(t, false, readThenAnswer)
			send(p)
			assert.Equal(t, want, p.heard())
		})
	}
}

func TestAnUnfinishedHeaderBlockHasTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t, false, readThenAnswer)
		p.ask(1, true)
		time.Sleep(time.Minute)
		assert.Equal(t, "200 end", p.heard())
		require.NoError(t, p.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0x83}}))
		began := time.Now()
		<-p.ended
		assert.InDelta(t, 10, time.Since(began).Seconds(), 2)
	})
}

func TestAnEarlyAnswerIsNotResetWhileItsBodyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t, false, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusUnauthorized) })
		p.ask(1, false, "content-length", "9000000")
		assert.Equal(t, "401 end", p.heard())
		for range 2 * receiveWindowBytes / frameBytes {
			_ = p.WriteData(1, false, make([]byte, frameBytes))
		}
		_ = p.WriteData(1, true, nil)
		time.Sleep(discardTimeout)
		assert.Equal(t, "ping", p.heard(), "the client gave up its body")

		p.ask(3, false)
		time.Sleep(discardTimeout)
		assert.Equal(t, "401 end NO_ERROR", p.heard(), "the body never ended")
	})
}

func TestTrailersThatCrossAResetLeaveTheConnectionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t, false, readThenAnswer)
		p.ask(1, false, "content-length", "-1")
		_ = p.encoder.WriteField(hpack.HeaderField{Name: "checksum", Value: "1"})
		_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: p.block.Next(frameBytes), EndStream: true, EndHeaders: true})
		p.ask(3, true)
		assert.Equal(t, "PROTOCOL_ERROR 200 end", p.heard())
	})
}

func TestALeavingConnectionWaitsForAClientThatStillReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t, false, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "close") })
		p.ask(1, true)
		assert.Equal(t, "200 leave:NO_ERROR", p.heard())
		began := time.Now()
		for time.Since(began) < 2*writeTimeout && p.WriteWindowUpdate(0, 1) == nil {
			time.Sleep(goAwayTimeout / 2)
		}
		assert.InDelta(t, writeTimeout.Seconds(), time.Since(began).Seconds(), 1)
	})
}

func TestAClientThatFailsAtGoAwayGetsItAfterItsLastStream(t *testing.T) {
	for agent, want := range map[string][2]string{
		"OpenAI/Python 2.29.0": {"200 200", "end leave:NO_ERROR"},
		"python-httpx/0.28.1":  {"200 200", "end leave:NO_ERROR"},
		"Go-http-client/2.0":   {"200 200 leave:NO_ERROR", "end"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := connect(t, false, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Connection", r.Header.Get("Then"))
				if r.Header.Get("Then") == "" {
					_ = http.NewResponseController(w).Flush()
					time.Sleep(time.Minute)
				}
			})
			p.ask(1, true, "user-agent", agent)
			synctest.Wait()
			p.ask(3, true, "user-agent", agent, "then", "close")
			assert.Equal(t, want[0], p.heard(), agent)
			time.Sleep(time.Minute)
			assert.Equal(t, want[1], p.heard(), agent)
		})
	}
}

func TestAResponseThatIsNotWholeNeverEndsAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connect(t, false, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute))
			w.(socket.Spooler).Spool(true)
			_, _ = w.Write(make([]byte, firstWindowBytes+1))
			if r.Header.Get("Abort") != "" {
				panic(http.ErrAbortHandler)
			}
		})
		p.ask(1, true)
		assert.Equal(t, "200", p.heard())
		time.Sleep(time.Minute)
		assert.Equal(t, "CANCEL", p.heard(), "the client gave no room for the last byte")
		p.ask(3, true, "abort", "1")
		assert.Equal(t, "200 INTERNAL_ERROR", p.heard())
	})
}

func TestHandlersAndBodiesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running, cancelled atomic.Int32
		p := connect(t, false, func(_ http.ResponseWriter, r *http.Request) {
			running.Add(1)
			<-r.Context().Done()
			cancelled.Add(1)
			time.Sleep(time.Second)
		})
		id := uint32(1)
		for ; id < 6*maxStreams; id += 2 {
			p.ask(id, true)
			_ = p.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		assert.Equal(t, maxStreams, strings.Count(p.heard(), "REFUSED_STREAM"))
		assert.EqualValues(t, 2*maxStreams, running.Load())
		assert.EqualValues(t, 2*maxStreams, cancelled.Load())

		time.Sleep(time.Second)
		p.ask(id, false)
		for range receiveWindowBytes/frameBytes + 1 {
			_ = p.WriteData(id, false, make([]byte, frameBytes))
		}
		assert.Equal(t, "leave:FLOW_CONTROL_ERROR", p.heard())
		time.Sleep(time.Second)
	})
}

func TestAClientThatReadsNothingCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pingBytes = 17
		p, began, pings := connect(t, true, readThenAnswer), time.Now(), 0
		for p.WritePing(false, [8]byte{}) == nil {
			pings++
		}
		<-p.ended
		assert.Less(t, pings*pingBytes, 5*queueBytes)
		assert.InDelta(t, writeTimeout.Seconds(), time.Since(began).Seconds(), 1)
	})
}
