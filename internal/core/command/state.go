package command

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The bounds on a State.
const (
	// MaxCommands is how many the rules know of. The oldest finished ones are retired. The ledger keeps their ids from running again.
	MaxCommands = 2000
	// MaxOpen is how many may be open before no more can be scheduled. One that starts now is always taken.
	MaxOpen = 500
	// MaxLead is how far ahead a command may be scheduled.
	MaxLead = 366 * 24 * time.Hour
)

// State is everything that the controllers agree on. The zero value is empty.
// Its JSON form is a stored format: add fields, but never rename one.
type State struct {
	// Epoch is the first part of every plan's version.
	Epoch uint64 `json:"epoch"`
	// Commands are in the order in which they were recorded.
	Commands []Command `json:"commands"`
	// Running lists the commands that started and whose release may not be
	// over, in the order in which they started.
	Running []string `json:"running"`
	Cordons []Cordon `json:"cordons"`
	// FeedCommands are those that name a feed, in the order in which they were recorded. They are not among Commands.
	FeedCommands []Command `json:"feed_commands,omitempty"`
	// AreaCommands are those that this site has divided, in the same order. Only its own parts of them are among Commands.
	AreaCommands []Command `json:"area_commands,omitempty"`
	// Record and Retired only grow here. The ledger moves their older part to disk, and merges it back
	// when it is read. So no outcome may depend on more of them than the last sample and the last period.
	Record  Record    `json:"record"`
	Retired []Command `json:"retired,omitempty"`
	// Changes counts those that operators have made. Earlier releases' are left out, since their snapshots have no count.
	Changes uint64 `json:"changes,omitempty"`
	// Marks is replaced, never changed.
	Marks plan.Marks `json:"marks,omitempty"`
	// Restored names a node that showed this state to be an old copy. No operator's change is taken until the epoch is raised.
	Restored string `json:"restored,omitempty"`
	// Receipts are in the order in which they were written. Forgotten is the latest ticket whose receipt was dropped.
	Receipts  []Receipt `json:"receipts,omitempty"`
	Forgotten Ticket    `json:"forgotten,omitzero"`
	// Memos is replaced, never changed.
	Memos map[string]Memo `json:"memos,omitempty"`
	// Guess is nil unless a leader has had to guess the site's time.
	Guess    *Guess `json:"guess,omitempty"`
	FramesMS Frames `json:"frames_ms,omitempty"`
	// Membership is nil until a leader has recorded the roster. It is replaced, never changed.
	Membership *membership.Record `json:"membership,omitempty"`
}

