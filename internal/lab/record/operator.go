package record

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Op is one of the operator's calls to the control API.
type Op string

// The calls.
const (
	Curtail Op = "curtail" // POST /v1/curtailments
	Release Op = "release" // DELETE /v1/curtailments/{id}
	Read    Op = "read"    // GET /v1/curtailments/{id}
)

// Call is one try at an Op. A command that is repeated until acknowledged has several.
type Call struct {
	Op        Op      `json:"op"`
	CommandID string  `json:"command_id"`
	SentS     float64 `json:"sent_s"`
	DoneS     float64 `json:"done_s"`
	// Code is the HTTP status, or 0 when no answer came. After 0 or a 5xx the outcome is unknown.
	Code int `json:"code"`

	// The command as a Curtail sent it, or as a Read returned it.
	CutKW    float64 `json:"cut_kw,omitempty"`
	LimitKW  float64 `json:"limit_kw,omitempty"`
	ForS     float64 `json:"for_s,omitempty"`
	Replaces string  `json:"replaces,omitempty"`
	// Feed is what it applies to, or empty for the whole site.
	Feed string `json:"feed,omitempty"`
	// StartS is when it is scheduled to start, or 0 for at once.
	StartS float64 `json:"start_s,omitempty"`
	// DueS is when a deeper step of a fleet's call is due, or 0 to leave that to the scorer's rule.
	DueS float64 `json:"due_s,omitempty"`
	// ReleaseS is the ramp asked for, or 0 for the default.
	ReleaseS float64 `json:"release_s,omitempty"`
	// Revises is set on a site's new part of an area's command, which takes over from its last one. It is no new step of the call.
	Revises bool `json:"revises,omitempty"`
}

// Revised is the command as a new part that a site was sent at a time. It keeps its end.
func (c Call) Revised(sentS float64) Call {
	c.ForS -= sentS - max(c.SentS, c.StartS)
	c.SentS, c.StartS, c.Revises = sentS, 0, true
	return c
}

// Acknowledged reports whether the call succeeded.
func (c Call) Acknowledged() bool { return c.Code >= 200 && c.Code < 300 }

// Follows reports whether a command sent at nowS is due after one that has yet to start. It must not name that one, which would cancel it.
func (c Call) Follows(earlier Call, nowS float64) bool {
	return nowS < earlier.StartS && earlier.StartS < c.StartS
}

// StatusPeriodS is the time between Status records.
const StatusPeriodS = 0.25

// Status is one answer to GET /v1/status. None is recorded while no controller answers.
type Status struct {
	AtS           float64  `json:"at_s"`
	State         string   `json:"state"`
	CommandID     string   `json:"command_id,omitempty"`
	Leader        string   `json:"leader,omitempty"`
	PowerKW       float64  `json:"power_kw"`
	BaselineKW    float64  `json:"baseline_kw"`
	TargetKW      float64  `json:"target_kw"`
	DeliveredKW   float64  `json:"delivered_kw"`
	DeliverableKW float64  `json:"deliverable_kw"`
	ShortfallKW   float64  `json:"shortfall_kw"`
	AvailableKW   float64  `json:"available_kw"`
	CommitmentKW  float64  `json:"commitment_kw,omitempty"`
	ReadinessKW   float64  `json:"readiness_kw,omitempty"`
	Reason        string   `json:"reason,omitempty"`
	Meter         string   `json:"meter,omitempty"`
	UncertaintyKW float64  `json:"uncertainty_kw,omitempty"`
	Warnings      []string `json:"warnings,omitempty"`
	Limits        []Limit  `json:"limits,omitempty"`
	Ramp          Ramp     `json:"ramp,omitzero"`
	Peers         []Peer   `json:"peers,omitempty"`
	// Timeline is that of the command in force, whenever the operator has read a new one.
	Timeline *Timeline `json:"timeline,omitempty"`
}

// Ramp is what status says of the limit on how fast the site's power may rise.
type Ramp struct {
	AllowedKW   float64 `json:"allowed_kw"`
	ShortfallKW float64 `json:"shortfall_kw"`
}

// Peer is what status says that the site has granted another, by pool.
type Peer struct {
	Site    string               `json:"site"`
	Granted map[fleet.Pool]Grant `json:"granted,omitempty"`
}

// Grant is what a peer may send each second.
type Grant struct {
	RequestsPerS     float64 `json:"requests_per_s"`
	PromptTokensPerS float64 `json:"prompt_tokens_per_s"`
	AnswerTokensPerS float64 `json:"answer_tokens_per_s"`
	// The rest may come at once besides, in moved answers.
	ReserveRequests     float64 `json:"reserve_requests"`
	ReservePromptTokens float64 `json:"reserve_prompt_tokens"`
	ReserveAnswerTokens float64 `json:"reserve_answer_tokens"`
}

// Limit is what status says of the ceiling on a feed or, with no Feed, on the site.
type Limit struct {
	Feed        string  `json:"feed,omitempty"`
	LimitKW     float64 `json:"limit_kw"`
	PowerKW     float64 `json:"power_kw"`
	ShortfallKW float64 `json:"shortfall_kw"`
}
