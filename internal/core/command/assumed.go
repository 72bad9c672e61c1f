package command

import (
	"fmt"
	"hash/fnv"
	"time"
)

// Assumed is what an operator relied on in confirming a change. Either part may be zero. Its JSON form is a stored format.
type Assumed struct {
	// Situation is State.Situation as it was shown.
	Situation string `json:"situation,omitempty"`
	// Before is a time that has yet to come, such as the start of a cut that was shown at its full length.
	Before time.Time `json:"before,omitzero"`
}

// Situation is a digest of which commands are scheduled, which are in force, and which were given last. It changes when a
// command is given, starts or ends.
func (s *State) Situation(now time.Time) string { return s.situation(Entry{At: now}) }

func (s *State) situation(e Entry) string {
	digest := fnv.New64a()
	for c := range s.everyFor(e) {
		if c.openAt(e.At) {
			fmt.Fprintln(digest, c.ID, e.At.Before(c.Start))
		}
	}
	for _, commands := range [...][]Command{s.Commands, s.FeedCommands, s.AreaCommands} {
		if len(commands) > 0 && e.since(7) {
			fmt.Fprintln(digest, commands[len(commands)-1].ID)
		}
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// Replaceable reports whether a new command may name this id in Replaces.
func (s *State) Replaceable(id string, now time.Time) bool {
	c := s.findAny(id)
	return c != nil && c.openAt(now)
}

// openAt is Open at a time that the state may not have been advanced to yet.
func (c *Command) openAt(now time.Time) bool { return c.Open() && now.Before(c.End) }

// checkAssumed refuses a change whose assumptions no longer hold. It must run after the check for a repeat, since the
// first copy of a change alters the situation.
func (s *State) checkAssumed(e Entry) error {
	switch assumed := e.Assumed; {
	case !assumed.Before.IsZero() && !e.At.Before(assumed.Before):
		return conflict("this was meant for before %s, which has passed; review it again", assumed.Before.UTC().Format(time.RFC3339))
	case assumed.Situation != "" && assumed.Situation != s.situation(e):
		return conflict("a command has been given, has started or has ended since this was reviewed; review it again")
	}
	return nil
}
