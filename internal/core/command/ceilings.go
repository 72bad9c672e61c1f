package command

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"
	"time"
)

// maxScheduleIDBytes leaves room in a command's id for the number of its ceiling.
const maxScheduleIDBytes = 190

// Schedule is the body of POST /v1/schedules: ceilings that are recorded all together or not at all. Each becomes an
// ordinary command, whose id is the schedule's and its number, as in monday:7. Its JSON form is a stored format.
type Schedule struct {
	// ID is chosen by the sender, so that the schedule is safe to repeat.
	ID string `json:"id"`
	// Replaces names an earlier schedule, all of whose ceilings end as this one is recorded.
	Replaces string `json:"replaces,omitempty"`
	// Ceilings are in order of time, and do not overlap. Those that have already ended are left out of the record.
	Ceilings []Ceiling `json:"ceilings"`
	// The other fields are those of a Request, and go to every ceiling.
	Feed           string   `json:"feed,omitempty"`
	Margin         *float64 `json:"margin,omitempty"`
	RampDownKWPerS float64  `json:"ramp_down_kw_per_s,omitempty"`
	RampUpKWPerS   float64  `json:"ramp_up_kw_per_s,omitempty"`
	ReleaseS       *float64 `json:"release_s,omitempty"`
	Note           string   `json:"note,omitempty"`
}

// Ceiling is one interval of a Schedule.
type Ceiling struct {
	StartAt time.Time `json:"start_at"`
	EndAt   time.Time `json:"end_at"`
	LimitKW *float64  `json:"limit_kw"`
}

// Requests gives the command of each ceiling. clockScale is site seconds per real second.
func (s Schedule) Requests(clockScale float64) []Request {
	requests := make([]Request, len(s.Ceilings))
	for i, c := range s.Ceilings {
		requests[i] = Request{
			ID: fmt.Sprintf("%s:%d", s.ID, i+1), StartAt: c.StartAt.UTC(), ForS: c.EndAt.Sub(c.StartAt).Seconds() * clockScale, LimitKW: c.LimitKW,
			Feed: s.Feed, Margin: s.Margin, RampDownKWPerS: s.RampDownKWPerS, RampUpKWPerS: s.RampUpKWPerS, ReleaseS: s.ReleaseS, Note: s.Note,
		}
	}
	return requests
}

// Hash is the same for two schedules that ask the same, in whatever zone their times are written.
func (s Schedule) Hash() string {
	digest := fnv.New64a()
	_ = json.NewEncoder(digest).Encode([]any{s.Replaces, s.Requests(1)}) // A valid schedule always can be.
	return fmt.Sprintf("%016x", digest.Sum64())
}

// Validate returns an ErrInvalid that names the first bad field.
func (s Schedule) Validate() error {
	switch {
	case s.ID == "":
		return invalid("id is required: choose one, so that the schedule is safe to repeat")
	case !idPattern.MatchString(s.ID) || len(s.ID) > maxScheduleIDBytes:
		return invalid("id must be 1 to %d letters, digits and . _ : - and start with a letter or digit", maxScheduleIDBytes)
	case s.Replaces != "" && !idPattern.MatchString(s.Replaces):
		return invalid("replaces is not a schedule's id")
	case s.Replaces == s.ID:
		return invalid("replaces names the schedule itself; a changed schedule needs a new id")
	case len(s.Ceilings) == 0 || len(s.Ceilings) > MaxOpen:
		return invalid("a schedule has from 1 to %d ceilings, and this has %d", MaxOpen, len(s.Ceilings))
	}
	var lastEnd time.Time
	for i, r := range s.Requests(1) {
		switch err := r.Validate(); {
		case r.StartAt.IsZero() || r.ForS <= 0 || r.LimitKW == nil:
			return invalid("ceiling %d needs start_at, a later end_at, and limit_kw", i+1)
		case err != nil:
			return fmt.Errorf("%w (ceiling %d)", err, i+1)
		case r.StartAt.Before(lastEnd):
			return invalid("ceiling %d starts at %s, before ceiling %d ends: put them in order of time, with no overlap",
				i+1, r.StartAt.Format(time.RFC3339), i)
		}
		lastEnd = s.Ceilings[i].EndAt
	}
	return nil
}

