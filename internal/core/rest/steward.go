package rest

import (
	"maps"
	"time"
)

const (
	// hookS is how long the hook's side may be silent before no more rests begin.
	hookS = 10.0
	// A machine is closed for closingS before its rest is recorded, so that a moment's need rests none.
	closingS = 5.0
	// A gate has clearingS to confirm, and stoppingS from the order to fall silent. If it does not, its machine is passed over for shunS.
	clearingS, stoppingS, shunS = 60.0, BeginOffS + 120, 1800.0
	// A machine serves again no sooner than offLapsedS after it was ordered off, or unseenLapsedS if it was never seen to be off.
	// By then even a slow hook has acted, so nothing rests on what the hook says.
	offLapsedS, unseenLapsedS = 300.0, 600.0
	// Outside a command a rest lasts for leaseS, and is renewed with renewS left. One that is to outlast its command is renewed only
	// lastRenewS before that ends, so that the machines wake on time if the controllers fail before then.
	leaseS, renewS, lastRenewS = 240.0, 180.0, 15.0
)

// WorthS is the least that must be left of a command for a rest to begin. Most of a shorter time would go on shutting down.
const WorthS = 120.0

// Machine is what the leader knows of one.
type Machine struct {
	Name string
	Rack uint16
	// Feeds are its places in the Site's.
	Feeds []int
	// Instances counts, by pool, those that can serve or, if it has been ordered off, that could when it is back.
	Instances []int
	// SavesKW is how much less than idle it draws when off, and BootKW how much more while it wakes.
	SavesKW, BootKW float64
	// Heard is set while its gate reports, Up while an engine also serves, and Empty while none has work.
	Heard, Up, Empty bool
	// Cleared is that of its gate's last report.
	Cleared uint64
	// Needed is set if it may not rest, whatever the reserve. One that is off then wakes as soon as the limits have room.
	Needed bool
	// Backlog ranks how long it would take to empty. It is 0 if that is a few seconds.
	Backlog float64
}

// Ledger is what a plan is made from.
type Ledger struct {
	Record *Record
	// Now is the site's time.
	Now time.Time
	// Records is false on a stand-in.
	Records bool
	// HeldUntil is the end of the commands that need machines to rest. It is zero if there are none.
	HeldUntil time.Time
	// Ceilings are the site's that have yet to start.
	Ceilings []Ceiling
}

// Ceiling is one that is scheduled. RoomKW is how far the site's power is under it now, and may be negative.
type Ceiling struct{ InS, RoomKW float64 }

// Site is what a Step decides by.
type Site struct {
	Machines []*Machine
	// Keep has an entry for each pool. Known is set if the leader knows the site well enough to rest machines by it.
	Keep  []Keep
	Known bool
	// LackKW is how much more the limits need from rest, beyond the rests that are recorded. If negative, that much may wake.
	// CommandsLackKW is the same for the commands alone.
	LackKW, CommandsLackKW float64
	Feeds                  []Feed
	// Lasting is set if rests are wanted with no command too.
	Lasting bool
	// SurgeKW is how far wakes may take the site over its power with every machine on. RiseKWPerS, unless 0, bounds their pace.
	SurgeKW, RiseKWPerS float64
	// ClosesPerS, unless 0, is the most machines that may close in a second.
	ClosesPerS float64
}

// Steward is one leader's side of the rests. All that must outlast it is in the Record.
type Steward struct {
	settings Settings
	ledger   Ledger
	// beganS is the time of the first plan.
	beganS, nowS float64

	readings  map[string]Reading
	hookHeard bool
	hookAtS   float64
	// closing has when each such machine was closed, and shunned until when each is passed over.
	closing, shunned map[string]float64
	// closes and wakes are how many machines may begin to do so now, and riseKW how much wakes may add. All were last topped up at pacedS.
	closes, wakes, riseKW, pacedS float64
	// spareKW is the room that the limits have lately left throughout.
	spareKW float64
	// feeds are as the last Step left them, and heldOff names the machines for which they had no room even with no work.
	feeds   []feedRoom
	heldOff []string

	change *Change
	// could are the machines that could rest, besides those that are closing.
	could []*Machine
}

