package load

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// In a fleet's drill one site is given each of an area's commands whole. Every site of the area is scored on the parts that reach it.

// CallArea gives an area's commands to this site at their times, until durationS.
func (o *Operator) CallArea(ctx context.Context, area string, events []scenario.Event, durationS float64) error {
	ctx, stop := context.WithTimeout(ctx, o.Clock.Real(durationS-o.nowS()))
	defer stop()
	caller := &Operator{Clock: o.Clock, OriginS: o.OriginS, Controllers: o.Controllers, Token: o.Token, Sink: record.Tee{}, area: area}
	return caller.give(ctx, events)
}

// areaOfferKW is the sum of the offers of the area's sites that answer.
func (o *Operator) areaOfferKW(ctx context.Context) (kw float64) {
	_, reply := o.send(ctx, o.pick(), http.MethodGet, "/v1/fleet", nil)
	for _, site := range gjson.GetBytes(reply, "sites").Array() {
		if site.Get("area").Str == o.area {
			kw += site.Get("available_kw").Num
		}
	}
	return kw
}

// part is a site's command as it is read back. It has an Origin if it is a part of an area's.
type part struct {
	body
	Outcome    string    `json:"outcome"`
	RecordedAt time.Time `json:"recorded_at"`
	End        time.Time `json:"end"`
	Origin     struct {
		ID string `json:"id"`
	} `json:"origin"`
}

// WatchParts records each part of an area's commands that this site takes, and each early end, until ctx ends.
func (o *Operator) WatchParts(ctx context.Context, area string, events []scenario.Event) {
	planned, taken, ended := map[string]record.Call{}, map[string]bool{}, map[string]bool{}
	for i, event := range events {
		if event.Curtail != nil {
			planned[o.commandID(area, i)] = record.PlannedCall(event.Curtail, event.AtS)
		}
	}
	runS := func(at time.Time) float64 { return o.nowS() + o.Clock.Seconds(at.Sub(o.Clock.UTC())) }
	o.Clock.Every(ctx, record.StatusPeriodS, func() {
		var list struct {
			Curtailments []part `json:"curtailments"`
		}
		_, reply := o.send(ctx, o.pick(), http.MethodGet, commandsPath, nil)
		_ = json.Unmarshal(reply, &list) // The next reply has all that this one would have had.
		for _, p := range list.Curtailments {
			call, isPart := planned[p.Origin.ID]
			if !isPart || !p.End.After(p.RecordedAt) { // Its release came first.
				continue
			}
			if !taken[p.ID] {
				if p.Replaces != "" {
					call = call.Revised(runS(p.RecordedAt))
				}
				call.CommandID, call.CutKW, call.LimitKW, call.DoneS, taken[p.ID] = p.ID, p.CutKW, p.LimitKW, runS(p.RecordedAt), true
				o.Sink.Call(call)
			}
			if (p.Outcome == "released" || p.Outcome == "cancelled") && !ended[p.ID] {
				ended[p.ID] = true
				o.Sink.Call(record.Call{Op: record.Release, CommandID: p.ID, SentS: runS(p.End), DoneS: o.nowS(), Code: http.StatusOK})
			}
		}
	})
}
