package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	// callTimeoutS is how long the operator waits for a controller before it tries the next.
	callTimeoutS = 1.0
	// areaWait is how much longer, in real time, a controller may wait for silent sites.
	areaWait     = 2200 * time.Millisecond
	retryAfterS  = 0.05
	auditPeriodS = 1.0
	maxReply     = 4 << 20
	commandsPath = "/v1/curtailments"
)

// Operator sends commands until they are acknowledged, and samples status. It
// records every try, which the control API's own client would hide. It is safe for concurrent use.
type Operator struct {
	Clock clock.Clock
	// OriginS is the clock's reading at the run's start.
	OriginS float64
	// Controllers are base URLs.
	Controllers []string
	Token       string
	// Sink must be safe for concurrent use.
	Sink record.Sink

	// area, if set, is named in every command.
	area string

	mu sync.Mutex
	// preferred counts up past each controller that fails to answer.
	preferred    int
	acknowledged []string
	// last is the latest command acknowledged on each feed, and under no name on the site.
	last map[string]record.Call
	// offerKW and inForce are from the last status. timeline is to be recorded with the next.
	offerKW  float64
	inForce  string
	timeline *record.Timeline
}

// body is a command, as it is sent and as it is read back.
type body struct {
	ID       string    `json:"id"`
	CutKW    float64   `json:"cut_kw,omitempty"`
	LimitKW  float64   `json:"limit_kw,omitempty"`
	ForS     float64   `json:"for_s"`
	Replaces string    `json:"replaces,omitempty"`
	ReleaseS float64   `json:"release_s,omitempty"`
	StartAt  time.Time `json:"start_at,omitzero"`
	Feed     string    `json:"feed,omitempty"`
	Area     string    `json:"area,omitempty"`
}

// Curtail repeats the command until it is acknowledged or refused. Unless it
// names another, it replaces the last one acknowledged on the same feed, or follows it.
func (o *Operator) Curtail(ctx context.Context, call record.Call) error {
	call.Op = record.Curtail
	o.mu.Lock()
	last := o.last[call.Feed]
	guessed := call.Replaces == "" && last.CommandID != "" && !call.Follows(last, o.nowS())
	if guessed {
		call.Replaces = last.CommandID
	}
	o.mu.Unlock()
	var startAt time.Time
	if call.StartS > 0 {
		startAt = o.Clock.UTC().Add(o.Clock.Real(call.StartS - o.nowS()))
	}
	submit := func() error {
		payload, err := json.Marshal(body{call.CommandID, call.CutKW, call.LimitKW, call.ForS, call.Replaces, call.ReleaseS, startAt, call.Feed, o.area})
		if err != nil {
			return err
		}
		return o.repeat(ctx, call, http.MethodPost, commandsPath, payload)
	}
	err := submit()
	if guessed && err != nil && strings.Contains(err.Error(), "replaces names") { // The last one has ended.
		call.Replaces = ""
		err = submit()
	}
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.acknowledged = append(o.acknowledged, call.CommandID)
	if o.last == nil {
		o.last = map[string]record.Call{}
	}
	o.last[call.Feed] = call
	return nil
}

// Release repeats the release of a command until it is acknowledged or refused.
func (o *Operator) Release(ctx context.Context, id string) error {
	return o.repeat(ctx, record.Call{Op: record.Release, CommandID: id}, http.MethodDelete, commandPath(id), nil)
}

// Last is the ID of the last command on the whole site that was acknowledged, or empty.
func (o *Operator) Last() string { return o.lastOn("") }

func (o *Operator) lastOn(feed string) string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last[feed].CommandID
}

// lastOfferKW is what the last status had on offer.
func (o *Operator) lastOfferKW() float64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.offerKW
}

func commandPath(id string) string { return commandsPath + "/" + url.PathEscape(id) }

func (o *Operator) repeat(ctx context.Context, call record.Call, method, path string, payload []byte) error {
	for {
		controller := o.pick()
		call.SentS = o.nowS()
		code, reply := o.send(ctx, controller, method, path, payload)
		call.DoneS, call.Code = o.nowS(), code
		o.Sink.Call(call)
		switch {
		case call.Acknowledged():
			return nil
		case code != 0 && code < http.StatusInternalServerError:
			return fmt.Errorf("%s %s got %d: %s", call.Op, call.CommandID, code, brief(reply))
		}
		o.passOver(controller)
		if !o.Clock.Sleep(ctx, retryAfterS) {
			return fmt.Errorf("%s %s was never acknowledged: %w", call.Op, call.CommandID, ctx.Err())
		}
	}
}

// Watch samples status, and reads the last command back from each controller in turn, until ctx ends.
func (o *Operator) Watch(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		controller := 0
		o.Clock.Every(ctx, auditPeriodS, func() {
			if id := o.Last(); id != "" {
				controller++
				o.read(ctx, controller, id)
			}
		})
	})
	o.Clock.Every(ctx, record.StatusPeriodS, func() { o.sample(ctx) })
}

func (o *Operator) sample(ctx context.Context) {
	for range o.Controllers {
		controller := o.pick()
		var status record.Status
		code, reply := o.send(ctx, controller, http.MethodGet, "/v1/status", nil)
		if code == http.StatusOK && json.Unmarshal(reply, &status) == nil {
			status.AtS = o.nowS()
			o.mu.Lock()
			o.offerKW, o.inForce = status.AvailableKW, status.CommandID
			status.Timeline, o.timeline = o.timeline, nil
			o.mu.Unlock()
			o.Sink.Status(status)
			if status.Leader != "" {
				return
			}
		}
		o.passOver(controller)
	}
}

// Audit reads every acknowledged command back from every controller.
func (o *Operator) Audit(ctx context.Context) {
	o.mu.Lock()
	ids := o.acknowledged
	o.mu.Unlock()
	for _, id := range ids {
		for controller := range o.Controllers {
			o.read(ctx, controller, id)
		}
	}
}

func (o *Operator) read(ctx context.Context, controller int, id string) {
	call := record.Call{Op: record.Read, CommandID: id, SentS: o.nowS()}
	code, reply := o.send(ctx, controller, http.MethodGet, commandPath(id), nil)
	call.DoneS, call.Code = o.nowS(), code
	if got := (body{}); json.Unmarshal(reply, &got) == nil {
		call.CutKW, call.LimitKW, call.ForS = got.CutKW, got.LimitKW, got.ForS
	}
	o.Sink.Call(call)
}

// send returns the code 0 if no whole answer came.
func (o *Operator) send(ctx context.Context, controller int, method, path string, payload []byte) (code int, reply []byte) {
	timeout := o.Clock.Real(callTimeoutS)
	if o.area != "" {
		timeout += areaWait
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, o.Controllers[controller%len(o.Controllers)]+path, bytes.NewReader(payload))
	if err != nil {
		return 0, nil
	}
	request.Header = http.Header{"Authorization": {"Bearer " + o.Token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(io.LimitReader(response.Body, maxReply))
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, reply
}

func (o *Operator) nowS() float64 { return o.Clock.NowS() - o.OriginS }

func (o *Operator) pick() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.preferred
}

func (o *Operator) passOver(controller int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.preferred = max(o.preferred, controller+1)
}
