package router

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/chat"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Outcome is how a request ended at this router.
type Outcome string

// The outcomes.
const (
	Completed Outcome = "completed"
	Refused   Outcome = "refused"   // no work was started
	Rejected  Outcome = "rejected"  // the request itself is at fault
	Cancelled Outcome = "cancelled" // the client left
	Failed    Outcome = "failed"    // accepted, and ended in an error
)

var outcomes = []Outcome{Completed, Refused, Rejected, Cancelled, Failed}

// Row is the record of one request. It holds nothing of the prompt or the answer but their lengths.
type Row struct {
	ArrivedS  float64
	Time      time.Time
	RequestID string
	KeyName   string
	Class     fleet.Class
	// Conversation is a hash that is the same for every turn of a chat.
	Conversation uint64
	PromptTokens int
	OutputTokens int
	MaxTokens    int
	// Model and Revision are those that served it, if any did.
	Model, Revision string
	// CommandID is the command in force when it ended, if any.
	CommandID string
	// FirstTokenS is 0 if the client got nothing.
	FirstTokenS, DurationS float64
	Outcome                Outcome
	// Reason is the cause of a refusal or the code of an error.
	Reason     string
	Recoveries int
	// Repeat marks a request whose answer another request had started.
	Repeat bool
}

func (c *call) outcome(err *chat.Error) (outcome Outcome, reason string) {
	switch {
	case err == nil:
		return Completed, ""
	case err == errCancelled:
		return Cancelled, ""
	case err.Refusal():
		return Refused, c.refusal.String()
	case err.ClientFault(): // an engine's own code could say anything
		return Rejected, ""
	}
	return Failed, err.Code
}

// record counts and logs a request that has ended.
func (c *call) record(err *chat.Error) {
	rt := c.rt
	nowS := rt.Clock.NowS()
	row := Row{
		ArrivedS: c.arrivedS, Time: rt.Clock.UTC().Add(-rt.Clock.Real(nowS - c.arrivedS)), RequestID: c.id,
		KeyName: c.apiKey.Name, Class: c.class, Conversation: c.request.Conversation,
		PromptTokens: c.request.PromptTokens, OutputTokens: c.tokens, MaxTokens: c.request.MaxTokens,
		Model: c.model.Name, Revision: c.model.Revision, DurationS: nowS - c.arrivedS,
		Recoveries: c.recoveries, Repeat: c.resumed,
	}
	row.Outcome, row.Reason = c.outcome(err)
	if c.firstS > 0 {
		row.FirstTokenS = c.firstS - c.arrivedS
	}
	if held := rt.feed.View().Held; held.Plan != nil && held.Plan.Cut != nil {
		if cut := held.Plan.Cut; nowS-held.MadeAtS < cut.LeftS+cut.ReleaseS {
			row.CommandID = cut.CommandID
		}
	}
	if row.Outcome == Failed {
		rt.Log.Warn("an accepted request failed", "request_id", c.id, "error", err.Message)
	}
	rt.metrics.finished(&row, c.model.Pool, c.request.Stream)
	if rt.Finished != nil {
		rt.Finished(row)
	}
}