// Entry is one change, with at most one of its pointers set. An entry with
// none only lets time pass: see State.Lapsed. Its JSON form is a stored format.
type Entry struct {
	At time.Time `json:"at"`
	By string    `json:"by,omitempty"`
	// Ticket is set on a change that came over the network, and so may come again.
	Ticket Ticket `json:"ticket,omitzero"`
	// Assumed goes with Submit or Release, which is refused unless it still holds.
	Assumed Assumed `json:"assumed,omitzero"`
	// Refusal is set if the leader has found against the change, from what only it knows.
	Refusal *RefusalError `json:"refusal,omitempty"`
	// TriedAt is when its caller first tried to make the change, if that is known.
	TriedAt time.Time `json:"tried_at,omitzero"`
	// ClockScale, Vetted and Warning go with Submit.
	Warning    string  `json:"warning,omitempty"`
	ClockScale float64 `json:"clock_scale,omitempty"`
	Vetted     bool    `json:"vetted,omitempty"`
	// Parts goes with the Submit of a command for an area. Origin and ReplacedBy go with that of a part, and are its Delivery's.
	Parts      []Part `json:"parts,omitempty"`
	Origin     Origin `json:"origin,omitzero"`
	ReplacedBy string `json:"replaced_by,omitempty"`
	// Baseline is frozen for the command that this entry submits or finds due, unless it has another.
	Baseline Baseline `json:"baseline,omitzero"`
	// KeepsPostponed is set on an entry that 0.3.0 or earlier wrote, so that it replays as it first ran:
	// a scheduled command that a later one replaced then ran until that one started.
	KeepsPostponed bool `json:"-"`
	// OldRules is set on an entry that 0.4.0 or earlier wrote. Rules that came later do not apply to it.
	OldRules bool `json:"-"`
	// FinalEnds is set on an entry that 0.5.0 or earlier wrote. It takes back only the misses in Reopened, and notes no late release.
	FinalEnds bool     `json:"-"`
	Reopened  []string `json:"reopened,omitempty"`
	// Correction, Started and Restored may go with any change, and come before it.
	Correction *Correction `json:"correction,omitempty"`
	Started    []Start     `json:"started,omitempty"`
	Restored   string      `json:"restored,omitempty"`

	Submit   *Request  `json:"submit,omitempty"`
	Release  *string   `json:"release,omitempty"`
	Cordon   *Cordon   `json:"cordon,omitempty"`
	Uncordon *Selector `json:"uncordon,omitempty"`
	Observed *Record   `json:"observed,omitempty"`
	// Redivide and Ack are the leader's own, for a command for an area.
	Redivide *Redivision `json:"redivide,omitempty"`
	Ack      *Ack        `json:"ack,omitempty"`
	// RaiseEpoch sets the epoch to at least this, and above what it was.
	RaiseEpoch *uint64 `json:"raise_epoch,omitempty"`
	// Memos has texts by key. An empty one drops its memo.
	Memos map[string]string `json:"memos,omitempty"`
	// MemoKinds goes with Memos. The keys with each of these prefixes are one kind, and all the others are one more.
	MemoKinds []string `json:"memo_kinds,omitempty"`
	// Guess says that At is a guess, and does nothing else.
	Guess *Guess `json:"guess,omitempty"`
	// Membership changes the roster and nothing else. It lets no time pass for commands.
	Membership *membership.Change `json:"membership,omitempty"`
}

// Result is what an entry did.
type Result struct {
	// Command is the one submitted or released.
	Command Command
	// Repeat is set when an earlier entry had already done the same.
	Repeat bool
}

// Apply makes one change. After an error the entry has done nothing but let time pass, and leave a receipt.
func (s *State) Apply(e Entry) (Result, error) {
	if e.Membership != nil {
		s.Membership = s.Membership.Apply(e.At, e.Membership)
		return Result{}, nil
	}
	if e.Guess != nil {
		s.noteGuess(*e.Guess, e.At)
		return Result{}, nil
	}
	s.Restored = cmp.Or(s.Restored, e.Restored)
	if !e.FinalEnds {
		s.reconcile(&e)
		s.reopen(e)
	}
	for _, id := range e.Reopened {
		if c := s.find(id); c != nil && c.Outcome == Missed {
			c.Outcome = Scheduled
		}
	}
	for _, start := range e.Started {
		s.begin(start)
	}
	s.expire(e.At, e.Baseline)
	if e.Ticket != (Ticket{}) {
		return s.changeOnce(e)
	}
	return s.change(e)
}

// FromOperator reports whether the entry is a command, a release, a cordon or an uncordon.
func (e Entry) FromOperator() bool {
	return e.Submit != nil || e.Release != nil || e.Cordon != nil || e.Uncordon != nil
}

func (s *State) change(e Entry) (Result, error) {
	result, err := s.follow(e)
	if err == nil && !result.Repeat && e.FromOperator() && !e.OldRules {
		s.count(e)
	}
	return result, err
}