// Resubmit answers a schedule whose id the recorded command already has, as that of its own schedule or in its own id.
func (s Schedule) Resubmit(known Command) (Result, error) {
	switch {
	case known.Schedule != s.ID:
		return Result{}, conflict("the id %q, which a ceiling of this schedule would get, was already used for a command", known.ID)
	case known.ScheduleHash != s.Hash():
		return Result{}, conflict("the id %q was already used for a different schedule; give this one a new id, and name that one in replaces", s.ID)
	}
	return Result{Repeat: true}, nil
}

// Ceilings lists the commands of a schedule, in order of time, or gives ErrNotFound.
func (s *State) Ceilings(scheduleID string) (ceilings []Command, err error) {
	for c := range each(s.Commands, s.FeedCommands) {
		if c.Schedule == scheduleID && scheduleID != "" {
			ceilings = append(ceilings, *c)
		}
	}
	if ceilings == nil {
		return nil, fmt.Errorf("%w: no schedule has the id %q", ErrNotFound, scheduleID)
	}
	return ceilings, nil
}

// submitSchedule works on a copy, so that a refusal of any ceiling leaves the state as it was.
func (s *State) submitSchedule(e Entry) (Result, error) {
	schedule := *e.Schedule
	if err := schedule.Validate(); err != nil {
		return Result{}, err
	}
	if known, err := s.Ceilings(schedule.ID); err == nil {
		return schedule.Resubmit(known[0])
	}
	if err := s.checkAssumed(e); err != nil {
		return Result{}, err
	}
	next := *s
	next.Commands, next.FeedCommands = slices.Clone(s.Commands), slices.Clone(s.FeedCommands)
	next.Running, next.Retired = slices.Clone(s.Running), slices.Clip(s.Retired)
	e.Assumed = Assumed{}
	if schedule.Replaces != "" {
		switch old, err := s.Ceilings(schedule.Replaces); {
		case err != nil:
			return Result{}, conflict("replaces names %q, but no schedule has that id", schedule.Replaces)
		case old[0].Feed != schedule.Feed: // a revision that forgot its feed would lift that feed's ceilings, and lay them on the site
			return Result{}, conflict("replaces names %q, whose feed is %q and not %q: give the same feed, or release that schedule",
				schedule.Replaces, old[0].Feed, schedule.Feed)
		}
		_, _ = next.releaseSchedule(schedule.Replaces, e) // It exists.
	}
	if err := next.submitCeilings(schedule, e); err != nil {
		return Result{}, err
	}
	*s = next
	return Result{}, nil
}

func (s *State) submitCeilings(schedule Schedule, e Entry) error {
	hash, warnings, recorded := schedule.Hash(), e.Warnings, false
	for _, request := range schedule.Requests(e.ClockScale) {
		if known := s.findAny(request.ID); known != nil {
			_, err := schedule.Resubmit(*known)
			return err
		}
		e.Submit, e.Warning = &request, warnings[request.ID]
		if !e.command().End.After(e.At) {
			continue
		}
		if _, err := s.submit(e); err != nil {
			return fmt.Errorf("%w (the ceiling from %s)", err, request.StartAt.Format(time.RFC3339))
		}
		c := s.findAny(request.ID)
		c.Schedule, c.ScheduleHash, recorded = schedule.ID, hash, true
		s.noteGiven(c.ID, e.At)
	}
	if !recorded {
		return invalid("its last ceiling ended at %s, which has passed", e.command().End.Format(time.RFC3339))
	}
	return nil
}

// releaseSchedule ends the ceiling that is in force, and cancels the later ones.
func (s *State) releaseSchedule(id string, e Entry) (Result, error) {
	ceilings, err := s.Ceilings(id)
	repeat := true
	for _, c := range ceilings {
		e.Release = &c.ID
		result, _ := s.release(e) // The command exists, and the entry assumes nothing.
		repeat = repeat && result.Repeat
	}
	return Result{Repeat: repeat}, err
}
