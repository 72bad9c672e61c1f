package load

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// watchTimeline reads that of the command in force until ctx ends. The next status carries it, if it has changed.
func (o *Operator) watchTimeline(ctx context.Context) {
	var last record.Timeline
	o.Clock.Every(ctx, auditPeriodS, func() {
		o.mu.Lock()
		id := o.inForce
		o.mu.Unlock()
		if id == "" {
			return
		}
		var reply struct {
			Timeline struct {
				From time.Time `json:"from"`
				record.Timeline
			} `json:"timeline"`
		}
		_, text := o.send(ctx, o.pick(), http.MethodGet, commandPath(id), nil)
		got := &reply.Timeline
		if json.Unmarshal(text, &reply) != nil || got.From.IsZero() || reflect.DeepEqual(got.Timeline, last) {
			return
		}
		last = got.Timeline
		got.CommandID, got.FromS = id, o.Clock.At(got.From)-o.OriginS
		o.mu.Lock()
		defer o.mu.Unlock()
		o.timeline = &got.Timeline
	})
}
