package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Outcome says what a failed request did.
type Outcome string

// The outcomes.
const (
	// Refused: nothing was recorded, and nothing will be.
	Refused Outcome = "refused"
	// Unknown: it may be recorded, now or later. Repeat it with the same id to find out.
	Unknown Outcome = "unknown"
)

const (
	codeNoLeader = "no_leader"
	codeRestored = "needs_recovery"
)

// Error is the body of every failed request.
type Error struct {
	Status  int     `json:"-"`
	Detail  Detail  `json:"error"`
	Outcome Outcome `json:"outcome"`
}

// Detail has the shape of the chat API's errors.
type Detail struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (p *Error) Error() string { return p.Detail.Message }

// Doubt adjusts the error of a call that may repeat an earlier one. Unless the leader judged the change itself, the
// earlier call may be in force, so the outcome becomes Unknown.
func Doubt(err error) error {
	if err == nil {
		return nil
	}
	problem, failed := errors.AsType[*Error](err)
	if !failed {
		problem = refusal(0, "not_sent", err.Error())
	}
	if problem.Outcome == Refused && !slices.Contains(verdicts, problem.Detail.Code) {
		problem.Outcome = Unknown
		problem.Detail.Message = "this call changed nothing, but if it repeats an earlier one, that may be in force: " + problem.Detail.Message
	}
	return problem
}

// verdicts are the codes that judge a change itself, and not its caller or the way to the leader.
var verdicts = []string{"invalid_request", "too_large", "conflict", "not_found"}

func refusal(status int, code, message string) *Error {
	return &Error{Status: status, Detail: Detail{code, message}, Outcome: Refused}
}

func unknownOutcome(cause string) *Error {
	message := "the outcome is unknown, so send the same request again: " + cause
	return &Error{Status: http.StatusServiceUnavailable, Detail: Detail{"outcome_unknown", message}, Outcome: Unknown}
}

func problemOf(err error) *Error {
	if problem, ok := errors.AsType[*Error](err); ok {
		return problem
	}
	switch {
	case errors.Is(err, command.ErrInvalid):
		return refusal(http.StatusBadRequest, "invalid_request", err.Error())
	case errors.Is(err, command.ErrConflict):
		return refusal(http.StatusConflict, "conflict", err.Error())
	case errors.Is(err, command.ErrRestored):
		return refusal(http.StatusConflict, codeRestored, err.Error())
	case errors.Is(err, command.ErrNotFound):
		return refusal(http.StatusNotFound, "not_found", err.Error())
	case errors.Is(err, command.ErrOvertaken):
		return refusal(http.StatusConflict, codeOvertaken, err.Error())
	case errors.Is(err, command.ErrStale):
		return &Error{Status: http.StatusConflict, Detail: Detail{"stale_ticket", err.Error()}, Outcome: Unknown}
	case errors.Is(err, ledger.ErrNotLeader):
		return refusal(http.StatusServiceUnavailable, codeNoLeader, err.Error())
	default:
		return unknownOutcome(err.Error())
	}
}

func (p *Error) write(w http.ResponseWriter) {
	if p.Status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, p.Status, p)
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n'))
}