// NewSteward returns one that has heard nothing.
func NewSteward(settings Settings) *Steward {
	return &Steward{settings: settings.WithDefaults(), closing: map[string]float64{}, shunned: map[string]float64{}}
}

// Settings has their defaults filled in.
func (s *Steward) Settings() Settings { return s.settings }

// Follow takes the ledger for the next plan.
func (s *Steward) Follow(nowS float64, ledger Ledger) {
	if s.ledger.Now.IsZero() {
		s.beganS = nowS
	}
	s.nowS, s.ledger = nowS, ledger
	maps.DeleteFunc(s.closing, func(name string, _ float64) bool { return !ledger.Records || ledger.Record.Has(name) })
	if s.change != nil && (s.change.From != ledger.Record.Number() || !ledger.Records) {
		s.change = nil
	}
}

// Read takes the answer of the hook's side.
func (s *Steward) Read(nowS float64, readings Readings) {
	s.hookHeard, s.hookAtS, s.readings = true, nowS, make(map[string]Reading, len(readings.Machines))
	for _, reading := range readings.Machines {
		s.readings[reading.Machine] = reading
	}
}

// HookHeard reports whether the hook's side answers.
func (s *Steward) HookHeard() bool { return s.hookHeard && s.nowS-s.hookAtS < hookS }

// Reading is the hook's word on a machine's present rest, or zero.
func (s *Steward) Reading(name string) Reading {
	if reading := s.readings[name]; s.HookHeard() && reading.Rest == s.ledger.Record.All()[name].ID {
		return reading
	}
	return Reading{}
}

// AllAwake reports whether every machine's State is Awake.
func (s *Steward) AllAwake() bool { return len(s.closing)+len(s.ledger.Record.All()) == 0 }

// State is a machine's for the next plan, which may give it work only if that is Awake or, as a last resort, Closing.
// up is set if its gate reports an engine that serves.
func (s *Steward) State(name string, up bool) State {
	rest, recorded := s.ledger.Record.All()[name]
	switch _, closing := s.closing[name]; {
	case closing:
		return Closing
	case !recorded:
		return Awake
	case rest.State == Clearing:
		return Clearing
	case up && s.sinceS(rest.OrderedAt) > lapsedS(rest): // so a stand-in too can use a machine that has woken
		return Awake
	case rest.State.orderedOff() && !s.ledger.Now.Before(s.ledger.Record.WakeAt):
		rest.State, rest.Since = Waking, s.ledger.Record.WakeAt
	}
	if rest.State == Waking && s.sinceS(rest.Since) > s.settings.SlowWakeS() && !up {
		return Stuck
	}
	return rest.State
}

func lapsedS(rest Rest) float64 {
	if rest.WasOff {
		return offLapsedS
	}
	return unseenLapsedS
}

// SinceS is how long a machine in the record has been in its state there.
func (s *Steward) SinceS(name string) float64 { return s.sinceS(s.ledger.Record.All()[name].Since) }

func (s *Steward) sinceS(at time.Time) float64 {
	return s.ledger.Now.Sub(at).Seconds() * s.settings.ClockScale
}

func (s *Steward) after(seconds float64) time.Time {
	return s.ledger.Now.Add(time.Duration(seconds / s.settings.ClockScale * float64(time.Second)))
}

// Change is what the leader should record, or nil. It stays the same until the record changes, or the next Step.
func (s *Steward) Change() *Change { return s.change }

// Could lists the further machines that the reserve does not need, as of the last Step.
func (s *Steward) Could() []*Machine { return s.could }

// Step decides, about once a second.
func (s *Steward) Step(site Site) {
	r := s.newRound(site)
	r.closes = min(r.closes+site.ClosesPerS*(s.nowS-s.pacedS), site.ClosesPerS+1)
	r.advance()
	r.wake()
	r.close()
	s.change = nil
	if change := (&Change{From: s.ledger.Record.Number(), To: r.to, WakeAt: r.renewal()}); s.ledger.Records && (len(r.to) > 0 || !change.WakeAt.IsZero()) {
		s.change = change
	}
	maps.DeleteFunc(s.shunned, func(_ string, untilS float64) bool { return s.nowS > untilS })
}
