package router

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/http"

	"github.com/ebbgate/ebbgate/internal/core/attempt/trail"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// A lost machine moves hundreds of answers at once, so the node's own log tells of only a few.
const troubleLinesPerS, troubleLinesAtOnce = 1, 10

// slowEngine is a slowdown that no error of a profile explains.
const slowEngine = 1.5

func (c *call) outcome(err *chat.Error) (outcome requestlog.Outcome, reason string) {
	switch {
	case err == nil:
		return requestlog.Completed, ""
	case err == errCancelled:
		return requestlog.Cancelled, ""
	case err.Refusal():
		return requestlog.Refused, c.end.Refusal.String()
	case err.ClientFault(), err.Status == http.StatusUnauthorized: // an engine's own code could say anything
		return requestlog.Rejected, ""
	}
	return requestlog.Failed, err.Code
}

// commandInForce returns the ID of the command that is being delivered or released, if any.
func (rt *Router) commandInForce(nowS float64) string {
	return rt.feed.View().Held.CommandID(nowS)
}

// row describes a request that has ended.
func (c *call) row(err *chat.Error) requestlog.Row {
	rt, status, way := c.rt, c.Status(), c.Trail()
	durationS := rt.Clock.NowS() - status.ArrivedS
	row := requestlog.Row{
		Time: rt.Clock.UTC().Add(-rt.Clock.Real(durationS)), AtS: status.ArrivedS, RequestID: c.id,
		KeyName: c.apiKey.Name, Class: c.Class.Name, Session: c.request.Conversation, Idempotency: binary.BigEndian.Uint64(c.Key[:]),
		PromptTokens: c.request.PromptTokens, OutputTokens: c.tokens, MaxTokens: c.request.MaxTokens,
		Model: c.model.Name, Revision: c.model.Revision, CommandID: c.commandID, DurationS: durationS, Recoveries: status.Recoveries,
		Effort: c.request.Effort.String(), Tools: c.request.Tools, SystemPrompt: c.request.SystemHash,
		PromptBytes: c.request.PromptBytes, EnginePromptTokens: c.enginePromptTokens,
		Choices: c.Choices, Prompts: c.Prompts, NeverDowngrade: c.NeverDowngrade, MayRunIn: string(c.MayRunIn), RanAt: c.ranAt,
		MayWaitS: c.MayWaitS, QueuedS: status.QueuedS,
		Late: status.Late, Instance: way.Served.String(), EarlierS: c.WaitedS + c.UnreadS, KeysS: way.SpentS(trail.Keys) + way.HeldS,
		SearchS: way.SpentS(trail.Search) + way.SpentS(trail.Join), MovingS: way.SpentS(trail.Move), ClientWaitS: way.ClientWaitS,
		LongestGapS: way.LongestGapS, TraceID: c.spans.TraceID(),
		EngineSlowdown: way.Last.Slowdown, EngineRequests: int(way.Last.Running), EnergyJ: way.Usage.Joules,
	}
	for _, leg := range way.Legs() {
		if leg.Kind == trail.Move {
			row.Moves = append(row.Moves, requestlog.Move{
				AfterS: leg.FromS - status.ArrivedS, Cause: string(leg.Cause), Instance: leg.Place.String(), EngineSlowdown: leg.Usage.Slowdown,
			})
		}
	}
	if c.request.Tools && c.request.Stream {
		row.ToolCallTokens = max(c.tokens-c.textTokens, 0)
	}
	if c.Adapter != "" && row.Model != "" {
		row.Model = c.Adapter
	}
	row.Outcome, row.Reason = c.outcome(err)
	if status.FirstS > 0 {
		row.FirstTokenS = status.FirstS - status.ArrivedS
	}
	return row
}

// record counts and logs a request that has ended.
func (c *call) record(err *chat.Error) {
	rt, status, row := c.rt, c.Status(), c.row(err)
	c.spans.End(&row)
	if (row.Late || len(row.Moves) > 0 || row.EngineSlowdown >= slowEngine) && rt.troubleLines.Allow() {
		rt.Log.Info("a slow or moved answer", "request_id", c.id, "late", row.Late, "instance", row.Instance, "moves", row.MovesText(),
			"engine_slowdown", math.Round(100*float64(row.EngineSlowdown))/100)
	}
	if row.Outcome == requestlog.Failed {
		// err's message may be an engine's, and quote the prompt.
		why := cmp.Or(c.end.Message, "its engine turned it down, or it could not be continued")
		rt.Log.Warn("an accepted request failed", "request_id", c.id, "code", err.Code, "error", why)
	}
	rt.metrics.requests.WithLabelValues(c.Class.Name, string(row.Outcome)).Inc()
	if status.Late {
		rt.metrics.late.WithLabelValues(c.Class.Name).Inc()
	}
	if c.Class.Allows(c.model.Pool) {
		rt.metrics.tokens.WithLabelValues(c.Class.Name, string(c.model.Pool)).Add(float64(c.vouched(c.tokens)))
	}
	if c.request.Stream && status.FirstS > 0 && !status.Resumed {
		rt.metrics.firstTokenS.WithLabelValues(c.Class.Name).Observe(row.FirstTokenS - status.QueuedS)
	}
	if status.Waited {
		rt.metrics.waitS.Observe(cmp.Or(status.QueuedS, row.DurationS))
	}
	if rt.Finished != nil {
		rt.Finished(row)
	}
}

// recordUnread logs a request that had no room, and so was never read. Its row has no class and no lengths.
func (rt *Router) recordUnread(id string, charge *charge, err *chat.Error) {
	if charge.refusal == fleet.Admitted || rt.Finished == nil {
		return
	}
	nowS := rt.Clock.NowS()
	row := requestlog.Row{
		Time: rt.Clock.UTC(), AtS: nowS, RequestID: id, KeyName: charge.key.Name, CommandID: rt.commandInForce(nowS),
		Outcome: requestlog.Refused, Reason: charge.refusal.String(), NeverDowngrade: charge.key.NeverDowngrade,
	}
	if !err.Refusal() { // it resumes an answer
		row.Outcome, row.Reason = requestlog.Failed, err.Code
	}
	rt.Finished(row)
}
