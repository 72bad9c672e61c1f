package machine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const maxBodyBytes = 64 << 20

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // the client has gone
}

var errorTypes = map[int]string{
	http.StatusNotFound: "NotFoundError", http.StatusTooManyRequests: "RateLimitError",
	http.StatusInternalServerError: "InternalServerError", http.StatusServiceUnavailable: "ServiceUnavailableError",
}

var errAsked = errors.New("the request asked for this error with sim_error_status")

func errorBody(status int, err error) any {
	return map[string]any{"error": map[string]any{
		"message": err.Error(), "type": cmp.Or(errorTypes[status], "BadRequestError"), "param": nil, "code": status,
	}}
}

func writeError(w http.ResponseWriter, status int, err error) {
	writeJSON(w, status, errorBody(status, err))
}

func (i *instance) serveHealth(w http.ResponseWriter, _ *http.Request) {
	var dead bool
	i.with(func(float64) { dead = i.down() })
	if dead {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (i *instance) serveModels(w http.ResponseWriter, _ *http.Request) {
	models := []map[string]any{{
		"id": i.physics.Name, "object": "model", "created": 0, "owned_by": "vllm",
		"root": i.physics.Name, "parent": nil, "max_model_len": i.physics.ContextTokens,
	}}
	for _, adapter := range i.config.Adapters {
		models = append(models, map[string]any{
			"id": adapter, "object": "model", "created": 0, "owned_by": "vllm", "root": adapter, "parent": i.physics.Name, "max_model_len": nil,
		})
	}
	writeJSON(w, http.StatusOK, map[string]any{"object": "list", "data": models})
}

func (i *instance) serveChat(w http.ResponseWriter, r *http.Request) {
	request, a, status, err := i.prepare(w, r)
	if err != nil {
		writeError(w, status, err)
		return
	}
	if err := i.fetch(r, request, a); err != nil {
		writeError(w, http.StatusInternalServerError, err)
		return
	}
	w = request.applyQuirks(a, w)
	j, status, err := i.start(a, r.Header)
	if err != nil {
		writeError(w, status, err)
		return
	}
	defer i.stop(a, j, record.Abort)
	defer context.AfterFunc(r.Context(), j.kill)()

	out := newRenderer(a, cmp.Or(request.Model, i.physics.Name), request, i.config.PrefixCache)
	if request.Stream {
		w.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
		if !stream(w, j, out, request) {
			return
		}
	} else {
		w.Header().Set("Content-Type", "application/json")
		for finished := false; !finished; {
			j.wait()
			finished = j.finished()
			if j.failed(request) {
				writeError(w, request.ErrorStatus, errAsked)
				return
			}
		}
	}
	out.transfer = i.hold(r, request, a, j)
	// The end is on record before a client can have seen it, even if the process is then killed.
	i.stop(a, j, record.End)
	out.cachedTokens = j.sequences[0].request.CachedTokens
	if request.Stream {
		out.endOfStream(request.StreamOptions.IncludeUsage)
	} else {
		out.whole()
	}
	_, _ = w.Write(out.out) // the client has gone
}

// prepare is all that comes before the engine sees a request, and before any header is sent.
func (i *instance) prepare(w http.ResponseWriter, r *http.Request) (request *chatRequest, a *answer, status int, err error) {
	const mostPrepareMs = 3_600_000
	request, status, err = i.read(w, r)
	if err != nil {
		return nil, nil, status, err
	}
	if request.PrepareMs > 0 && !i.config.Clock.Sleep(r.Context(), float64(min(request.PrepareMs, mostPrepareMs))/1000) {
		panic(http.ErrAbortHandler)
	}
	if request.ErrorStatus != 0 && request.ErrorAfterTokens == 0 {
		return nil, nil, request.ErrorStatus, errAsked
	}
	a, err = i.compose(request)
	return request, a, http.StatusBadRequest, err
}

func (i *instance) read(w http.ResponseWriter, r *http.Request) (request *chatRequest, status int, err error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, http.StatusRequestEntityTooLarge, fmt.Errorf("the body is over %d bytes", maxBodyBytes)
	}
	if err == nil {
		request, err = parseRequest(r.URL.Path, body)
	}
	if err != nil {
		return nil, http.StatusBadRequest, err
	}
	if err := i.applyHabits(request, r.URL.Path); err != nil {
		return nil, http.StatusNotFound, err
	}
	return request, http.StatusOK, nil
}

// stream sends tokens as the parser releases them, and reports whether the answer
// was finished. It leaves the last chunks in out, unsent.
func stream(w http.ResponseWriter, j *job, out *renderer, request *chatRequest) bool {
	flusher := http.NewResponseController(w)
	if flusher.Flush() != nil {
		return false
	}
	j.wait()
	out.roleChunks()
	ended := make([]bool, len(j.sequences))
	for {
		for choice := range ended {
			made := int(j.sequences[choice].made.Load())
			if request.ErrorAfterTokens > 0 && made >= request.ErrorAfterTokens {
				failStream(w, out, request)
				return false
			}
			if !ended[choice] && made > 0 { // an empty answer still takes the engine one step
				ended[choice] = advance(out, choice, made, request.StreamInterval)
			}
		}
		if !slices.Contains(ended, false) {
			return true
		}
		if len(out.out) > 0 {
			if _, err := w.Write(out.out); err != nil || flusher.Flush() != nil {
				return false
			}
			out.out = out.out[:0]
		}
		j.wait()
	}
}

// advance adds a chunk if one is due now that a choice has made so many tokens, and reports whether it was the last.
func advance(out *renderer, choice, made, intervalTokens int) (ended bool) {
	released, sent := out.released(choice, made), out.sent[choice]
	ended = made >= out.tokensOf(choice)
	if ended || released > sent && (sent == 0 || released-sent >= intervalTokens) {
		out.tokenChunk(choice, released)
	}
	return ended
}

// failStream ends a stream as vLLM does after an error: with the error, and then [DONE].
func failStream(w http.ResponseWriter, out *renderer, request *chatRequest) {
	if released := out.released(0, min(request.ErrorAfterTokens, out.tokensOf(0)-1)); released > out.sent[0] {
		out.tokenChunk(0, released)
	}
	event, _ := json.Marshal(errorBody(request.ErrorStatus, errAsked))      // these types always can be
	_, _ = fmt.Fprintf(w, "%sdata: %s\n\ndata: [DONE]\n\n", out.out, event) // the client has gone
}

func (j *job) failed(request *chatRequest) bool {
	return request.ErrorAfterTokens > 0 && int(j.sequences[0].made.Load()) >= request.ErrorAfterTokens
}

// wait returns when there may be new tokens. If the engine has died or the
// client has left, it ends the handler and breaks the connection.
func (j *job) wait() {
	<-j.progress
	if j.killed.Load() {
		panic(http.ErrAbortHandler)
	}
}

func (j *job) kill() {
	j.killed.Store(true)
	signal(j.progress)
}

func (j *job) finished() bool {
	for n := range j.sequences {
		if s := &j.sequences[n]; int(s.made.Load()) < s.request.OutputTokens {
			return false
		}
	}
	return true
}
