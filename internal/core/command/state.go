package command

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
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

// State is everything that the controllers agree on. The zero value is empty. Its JSON form is a stored format: add
// fields, but never rename one.
//
// Invariants: every id in Running names a started command in Commands. Epoch never falls. An old entry replays to the
// result that it first had, so a changed rule needs a new entry format.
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
	// Changes counts operators' changes. It leaves out those from before 0.5.0, whose snapshots have no count.
	Changes uint64 `json:"changes,omitempty"`
	// Marks is replaced, never changed.
	Marks plan.Marks `json:"marks,omitempty"`
	// Restored names a node that showed this state to be an old copy. No operator's change is taken until the epoch is raised.
	Restored string `json:"restored,omitempty"`
	// Recoveries has, for each restore or recovery, the time from the end of the copy that it began from. The record of those times may be lost.
	Recoveries []Span `json:"recoveries,omitempty"`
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
	// Rests is nil until a machine has rested. It is replaced, never changed.
	Rests *rest.Record `json:"rests,omitempty"`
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
	// Site goes with an operator's Release at a site of a fleet, and is that site's name. The id may then be another site's.
	Site string `json:"site,omitempty"`
	// Refusal is set if the leader has refused the change for a reason that only it knows, such as an unknown machine.
	Refusal *RefusalError `json:"refusal,omitempty"`
	// TriedAt is when its caller first tried to make the change, if that is known.
	TriedAt time.Time `json:"tried_at,omitzero"`
	// ClockScale, Vetted and Warning go with Submit.
	Warning    string  `json:"warning,omitempty"`
	ClockScale float64 `json:"clock_scale,omitempty"`
	Vetted     bool    `json:"vetted,omitempty"`
	// Warnings goes with Schedule, and is by command id.
	Warnings map[string]string `json:"warnings,omitempty"`
	// Parts goes with the Submit of a command for an area. Origin and ReplacedBy go with that of a part, and are its Delivery's.
	Parts      []Part `json:"parts,omitempty"`
	Origin     Origin `json:"origin,omitzero"`
	ReplacedBy string `json:"replaced_by,omitempty"`
	// CallEnd goes with the withdrawal of a part, or with a Release that another site has passed on.
	CallEnd Ending `json:"call_end,omitzero"`
	// Baseline is frozen for the command that this entry submits or finds due, unless it has another.
	Baseline Baseline `json:"baseline,omitzero"`
	// Format is the version in which the entry was stored, and so chooses its rules. 0 stands for EntryFormat.
	Format uint64 `json:"-"`
	// Reopened names the Missed commands that an entry before format 6 schedules again.
	Reopened []string `json:"reopened,omitempty"`
	// Correction, Started and Restored may go with any change, and come before it.
	Correction *Correction `json:"correction,omitempty"`
	Started    []Start     `json:"started,omitempty"`
	Restored   string      `json:"restored,omitempty"`

	Submit   *Request  `json:"submit,omitempty"`
	Release  *string   `json:"release,omitempty"`
	Cordon   *Cordon   `json:"cordon,omitempty"`
	Uncordon *Selector `json:"uncordon,omitempty"`
	Observed *Record   `json:"observed,omitempty"`
	// Schedule records many ceilings at once, and Unschedule releases those of the schedule that it names.
	Schedule   *Schedule `json:"schedule,omitempty"`
	Unschedule *string   `json:"unschedule,omitempty"`
	// Redivide and Ack are the leader's own, for a command for an area.
	Redivide *Redivision `json:"redivide,omitempty"`
	Ack      *Ack        `json:"ack,omitempty"`
	// RaiseEpoch sets the epoch to at least this, and above what it was.
	RaiseEpoch *uint64 `json:"raise_epoch,omitempty"`
	// Recovers goes with RaiseEpoch, if the state may be an old copy.
	Recovers bool `json:"recovers,omitempty"`
	// Memos has texts by key. An empty one drops its memo.
	Memos map[string]string `json:"memos,omitempty"`
	// MemoKinds goes with Memos. The keys with each of these prefixes are one kind, and all the others are one more.
	MemoKinds []string `json:"memo_kinds,omitempty"`
	// Guess says that At is a guess, and does nothing else.
	Guess *Guess `json:"guess,omitempty"`
	// Membership changes the roster and nothing else. It lets no time pass for commands.
	Membership *membership.Change `json:"membership,omitempty"`
	// Rest likewise changes only the machines' rests.
	Rest *rest.Change `json:"rest,omitempty"`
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
	if e.Rest != nil {
		s.Rests = s.Rests.Apply(e.At, e.Rest)
		return Result{}, nil
	}
	if e.Guess != nil {
		s.noteGuess(e)
		return Result{}, nil
	}
	s.noteRecovery(e)
	s.Restored = cmp.Or(s.Restored, e.Restored)
	if e.since(6) {
		s.reconcile(&e)
		s.reopen(e)
	}
	s.noteLatest(e)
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

// FromOperator reports whether the entry gives or ends a command, a schedule or a cordon.
func (e Entry) FromOperator() bool {
	return e.Submit != nil || e.Release != nil || e.Cordon != nil || e.Uncordon != nil || e.Schedule != nil || e.Unschedule != nil
}

func (s *State) change(e Entry) (Result, error) {
	result, err := s.dispatch(e)
	if err == nil && !result.Repeat && e.FromOperator() && e.since(5) {
		s.count(e)
	}
	return result, err
}

func (s *State) dispatch(e Entry) (Result, error) {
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
	case e.Schedule != nil:
		return s.submitSchedule(e)
	case e.Unschedule != nil:
		return s.releaseSchedule(*e.Unschedule, e)
	case e.Cordon != nil:
		return s.cordon(e)
	case e.Uncordon != nil:
		return s.uncordon(*e.Uncordon)
	case e.Observed != nil && e.before(5):
		s.Record.Add(*e.Observed)
	case e.Observed != nil:
		s.Record.Merge(s.framed(*e.Observed, e.At))
	case e.Ack != nil:
		s.acknowledge(e)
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

// every yields the site's commands, then the feeds', and then the areas'.
func (s *State) every() iter.Seq[*Command] { return each(s.Commands, s.FeedCommands, s.AreaCommands) }

// everyFor is every, by the rules of an entry. Before format 7, the rules for clocks and situations left out the areas'.
func (s *State) everyFor(e Entry) iter.Seq[*Command] {
	if e.before(7) {
		return each(s.Commands, s.FeedCommands)
	}
	return s.every()
}

func each(lists ...[]Command) iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		for _, commands := range lists {
			for i := range commands {
				if !yield(&commands[i]) {
					return
				}
			}
		}
	}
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
