package wire

import "strings"

// Reason says why a router refused a request, or could not finish it. Clients get it beside the error's code, and act on it.
// A value never changes its meaning. A later release may add values, so an unknown one must be treated like none.
type Reason string

// These concern one router.
const (
	RouterStopping   Reason = "router_stopping"
	RouterStopped    Reason = "router_stopped"
	RouterCutOff     Reason = "router_cut_off"
	RouterHasNoGates Reason = "router_has_no_gates"
	RouterShortOfCPU Reason = "router_short_of_cpu"
	RouterFull       Reason = "router_full"
	NetworkSlow      Reason = "network_slow"
	BacklogFull      Reason = "backlog_full"
	GateUnreachable  Reason = "gate_unreachable"
	LinkKeepsFailing Reason = "link_keeps_failing"
)

// These hold for the whole site.
const (
	NoRoom           Reason = "no_room"
	NoInstance       Reason = "no_instance"
	NoReplacement    Reason = "no_replacement"
	ReplacementsFull Reason = "replacements_full"
	KeyAtCap         Reason = "key_at_cap"
	WaitExpired      Reason = "wait_expired"
	ModelRemoved     Reason = "model_removed"
	ContextTooShort  Reason = "context_too_short"
	BreaksInstances  Reason = "breaks_instances"
)

// These concern the answer of an idempotency key.
const (
	AnswerTakenOver     Reason = "answer_taken_over"
	AnswerDiverged      Reason = "answer_diverged"
	AnswerLost          Reason = "answer_lost"
	AnswerMayHaveLapsed Reason = "answer_may_have_lapsed"
)

// These say that the table of idempotency keys has not served a request.
const (
	// TableSilent is for a table that gave no reply.
	TableSilent Reason = "table_silent"
	// TableUnavailable is for any other trouble: the table is full, closed or late, or the request has missed too much of its time.
	TableUnavailable Reason = "table_unavailable"
)

// A router of 0.7.0 gives no Reason, and a client of 0.7.0 reads none. Both go by how the error's message begins.
// While either may meet a later release, the messages for these six reasons must begin with these words, and no other message may.
const (
	StoppingMessage      = "this router is stopping: use another"
	StoppedMessage       = "the router stopped before the answer ended"
	CutOffMessage        = "most gates do not answer this router"
	ShortOfCPUMessage    = "this router is short of CPU: use another"
	NoReplacementMessage = "the instance serving the request failed, and no other could take it over"
	TableMessage         = "the table of idempotency keys"
	SilentTableMessage   = TableMessage + " does not answer"
)

// ReasonOfOldMessage returns the Reason that a router of 0.7.0 meant, if it is one that clients act on. It is only for errors that have no Reason.
func ReasonOfOldMessage(message string) Reason {
	for _, old := range []struct {
		start  string
		reason Reason
	}{
		{StoppingMessage, RouterStopping}, {StoppedMessage, RouterStopped}, {CutOffMessage, RouterCutOff},
		{NoReplacementMessage, NoReplacement}, {SilentTableMessage, TableSilent}, {TableMessage, TableUnavailable},
	} {
		if strings.HasPrefix(message, old.start) {
			return old.reason
		}
	}
	return ""
}
