//go:build long

// Package audit checks Ebbgate's promises from outside. It knows only the public interface and the docs, and shares no code
// with the product's scorer or load generator. Run records a History under faults, and Check judges it.
package audit

import (
	"encoding/json"
	"math"
	"sync"
	"time"
)

// History is all that one run saw. Times are site seconds from its start.
type History struct {
	Format int
	// StartUnixS and ClockScale relate its times to those in other files.
	StartUnixS, ClockScale float64
	// Roomy says that the site had room for every request. Cap is the max_concurrent of the key that Capped requests use.
	Roomy bool
	Cap   int

	Requests []*Request
	Calls    []Call
	Faults   []Fault
	// Starts is what the simulated engines logged. It is empty if the audit was not given their logs.
	Starts []Start
	Power  []Power
	// Stalls are the times when the audit itself was not scheduled.
	Stalls []Span
	// Waits are the times when a node was ready to run and had no core.
	Waits []Wait
}

// fromUnixS converts a real Unix time.
func (h *History) fromUnixS(unixS float64) float64 { return (unixS - h.StartUnixS) * h.ClockScale }

// Span is a stretch of time.
type Span struct{ FromS, ToS float64 }

func (s Span) overlapS(other Span) float64 {
	return math.Min(s.ToS, other.ToS) - math.Max(s.FromS, other.FromS)
}

func (s Span) overlaps(other Span) bool { return s.overlapS(other) >= 0 }

// Wait is how long a node's unluckiest thread waited for a core within a span.
type Wait struct {
	Span
	Role    Role
	Index   int
	WaitedS float64
}

// Client is a way of sending a request.
type Client string

// The clients.
const (
	// Literal follows the Idempotency-Key contract over plain HTTP.
	Literal Client = "literal"
	// Hopper is Literal, but also hangs up at chosen events and asks another router for the rest.
	Hopper Client = "hopper"
	// Twins is two Literal clients that send one key to two routers, mostly at once.
	Twins Client = "twins"
	// Keyless has no key, and tries once.
	Keyless Client = "keyless"
	// Official goes through the resume package, and for chat through openai-go too.
	Official Client = "official"
)

// Request is what was asked, and what came back.
type Request struct {
	ID           int
	API          API
	Client       Client
	Tenant       int // which API key sends it: 0 for the site's own, or one of its TenantKeys
	Class        string
	Stream       bool
	Sampled      bool // each fresh run picks its own tag, so a splice of two runs shows
	Capped       bool // it uses the API key that has a cap
	PromptTokens int
	// ReasoningTokens come before the OutputTokens, of which the last CallTokens are a tool call that the engine withholds.
	ReasoningTokens, OutputTokens, CallTokens int
	// these count toward Ebbgate's estimate of the prompt, and not toward a simulated engine's
	Images   int
	Tag      string // the tag of an answer that is not sampled
	HopAfter []int  // a Hopper hangs up after these numbers of events
	// AwayS is how long a Hopper stays away, or how much later the second of Twins sends.
	AwayS   float64
	Answers []*Answer
}

func (q *Request) tokens() int { return q.ReasoningTokens + q.OutputTokens }

// Outcome is how an answer ended for its client.
type Outcome string

// The outcomes.
const (
	Completed Outcome = "completed"
	Refused   Outcome = "refused"
	// Failed is an error that the client could see.
	Failed Outcome = "failed"
	// Lost is silence, or a clean end with no end marker.
	Lost Outcome = "lost"
)

// Answer is what one client got, over all its tries.
type Answer struct {
	Span
	Outcome Outcome
	Error   string `json:",omitempty"`
	// Reasoning is what came since the last of its Restarts.
	Reasoning, Text, Arguments string `json:",omitempty"`
	Restarts, Vectors          int    `json:",omitempty"`
	ReasonedAfterText          bool   `json:",omitempty"`
	// StartedOver says that the client threw a broken stream away, and asked for all of it again.
	StartedOver bool    `json:",omitempty"`
	Chunks      []Chunk `json:",omitempty"`
	// AfterReasoning lists the chunks that began reasoning again after it had been whole.
	AfterReasoning []int `json:",omitempty"`
	Tries          []Try
	// IDs and Models hold each distinct value that the chunks carried.
	IDs, Models     []string
	Roles, Finishes int
	Usages          []Usage
}

// Chunk is the arrival of reasoning or text: First is the number of its first token.
type Chunk struct {
	AtS   float64
	First int
}

// Usage is a response's own count of tokens.
type Usage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
}

