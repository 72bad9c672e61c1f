package resume

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// RoundTrip implements http.RoundTripper. If the request's URL names one of the routers, that one is tried
// first. Only reads and requests for answers are ever sent twice. Only chat has event ids to resume
// from, so the Responses and Messages APIs are translated here, just as a router would.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	plain := request.Clone(request.Context())
	path := apiPath(request.URL.Path)
	if plain.Header == nil {
		plain.Header = http.Header{}
	}
	var translator *dialect.Translator
	if request.Method == http.MethodPost && (path == dialect.ResponsesPath || path == dialect.MessagesPath) {
		translator, plain.URL.Path = dialect.For(path), chat.Chat.Path()
	}
	body, problem := readBody(plain)
	if problem == nil && translator != nil {
		body, problem = translator.Request(body)
	}
	var response *http.Response
	var err error
	if problem != nil {
		response = failure(problem)
	} else if response, err = t.exchange(plain, body); err != nil {
		return nil, err
	}
	response.Request = request
	if translator != nil {
		translate(response, translator)
	}
	return response, nil
}

func readBody(request *http.Request) ([]byte, *chat.Error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	if problem := chat.Decompress(nil, request); problem != nil {
		return nil, problem
	}
	return chat.ReadBody(nil, request)
}

func translate(response *http.Response, translator *dialect.Translator) {
	response.Header.Del("Content-Length")
	if events, streamed := response.Body.(*stream); streamed {
		if response.Header.Get(chat.HeaderStreamUnsafe) != "" {
			translator.StreamCalls()
		}
		response.Body = &translation{Closer: events, lines: bufio.NewReader(events), translator: translator}
		return
	}
	body, _ := io.ReadAll(response.Body) // it is in memory
	var problem *chat.Error
	if response.StatusCode >= http.StatusMultipleChoices {
		problem = chat.ParseError(response.StatusCode, body)
	} else if body, problem = translator.Whole(body); problem != nil {
		problem = problem.For(response.Request.Header)
		response.StatusCode = problem.Status
		response.Status = fmt.Sprint(problem.Status, " ", http.StatusText(problem.Status))
		problem.SetHeaders(response.Header)
	}
	if problem != nil {
		body = translator.ErrorBody(problem)
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
}

// translation is a chat stream in another API's words.
type translation struct {
	io.Closer
	lines      *bufio.Reader
	translator *dialect.Translator
	ready      bytes.Buffer
}

func (t *translation) Read(into []byte) (int, error) {
	for t.ready.Len() == 0 {
		line, err := t.lines.ReadBytes('\n')
		if err != nil {
			return 0, err
		}
		t.ready.Write(t.translator.Lines(t.ready.AvailableBuffer(), line))
	}
	return t.ready.Read(into)
}