func (s *State) follow(e Entry) (Result, error) {
	switch {
	case s.Restored != "" && e.FromOperator():
		return Result{}, RestoredError(s.Restored)
	case e.Refusal != nil:
		return Result{}, e.Refusal
	case e.Submit != nil:
		result, err := s.submit(e)
		if err == nil && !result.Repeat {
			s.noteGiven(result.Command.ID, e.At)
		}
		return result, err
	case e.Release != nil:
		return s.release(e)
	case e.Cordon != nil:
		return s.cordon(e)
	case e.Uncordon != nil:
		return s.uncordon(*e.Uncordon)
	case e.Observed != nil && e.OldRules:
		s.Record.Add(*e.Observed)
	case e.Observed != nil:
		s.Record.Merge(s.framed(*e.Observed, e.At))
	case e.Ack != nil:
		s.acknowledge(*e.Ack)
	case e.Redivide != nil:
		s.redivide(*e.Redivide)
	case e.Memos != nil:
		s.remember(e.Memos, e.MemoKinds, e.At)
	case e.RaiseEpoch != nil:
		s.Epoch = max(s.Epoch+1, *e.RaiseEpoch)
		s.Restored = ""
	default:
		if next := s.nextToStart(e.At); next != nil {
			s.start(next, e)
		}
	}
	return Result{}, nil
}

// Find returns the command with the given id, or ErrNotFound.
func (s *State) Find(id string) (Command, error) {
	if c := s.findAny(id); c != nil {
		return *c, nil
	}
	return Command{}, notFound(id)
}

func notFound(id string) error { return fmt.Errorf("%w: no command has the id %q", ErrNotFound, id) }

func (s *State) find(id string) *Command {
	for i := range slices.Backward(s.Commands) {
		if s.Commands[i].ID == id {
			return &s.Commands[i]
		}
	}
	return nil
}

func (s *State) submit(e Entry) (Result, error) {
	request := *e.Submit
	request.StartAt = request.StartAt.UTC()
	if err := request.Validate(); err != nil {
		return Result{}, err
	}
	if known := s.findAny(request.ID); known != nil && e.Origin.Giver == "" {
		return known.Resubmit(request)
	}
	c := Command{Request: request, By: e.By, RecordedAt: e.At, ClockScale: e.ClockScale, Vetted: e.Vetted, Outcome: Scheduled, Start: e.At}
	c.Warning, c.Origin = e.Warning, e.Origin
	if !request.StartAt.IsZero() {
		c.Start = request.StartAt
	}
	c.End = c.Start.Add(c.Real(c.ForS))
	if c.Start.Before(e.At) {
		c.Start = e.At
	}
	switch {
	case c.IsPart():
		return s.submitPart(c, e)
	case len(e.Parts) > 0:
		return s.submitForArea(c, e)
	case c.Feed != "":
		return s.submitScoped(&s.FeedCommands, c, e)
	}
	return s.submitOnSite(c, e)
}

// submitOnSite records a new command for the whole site, whose Start and End are set.
func (s *State) submitOnSite(c Command, e Entry) (Result, error) {
	if askedAt := c.AskedAt(e.TriedAt, e.At); askedAt.Before(e.At) {
		c.WaitedS = e.At.Sub(askedAt).Seconds() * c.ClockScale
	}
	if err := cmp.Or(s.checkAssumed(e), s.checkBaseline(c, e), s.check(c, e)); err != nil {
		return Result{}, err
	}
	if named := s.cancelledBy(c, e); named != nil {
		named.finish(Replaced, e, c.ID)
	}
	s.retireOldest()
	s.Commands = append(s.Commands, c)
	recorded := &s.Commands[len(s.Commands)-1]
	if recorded.due(e.At) {
		s.start(recorded, e)
	}
	return Result{Command: *recorded}, nil
}

// cancelledBy is the scheduled command that a new one names, and so cancels, or nil. One in force runs until the new one starts.
func (s *State) cancelledBy(c Command, e Entry) *Command {
	named := s.find(c.Replaces)
	if named == nil || !named.pending() {
		return nil
	}
	if postpones := named.Start.Before(c.Start) && c.Start.After(e.At); postpones && e.KeepsPostponed {
		return nil
	}
	return named
}

