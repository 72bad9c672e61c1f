// Package requestlog is a router's record of requests: a CSV row each, with
// nothing of a prompt or an answer but its length. A log replays as a drill's trace.
package requestlog

import (
	"strconv"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

// Format is the version of a row. It stands in the first column, whose heading tells a log from a trace.
const (
	Format       = "1"
	FormatColumn = "request_log"
)

// ObservedKey stands for the unknown sender in a row that a gate made from an engine's counters. No API key can have this name.
const ObservedKey = "(observed)"

// Outcome is how a request ended at one router.
type Outcome string

// The outcomes.
const (
	Completed Outcome = "completed"
	Refused   Outcome = "refused"   // no work was started
	Rejected  Outcome = "rejected"  // the request itself is at fault
	Cancelled Outcome = "cancelled" // the client left
	Failed    Outcome = "failed"    // accepted, and ended in an error
)

// Outcomes lists every Outcome.
var Outcomes = []Outcome{Completed, Refused, Rejected, Cancelled, Failed}

// Row is the record of one request.
type Row struct {
	// Time and AtS are its arrival, on the wall clock and in site seconds.
	Time      time.Time
	AtS       float64
	RequestID string
	KeyName   string
	Class     string
	// Session is a hash that is the same for every turn of a chat, and Idempotency
	// one that is the same for every repeat of a request. 0 is none.
	Session, Idempotency                  uint64
	PromptTokens, OutputTokens, MaxTokens int
	// Model and Revision are those that served it, if any did.
	Model, Revision string
	// CommandID is the command in force when it arrived, if any.
	CommandID string
	// FirstTokenS is 0 if the client got nothing.
	FirstTokenS, DurationS float64
	Outcome                Outcome
	// Reason is the cause of a refusal or a failure.
	Reason     string
	Recoveries int
	// Effort names its reasoning setting, if it has one.
	Effort string
	// Tools is whether it offered any. ToolCallTokens of a stream then came after its last text.
	Tools          bool
	ToolCallTokens int
	// PromptBytes is the size of its text. EnginePromptTokens is 0 if no engine counted it.
	PromptBytes, EnginePromptTokens int
	// SystemPrompt is a hash, or 0.
	SystemPrompt uint64
	// Choices is how many sequences share OutputTokens, each under MaxTokens. They continue so many Prompts, which share the prompt's counts.
	Choices, Prompts int
	// NeverDowngrade is set if its API key kept it in its class's first pool.
	NeverDowngrade bool
	// MayRunIn is its API key's setting, if it has one. RanAt names the other site that had its last run, if one did.
	MayRunIn, RanAt string
	// MayWaitS is its API key's or its class's setting, and QueuedS how long it did wait at this router.
	MayWaitS, QueuedS float64
	// Late is set if a token missed its target. Instance had its last run, and Moves lists the runs that it left.
	Late     bool
	Instance string
	Moves    []Move
	// EarlierS passed before its arrival, and counts toward its targets. The others are parts of DurationS.
	EarlierS, KeysS, SearchS, MovingS, ClientWaitS, LongestGapS float64
	// The first two are the most that its last run's gate has reported. EnergyJ sums all its runs' energy above idle.
	EngineSlowdown float32
	EngineRequests int
	EnergyJ        float32
	// TraceID is set if it was traced.
	TraceID string
}

// Move is a run that a request left, AfterS from its arrival.
type Move struct {
	AfterS          float64
	Cause, Instance string
	// EngineSlowdown is 0 if its gate never said.
	EngineSlowdown float32
}

// MovesText gives each move as in "2.104 engine_slow gate-3/large/0 x2.49", with semicolons between.
func (r *Row) MovesText() string {
	var moves []string
	for _, move := range r.Moves {
		text := seconds(move.AfterS) + " " + move.Cause + " " + move.Instance
		if move.EngineSlowdown > 0 {
			text += " x" + hundredths(move.EngineSlowdown)
		}
		moves = append(moves, text)
	}
	return strings.Join(moves, "; ")
}

// Header names the columns. New ones go at the end, so that rows can follow an earlier release's in one file.
var Header = []string{
	FormatColumn, "time", "at_s", "request_id", "key", "class", "session", "idempotency",
	"prompt_tokens", "output_tokens", "max_tokens", "model", "revision", "command",
	"first_token_s", "duration_s", "outcome", "reason", "recoveries",
	"effort", "tools", "tool_call_tokens", "prompt_bytes", "engine_prompt_tokens", "system_prompt",
	"choices", "prompts", "never_downgrade", "may_run_in", "ran_at", "may_wait_s", "queued_s",
	"late", "instance", "moves", "earlier_s", "keys_s", "search_s", "moving_s", "client_wait_s", "longest_gap_s",
	"engine_slowdown", "engine_requests", "energy_j", "trace_id",
}

func (r *Row) cells() []string {
	return []string{
		Format, r.Time.UTC().Format("2006-01-02T15:04:05.000Z"), seconds(r.AtS),
		textfile.Cell(r.RequestID), textfile.Cell(r.KeyName), r.Class,
		unlessZero(r.Session, hash), unlessZero(r.Idempotency, hash),
		strconv.Itoa(r.PromptTokens), strconv.Itoa(r.OutputTokens), unlessZero(r.MaxTokens, strconv.Itoa),
		textfile.Cell(r.Model), textfile.Cell(r.Revision), textfile.Cell(r.CommandID),
		unlessZero(r.FirstTokenS, seconds), seconds(r.DurationS), string(r.Outcome), r.Reason, strconv.Itoa(r.Recoveries),
		r.Effort, flag(r.Tools), unlessZero(r.ToolCallTokens, strconv.Itoa), strconv.Itoa(r.PromptBytes),
		unlessZero(r.EnginePromptTokens, strconv.Itoa), unlessZero(r.SystemPrompt, hash),
		strconv.Itoa(max(r.Choices, 1)), strconv.Itoa(max(r.Prompts, 1)), flag(r.NeverDowngrade), r.MayRunIn, r.RanAt,
		unlessZero(r.MayWaitS, seconds), unlessZero(r.QueuedS, seconds),
		flag(r.Late), textfile.Cell(r.Instance), r.MovesText(), noticeable(r.EarlierS), noticeable(r.KeysS), noticeable(r.SearchS),
		noticeable(r.MovingS), noticeable(r.ClientWaitS), noticeable(r.LongestGapS),
		unlessZero(r.EngineSlowdown, hundredths), unlessZero(r.EngineRequests, strconv.Itoa), unlessZero(r.EnergyJ, hundredths), r.TraceID,
	}
}

func seconds(s float64) string { return strconv.FormatFloat(s, 'f', 3, 64) }

func hundredths(value float32) string { return strconv.FormatFloat(float64(value), 'f', 2, 32) }

// noticeable leaves out a time that would be written as 0.
func noticeable(s float64) string {
	if s < 0.0005 {
		return ""
	}
	return seconds(s)
}

func flag(set bool) string {
	if set {
		return "1"
	}
	return "0"
}

// hash starts with a letter, so that a spreadsheet does not round it as a number.
func hash(value uint64) string { return "h" + strconv.FormatUint(value, 16) }

func unlessZero[T comparable](value T, format func(T) string) string {
	var zero T
	if value == zero {
		return ""
	}
	return format(value)
}
