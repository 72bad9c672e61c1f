package upstream

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChunksDecodeAsInNetHTTPWhereverTheyAreCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var raw bytes.Buffer
		for range random.IntN(4) {
			size := 1 + random.IntN(40)
			form := []string{"%x", "%X", "00%x", "%x;name=value"}[random.IntN(4)]
			fmt.Fprintf(&raw, form+"\r\n%s\r\n", size, strings.Repeat("0\r\na", size)[:size])
		}
		raw.WriteString([]string{"0\r\n\r\n", "0\r\nTrailer: 1\r\n\r\n"}[random.IntN(2)])
		want, err := io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(raw.Bytes())))
		require.NoError(t, err)

		b, got := &body{state: inFirstSize, reusable: true}, ""
		for raw.Len() > 0 {
			require.NotEqual(t, bodyEnded, b.state)
			piece := raw.Next(1 + random.IntN(30))
			n, err := b.decode(piece)
			require.NoError(t, err)
			got += string(piece[:n])
		}
		require.Equal(t, string(want), got)
		require.Equal(t, bodyEnded, b.state)
		require.True(t, b.reusable)
	}
	for _, raw := range []string{"\r\n", "x\r\n", "1x\r\n", "1\r\nab\r\n", "ffffffffffffffff\r\n"} {
		_, err := (&body{state: inFirstSize}).decode([]byte(raw))
		assert.ErrorIs(t, err, errChunks, raw)
	}
}

// scripted is an engine that hands each connection to serve.
func scripted(t *testing.T, serve func(conn net.Conn, request func() bool)) *Engine {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			reader := bufio.NewReader(conn)
			go func() {
				defer conn.Close()
				serve(conn, func() bool {
					request, err := http.ReadRequest(reader)
					return err == nil && request.Body.Close() == nil
				})
			}()
		}
	}()
	engine, err := New("http://"+listener.Addr().String(), "")
	require.NoError(t, err)
	t.Cleanup(engine.Close)
	return engine
}

const okReply = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"

func TestEveryWayToFrameAReply(t *testing.T) {
	for reply, want := range map[string]error{
		okReply: nil,
		"HTTP/1.1 100 Continue\r\n\r\n" + okReply:                                   nil,
		"HTTP/1.0 200 OK\r\n\r\nok":                                                 nil,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n": nil,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n":          io.ErrUnexpectedEOF,
		"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok":                            io.ErrUnexpectedEOF,
	} {
		engine := scripted(t, func(conn net.Conn, request func() bool) {
			request()
			_, _ = io.WriteString(conn, reply)
		})
		got, err := engine.get(t.Context(), "/")
		assert.ErrorIs(t, err, want, reply)
		assert.Equal(t, "ok", string(got), reply)
	}
}

func TestOnlyARequestThatWasLeftUnreadIsSentAgain(t *testing.T) {
	for _, reads := range []bool{false, true} {
		var conns atomic.Int32
		engine := scripted(t, func(conn net.Conn, request func() bool) {
			conns.Add(1)
			request()
			_, _ = io.WriteString(conn, okReply)
			if reads {
				request()
				return
			}
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.(*net.TCPConn).CloseWrite() // as servers do, so that the end comes before the reset
		})
		_, err := engine.get(t.Context(), "/")
		require.NoError(t, err)
		_, err = engine.call(t.Context(), http.MethodPost, "/", nil, []byte("body"))
		assert.Equal(t, reads, err != nil, "%v", err)
		assert.Equal(t, reads, conns.Load() == 1)
	}
}

// stepped starts a stream whose engine writes each text that it is given as an event, and ends at an empty one.
func stepped(t *testing.T, secure bool, call Call) (stream *Stream, texts chan<- string) {
	written := make(chan string)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for text := "first"; text != ""; text = <-written {
			fmt.Fprintf(w, "data: %s\n\n", text)
			w.(http.Flusher).Flush()
		}
	}))
	server.Config.SetKeepAlivesEnabled(false) // only a close wakes a muted stream at its end
	if secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	engine, err := New(server.URL, "")
	require.NoError(t, err)
	if secure {
		config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.ServerName = "example.com"
		engine.transport.secure = config
	}
	stream, err = engine.Start(t.Context(), call)
	require.NoError(t, err)
	t.Cleanup(stream.Close)
	return stream, written
}

func TestPollsNeverWaitAndLoseNothing(t *testing.T) {
	for _, secure := range []bool{false, true} {
		stream, texts := stepped(t, secure, Call{})
		var seen []string
		pollFor := func(events int) (err error) {
			for deadline := time.Now().Add(time.Minute); err == nil && len(seen) < events && time.Now().Before(deadline); {
				_, err = stream.Poll(func(data []byte) error {
					seen = append(seen, string(data))
					return nil
				})
			}
			return err
		}
		require.NoError(t, pollFor(1))
		found, err := stream.Poll(nil)
		require.NoError(t, err)
		assert.False(t, found)

		large := strings.Repeat("x", 100<<10)
		go func() {
			for _, text := range []string{"a", large, "b", ""} {
				texts <- text
			}
		}()
		require.ErrorIs(t, pollFor(5), io.EOF)
		assert.Equal(t, []string{"first", "a", large, "b"}, seen)
	}
}

func TestAMutedStreamWakesOnlyForAFloodOrItsEnd(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux mutes")
	}
	stream, texts := stepped(t, false, Call{})
	var bytesSeen atomic.Int64
	ended := make(chan error)
	stream.Mute(true)
	go func() {
		var end error
		err := stream.Watch(func() bool {
			for found := true; found && end == nil; {
				found, end = stream.Poll(func(data []byte) error {
					bytesSeen.Add(int64(len(data)))
					return nil
				})
			}
			return end != nil
		})
		ended <- errors.Join(err, end)
	}()
	require.Eventually(t, func() bool { return bytesSeen.Load() > 0 }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond) // until it has found the socket empty
	texts <- "a"
	time.Sleep(50 * time.Millisecond)
	assert.EqualValues(t, len("first"), bytesSeen.Load())

	for range 100 { // far more than the socket holds
		texts <- strings.Repeat("x", 100<<10)
	}
	texts <- ""
	assert.ErrorIs(t, <-ended, io.EOF)
	assert.EqualValues(t, len("firsta")+100*100<<10, bytesSeen.Load())
}