// Resubmit answers a request that has the command's id.
func (c Command) Resubmit(request Request) (Result, error) {
	request.StartAt = request.StartAt.UTC()
	if !reflect.DeepEqual(c.Request, request) {
		return Result{}, conflict("the id %q was already used for a different command", request.ID)
	}
	return Result{Command: c, Repeat: true}, nil
}

// check says why a new command cannot be recorded.
func (s *State) check(c Command, e Entry) error {
	switch {
	case !c.End.After(e.At):
		return invalid("it would end at %s, which has passed", c.End.Format(time.RFC3339))
	case c.Start.Sub(e.At) > MaxLead:
		return invalid("start_at is more than a year ahead")
	case c.Replaces != "" && s.findAny(c.Replaces) == nil:
		return conflict("replaces names %q, but no command has that id", c.Replaces)
	case c.Replaces != "" && s.find(c.Replaces) == nil:
		return conflict("replaces names %q, which is on a feed or an area; release it instead", c.Replaces)
	case c.Replaces != "" && !e.OldRules && !s.Replaceable(c.Replaces, e.At):
		return conflict("replaces names %q, which is already %s; leave it out, or name one that is scheduled or in force",
			c.Replaces, s.find(c.Replaces).Outcome)
	case s.countOpen() >= MaxOpen && c.Start.After(e.At):
		return conflict("%d commands are already scheduled; release some first", MaxOpen)
	}
	var cancelled *Command
	if !e.KeepsPostponed {
		cancelled = s.cancelledBy(c, e)
	}
	other := s.expectedAt(c.Start, e.At, cancelled)
	if other != nil && other.LimitKW != nil && c.due(e.At) && !e.OldRules {
		c.Baseline = s.freeze(&c, e) // A ceiling may have outlived its own.
	}
	switch {
	case other == nil || other.ID == c.Replaces || c.Alongside:
		return nil
	case c.weakens(*other, e.Baseline.KW):
		return conflict("this would weaken the command %q; to do that, name it in replaces", other.ID)
	case c.End.Before(other.End):
		return conflict("this would end before the command %q does, at %s; to do that, name it in replaces",
			other.ID, other.End.Format(time.RFC3339))
	}
	return nil
}

func (s *State) release(e Entry) (Result, error) {
	c := s.releasable(*e.Release, e)
	if c == nil {
		return Result{}, notFound(*e.Release)
	}
	if !c.Open() {
		if !e.FinalEnds {
			s.noteLateRelease(c, e)
		}
		return Result{Command: *c, Repeat: true}, nil
	}
	if err := s.checkAssumed(e); err != nil {
		return Result{}, err
	}
	if !c.pending() {
		c.finish(Released, e, e.By)
	} else {
		c.finish(Cancelled, e, e.By)
	}
	return Result{Command: *c}, nil
}

// pending reports whether the command is open, and its start has yet to be reached.
func (c *Command) pending() bool { return c.Outcome == Scheduled || c.Open() && c.Ahead }

func (c *Command) finish(outcome Outcome, e Entry, by string) {
	c.Outcome, c.End, c.EndedBy, c.Ahead = outcome, e.At, by, false
	if c.Feed == "" && !c.Divided() {
		c.measureEnd(e.At, e.Baseline)
	}
}

func (s *State) countOpen() int {
	count := 0
	for i := range s.Commands {
		if s.Commands[i].Open() {
			count++
		}
	}
	return count
}

func (s *State) retireOldest() {
	if len(s.Commands) < MaxCommands {
		return
	}
	finished := func(c Command) bool { return !c.Open() && !slices.Contains(s.Running, c.ID) }
	if i := slices.IndexFunc(s.Commands, finished); i >= 0 {
		s.Retired = append(s.Retired, s.Commands[i])
		s.Commands = slices.Delete(s.Commands, i, i+1)
	}
}
