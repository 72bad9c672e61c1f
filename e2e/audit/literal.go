//go:build long

package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	// silenceS is when a keyed client leaves a stream. A router writes a heartbeat at least once a second.
	silenceS = 1.3
	// probeS is how long it gives /readyz to show that a router which has yet to send a status is alive.
	probeS = 0.3
)

var (
	errHop       = errors.New("the client hung up")
	errCleanEnd  = errors.New("the stream closed cleanly without its last event")
	errNoWrapper = errors.New("the error is not in OpenAI's shape")
)

// literal is a client written from the documented contract alone.
type literal struct {
	*reading
	via         *http.Client
	inDoubt     bool
	lastEventID string
	events      int
	hopAfter    []int
}

func (r *reading) askLiterally(ctx context.Context, router int) {
	client := literal{reading: r, via: r.http, hopAfter: r.request.HopAfter}
	for ; ; router = (router + 1) % len(r.site.Routers) {
		try := Try{AtS: r.nowS(), Router: router, Resumed: client.lastEventID != "", Repeat: client.repeats()}
		err := client.try(ctx, &try)
		if err != nil {
			try.Error, try.Unsent = err.Error(), neverSent(err)
		}
		r.Tries = append(r.Tries, try)
		refusal := try.Status == http.StatusTooManyRequests || try.Status == http.StatusServiceUnavailable
		reported, isReported := errors.AsType[*apiError](err)
		switch {
		case err == nil:
			r.end(Completed, nil)
		case refusal && isReported && !client.inDoubt:
			r.end(Refused, err)
		case errors.Is(err, errCleanEnd):
			r.end(Lost, err)
		case ctx.Err() != nil, r.request.Client == Keyless && !try.Unsent,
			isReported && !refusal && reported.Code != "answer_interrupted":
			r.end(Failed, err)
		default:
			client.inDoubt = client.inDoubt || !try.Unsent
			if r.request.API.translated() {
				r.startOver()
			}
			if errors.Is(err, errHop) {
				r.sleep(r.request.AwayS)
			}
			if len(r.Tries)%len(r.site.Routers) == 0 {
				r.sleep(0.1)
			}
			continue
		}
		return
	}
}

func (t *Try) note(response *http.Response) {
	t.Status = response.StatusCode
	t.RetryAfter = response.Header.Get("Retry-After") != ""
	t.Busy = response.Header.Get("Ebbgate-Busy") != ""
}

func neverSent(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

func (l *literal) try(ctx context.Context, try *Try) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	quiet, replied := l.wall(patienceS), func() {}
	if l.request.Stream && l.request.Client != Keyless && l.request.Client != Official {
		var waiting context.Context
		waiting, replied = context.WithCancel(ctx)
		quiet = l.wall(silenceS)
		go l.leaveIfHung(waiting, try.Router, hangUp)
	}
	response, err := l.post(ctx, try.Router)
	replied()
	if err != nil {
		return err
	}
	defer response.Body.Close()
	watchdog := time.AfterFunc(quiet, hangUp)
	defer watchdog.Stop()
	try.note(response)
	if try.Status == http.StatusOK && l.request.Stream {
		announce(l.accepted, try.Router)
		return l.readStream(response.Body, try.Router, func() { watchdog.Reset(quiet) })
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	err = l.take(body, try.Router)
	if err == nil && try.Status != http.StatusOK {
		return errNoWrapper
	}
	return err
}

// leaveIfHung watches a router while its status waits for the engine, since no heartbeat comes until then.
func (r *run) leaveIfHung(waiting context.Context, router int, hangUp func()) {
	for r.sleep(silenceS - probeS); waiting.Err() == nil; r.sleep(silenceS - probeS) {
		ctx, cancel := context.WithTimeout(waiting, r.wall(probeS))
		_, err := get(ctx, r.site.Routers[router].URL+"/readyz")
		cancel()
		if errors.Is(err, context.DeadlineExceeded) && waiting.Err() == nil {
			hangUp()
		}
	}
}

// repeats reports whether the next try says that it is a repeat. One client in five does not bother.
func (l *literal) repeats() bool { return l.inDoubt && l.request.ID%5 > 0 }

func (l *literal) post(ctx context.Context, router int) (*http.Response, error) {
	body := l.request.body()
	if l.lastEventID != "" {
		body["ebbgate_received"] = l.Text
		if l.Reasoning != "" && l.request.ID%5 > 0 { // it is optional
			body["ebbgate_received_reasoning"] = l.Reasoning
		}
	}
	data, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	// A body that cannot be rewound keeps net/http from repeating the request unseen.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.site.Routers[router].URL+"/v1/"+string(l.request.API),
		io.NopCloser(bytes.NewReader(data)))
	if err != nil {
		return nil, err
	}
	request.ContentLength = int64(len(data))
	if l.request.API == Messages {
		request.Header.Set("X-Api-Key", l.site.keyOf(l.request))
	} else {
		request.Header.Set("Authorization", "Bearer "+l.site.keyOf(l.request))
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Request-Id", strconv.Itoa(l.request.ID))
	if l.request.Client != Keyless && l.request.Client != Official {
		request.Header.Set("Idempotency-Key", l.idempotencyKey(l.request))
	}
	if l.repeats() {
		request.Header.Set("Ebbgate-Repeat", "1")
	}
	if l.lastEventID != "" {
		request.Header.Set("Last-Event-ID", l.lastEventID)
	}
	return l.via.Do(request)
}

// readStream counts an event only once its blank line has come.
func (l *literal) readStream(body io.Reader, router int, heard func()) error {
	lines := bufio.NewReader(body)
	var id string
	var data []byte
	for {
		if len(l.hopAfter) > 0 && l.events >= l.hopAfter[0] {
			l.hopAfter = l.hopAfter[1:]
			return errHop
		}
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return errCleanEnd
		} else if err != nil {
			return err
		}
		heard()
		field, value, _ := bytes.Cut(bytes.TrimRight(line, "\r\n"), []byte(": "))
		switch {
		case string(field) == "id":
			id = string(value)
		case string(field) == "data":
			data = slices.Clone(value)
		case len(field) > 0 || data == nil:
		case string(data) == "[DONE]":
			return nil
		default:
			if err := l.take(data, router); err != nil || l.ended {
				return err
			}
			l.lastEventID, data = id, nil
			l.events++
		}
	}
}
