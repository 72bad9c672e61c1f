package command

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
)

// A caller sends copies of a change to several controllers, and any copy may arrive at any later time.
// So it first takes a ticket from the leader, and all copies carry that. The first to be applied leaves a receipt,
// which the others get in place of a second effect. Tickets are in order, so no rule here depends on a clock.

// MaxReceipts is how many outcomes are kept. A ticket that is older than those is refused.
const MaxReceipts = 1000

var (
	// ErrOvertaken means that this ticket has changed nothing and never will. A caller who still wants the change takes a new one.
	ErrOvertaken = errors.New("overtaken")
	// ErrStale means that this copy changed nothing, and that it is not known whether another did.
	ErrStale = errors.New("stale ticket")
)

// refusals are the errors that a receipt can hold, by their own text.
var refusals = []error{ErrInvalid, ErrConflict, ErrNotFound, ErrOvertaken, ErrRestored}

// Ticket names one call for a change. Its text form is a stored format.
type Ticket struct {
	// Epoch and Term are those of the leader that gave it. Serial rises with each that it gives.
	Epoch, Term, Serial uint64
}

// After reports whether t was given later than other.
func (t Ticket) After(other Ticket) bool {
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Term, other.Term), cmp.Compare(t.Serial, other.Serial)) > 0
}

func (t Ticket) String() string { return fmt.Sprintf("%d.%d.%d", t.Epoch, t.Term, t.Serial) }

// MarshalText gives the String.
func (t Ticket) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText returns an ErrInvalid for anything but a ticket's String.
func (t *Ticket) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d.%d.%d", &t.Epoch, &t.Term, &t.Serial)
	if err != nil || t.String() != string(text) || t.Serial == 0 {
		return invalid("%.40q is not a ticket", text)
	}
	return nil
}

// RefusalError is a refusal, as it is stored.
type RefusalError struct {
	// Kind is the text of the error that it wraps.
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// RefusalOf returns nil for an error that is not one of this package's refusals.
func RefusalOf(err error) *RefusalError {
	for _, kind := range refusals {
		if errors.Is(err, kind) {
			return &RefusalError{Kind: kind.Error(), Message: err.Error()}
		}
	}
	return nil
}

func (r *RefusalError) Error() string { return r.Message }

// Is matches the error that the refusal was made from.
func (r *RefusalError) Is(kind error) bool { return r.Kind == kind.Error() }

// Receipt is the outcome of a ticket's first copy.
type Receipt struct {
	Ticket Ticket `json:"ticket"`
	// Subject is the command or the cordon that the change was about, and Digest stands for all that it asked.
	Subject string        `json:"subject"`
	Digest  uint64        `json:"digest"`
	Repeat  bool          `json:"repeat,omitempty"`
	Refusal *RefusalError `json:"refusal,omitempty"`
	// Reached is the id of the command that a release reached, if it named that command in another way.
	Reached string `json:"reached,omitempty"`
}

// CommandID is that of the command that the entry submits or releases, or is empty.
func (e Entry) CommandID() string {
	switch {
	case e.Submit != nil:
		return e.Submit.ID
	case e.Release != nil:
		return *e.Release
	}
	return ""
}

func (e Entry) receipt() Receipt {
	subject, asked := "command "+e.CommandID(), []any{e.Submit, e.Release, e.Cordon, e.Uncordon}
	switch {
	case e.Cordon != nil:
		subject = "cordon " + string(e.Cordon.Selector)
	case e.Uncordon != nil:
		subject = "cordon " + string(*e.Uncordon)
	case e.Schedule != nil:
		subject, asked = "schedule "+e.Schedule.ID, []any{e.Schedule}
	case e.Unschedule != nil:
		subject, asked = "schedule "+*e.Unschedule, []any{e.Unschedule}
	}
	digest := fnv.New64a()
	_ = json.NewEncoder(digest).Encode(asked) // A valid request always can be.
	// Anything may be named in a change that is then refused, so the length is bounded here.
	return Receipt{Ticket: e.Ticket, Subject: fmt.Sprintf("%.300s", subject), Digest: digest.Sum64()}
}

// Recall answers a copy of a change whose receipt is kept, and reports whether it is.
func (s *State) Recall(e Entry) (result Result, kept bool, err error) {
	i := slices.IndexFunc(s.Receipts, func(r Receipt) bool { return r.Ticket == e.Ticket })
	if i < 0 {
		return Result{}, false, nil
	}
	if s.Receipts[i].Digest != e.receipt().Digest {
		return Result{}, true, invalid("the ticket %s was already used for a different change", e.Ticket)
	}
	result, err = s.outcomeOf(s.Receipts[i], cmp.Or(s.Receipts[i].Reached, e.CommandID()))
	return result, true, err
}

// changeOnce makes a change that has a ticket, unless a copy of it came first.
func (s *State) changeOnce(e Entry) (Result, error) {
	result, kept, err := s.Recall(e)
	if kept {
		return result, err
	}
	receipt := e.receipt()
	if e.Ticket.Epoch != s.Epoch || !e.Ticket.After(s.Forgotten) {
		return Result{}, StaleTicket(e.Ticket)
	}
	if slices.ContainsFunc(s.Receipts, receipt.overtakenBy) {
		err = fmt.Errorf("%w: a later call about the %s was answered first; send this one again with a new ticket", ErrOvertaken, receipt.Subject)
	} else {
		result, err = s.change(e)
	}
	receipt.Repeat, receipt.Refusal = result.Repeat, RefusalOf(err)
	if result.Command.ID != e.CommandID() && e.since(7) {
		receipt.Reached = result.Command.ID
	}
	s.keep(receipt)
	return result, err
}

// overtakenBy reports whether other is a later change to the same subject, which r could undo. r's caller may have given
// up long ago.
func (r Receipt) overtakenBy(other Receipt) bool {
	repeats := other.Digest == r.Digest && other.Refusal == nil
	return other.Subject == r.Subject && other.Ticket.After(r.Ticket) && !repeats
}

// outcomeOf gives the first outcome, with the command as it is now.
func (s *State) outcomeOf(first Receipt, commandID string) (Result, error) {
	if first.Refusal != nil {
		return Result{}, first.Refusal
	}
	result := Result{Repeat: first.Repeat}
	if commandID != "" {
		c := s.findAny(commandID)
		if c == nil {
			return Result{}, StaleTicket(first.Ticket)
		}
		result.Command = *c
	}
	return result, nil
}

func (s *State) keep(receipt Receipt) {
	s.Receipts = append(s.Receipts, receipt)
	if len(s.Receipts) <= MaxReceipts {
		return
	}
	if oldest := s.Receipts[0].Ticket; oldest.After(s.Forgotten) {
		s.Forgotten = oldest
	}
	s.Receipts = s.Receipts[1:]
}

// StaleTicket is the ErrStale for a ticket.
func StaleTicket(ticket Ticket) error {
	return fmt.Errorf("%w: it is not known what became of %s; read the present state before you send the change with a new ticket",
		ErrStale, ticket)
}