// Try is one HTTP request to one router. Status is 0 if no reply came.
type Try struct {
	AtS        float64
	Router     int
	Status     int
	RetryAfter bool   `json:",omitempty"`
	Busy       bool   `json:",omitempty"` // the reply had Ebbgate-Busy
	Resumed    bool   `json:",omitempty"` // it carried Last-Event-ID
	Repeat     bool   `json:",omitempty"` // it carried Ebbgate-Repeat
	Unsent     bool   `json:",omitempty"` // no connection was made
	Error      string `json:",omitempty"`
}

// Op is an operator's request.
type Op string

// The operator's requests.
const (
	Curtail Op = "curtail"
	Release Op = "release"
	List    Op = "list"
	Look    Op = "status"
	Record  Op = "record"
)

// Call is one HTTP request to one controller. Code is 0 if no reply came.
type Call struct {
	Span
	Op         Op
	Controller int
	Order      Order `json:",omitzero"`
	Code       int
	// Refused says that the controller promised that this call recorded nothing, or that it was never sent.
	Refused  bool      `json:",omitempty"`
	Error    string    `json:",omitempty"`
	Commands []Command `json:",omitempty"`
	Status   Status    `json:",omitzero"`
	Evidence Evidence  `json:",omitzero"`
}

// Evidence is a command's settlement record.
type Evidence struct {
	Samples []Sample          `json:"samples"`
	Periods []json.RawMessage `json:"periods"`
}

// Sample is one reading of the meter.
type Sample struct {
	UnixMS int64   `json:"t"`
	KW     float64 `json:"kw"`
}

func (c Call) succeeded() bool { return c.Code/100 == 2 }

// Order is a command as the operator gives it.
type Order struct {
	ID       string  `json:"id"`
	CutKW    float64 `json:"cut_kw,omitempty"`
	ForS     float64 `json:"for_s,omitempty"`
	Replaces string  `json:"replaces,omitempty"`
}

// Command is an Order as a controller reports it.
type Command struct {
	Order
	RecordedAt string `json:"recorded_at"`
	Outcome    string `json:"outcome"`
	Baseline   struct {
		KW float64 `json:"kw"`
	} `json:"baseline"`
}

// Status is the part of GET /v1/status that makes promises.
type Status struct {
	State         string  `json:"state"`
	CommandID     string  `json:"command_id"`
	BaselineKW    float64 `json:"baseline_kw"`
	DeliveredKW   float64 `json:"delivered_kw"`
	DeliverableKW float64 `json:"deliverable_kw"`
	AvailableKW   float64 `json:"available_kw"`
	Leader        string  `json:"leader"`
}

// Role is a kind of node.
type Role string

// The roles.
const (
	Router     Role = "router"
	Gate       Role = "gate"
	Sim        Role = "sim"
	Controller Role = "controller"
)

// The things that can be done to a node.
const (
	kill     = "kill"
	pause    = "pause"
	restart  = "restart"  // SIGTERM, as in an upgrade
	wipe     = "wipe"     // kill, and come back with an empty disk
	rollBack = "rollback" // kill, and come back with the disk of its last death
	starve   = "starve"   // it runs for a twentieth of the time
	outage   = "outage"   // kill, together with every other engine

	// Only someone outside can do these.
	isolate  = "isolate"  // its network is cut
	blackout = "blackout" // it loses power: it dies without closing its sockets, and forgets what it had not synced
)

// Fault lasts from its injection until its node is ready again.
type Fault struct {
	Span
	Kind  string
	Role  Role
	Index int
}

// silent reports whether the node's peers and clients can only tell by waiting.
func (f Fault) silent() bool { return f.Kind == pause || f.Kind == isolate || f.Kind == blackout }

// breaks reports whether the node's answers cannot simply carry on.
func (f Fault) breaks() bool { return f.Kind != restart && f.Kind != starve }

// Start is an engine's start of work on a request.
type Start struct {
	AtS     float64
	Request int
	Machine int
	Pool    string
}

// Power is one reading of true power.
type Power struct{ AtS, KW float64 }

// recorder gathers a History from many goroutines, and keeps the run's time.
type recorder struct {
	origin     time.Time
	clockScale float64

	mu      sync.Mutex
	history History
}

func (r *recorder) nowS() float64 { return time.Since(r.origin).Seconds() * r.clockScale }

// wall is how long siteS take on the wall clock.
func (r *recorder) wall(siteS float64) time.Duration {
	return time.Duration(siteS / r.clockScale * float64(time.Second))
}

func (r *recorder) sleep(siteS float64) { time.Sleep(r.wall(siteS)) }

func (r *recorder) add(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}
