package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// Kind is what an event does. Its value is the event's key in the file.
type Kind string

// The kinds of event. Nothing marks an event that a driver should skip.
const (
	Nothing       Kind = ""
	Curtail       Kind = "curtail"
	Release       Kind = "release"
	Kill          Kind = "kill"
	Stop          Kind = "stop"
	Pause         Kind = "pause"
	Wipe          Kind = "wipe"
	Restore       Kind = "restore"
	Isolate       Kind = "isolate"
	Delay         Kind = "delay"
	Loss          Kind = "loss"
	Cap           Kind = "cap"
	Skew          Kind = "skew"
	Slow          Kind = "slow"
	SlowDisk      Kind = "slow_disk"
	SlowTier      Kind = "slow_tier"
	LoseTier      Kind = "lose_tier"
	Meter         Kind = "meter"
	OtherLoad     Kind = "other_load_kw"
	ChangeTraffic Kind = "traffic"
	Surge         Kind = "surge"
	SendBurst     Kind = "burst"
)

// IsFault reports whether the kind breaks something, and is not a command or a change of traffic.
func (k Kind) IsFault() bool {
	return !slices.Contains([]Kind{Nothing, Curtail, Release, ChangeTraffic, Surge, SendBurst}, k)
}

// OnLinks reports whether the kind acts on the links between nodes.
func (k Kind) OnLinks() bool { return k == Isolate || k == Delay || k == Loss || k == Cap }

// OnTier reports whether the kind acts on machines' parts of the cache tier, and leaves their gates and engines alone.
func (k Kind) OnTier() bool { return k == SlowTier || k == LoseTier }

// Event is one command, fault or change of traffic.
type Event struct {
	AtS float64 `yaml:"at_s"`

	// Curtail is repeated until it is acknowledged, and replaces the command in force.
	Curtail *Command `yaml:"curtail,omitempty"`
	// Release ends the command in force.
	Release bool `yaml:"release,omitempty"`
	// Feed makes either apply to that feed, whose commands replace only each other. See FeedName.
	Feed string `yaml:"feed,omitempty"`

	Kill Targets `yaml:"kill,omitempty"`
	// Stop is a graceful stop, as by SIGTERM.
	Stop  Targets `yaml:"stop,omitempty"`
	Pause Targets `yaml:"pause,omitempty"`
	// Wipe kills controllers and empties their disks.
	Wipe Targets `yaml:"wipe,omitempty"`
	// Restore kills controllers and puts their disks back as they were at DiskFromS.
	Restore   Targets `yaml:"restore,omitempty"`
	DiskFromS float64 `yaml:"disk_from_s,omitempty"`

	// Isolate, Delay and Loss act on the links between their targets and From,
	// which is all other nodes by default. The targets still reach each other,
	// and clients still reach every router.
	Isolate Targets `yaml:"isolate,omitempty"`
	Delay   Targets `yaml:"delay,omitempty"`
	Loss    Targets `yaml:"loss,omitempty"`
	From    Targets `yaml:"from,omitempty"`
	// OneWay is "out" to lose only what isolated targets send, or "in" to lose only what is sent to them.
	OneWay  string  `yaml:"one_way,omitempty"`
	DelayMs float64 `yaml:"delay_ms,omitempty"`
	Percent float64 `yaml:"percent,omitempty"`

	// Cap limits all links of each target router, those to clients too, to PacketsS a second each way.
	Cap      Targets `yaml:"cap,omitempty"`
	PacketsS float64 `yaml:"packets_s,omitempty"`

	// Skew moves the targets' wall clocks by ByS.
	Skew Targets `yaml:"skew,omitempty"`
	ByS  float64 `yaml:"by_s,omitempty"`
	// Slow multiplies the step time of the targets' engines by Factor.
	Slow   Targets `yaml:"slow,omitempty"`
	Factor float64 `yaml:"factor,omitempty"`
	// SlowDisk makes each durable write of the target controllers take DelayMs.
	SlowDisk Targets `yaml:"slow_disk,omitempty"`
	// SlowTier multiplies by Factor the time of each load from or to the target machines.
	SlowTier Targets `yaml:"slow_tier,omitempty"`
	// LoseTier empties the target machines' parts of the cache tier. They keep and load nothing until it is undone.
	LoseTier Targets `yaml:"lose_tier,omitempty"`
	// Meter is a facility.MeterFault, of the size that Factor or ByKW gives.
	Meter string  `yaml:"meter,omitempty"`
	ByKW  float64 `yaml:"by_kw,omitempty"`
	// OtherLoadKW is a real load that comes on behind the meter.
	OtherLoadKW float64 `yaml:"other_load_kw,omitempty"`

	// Traffic, Surge and Burst are applied by package traffic; drivers skip them.
	Traffic *TrafficChange `yaml:"traffic,omitempty"`
	// Surge multiplies the arrival rate.
	Surge float64 `yaml:"surge,omitempty"`
	Burst *Burst  `yaml:"burst,omitempty"`

	// Outside is set if someone else injects the fault, into whole hosts, and a drill only records it. Such a kill is a loss
	// of power, which closes no connection. Virtual time plays it like any other.
	Outside bool `yaml:"outside,omitempty"`

	// Outage is set on the kill of all nodes that stands for a fleet's kill of this site.
	Outage bool `yaml:"-"`
	// ForArea is set on a site's part of an area's command or release. No operator sends it: one site is given the whole.
	ForArea bool `yaml:"-"`
	// MayNotArrive is set on such a part if faults leave the area's sites no 10 s together in which to pass it on.
	MayNotArrive bool `yaml:"-"`

	// BackAfterS undoes a fault or a surge. 0 is never.
	BackAfterS float64 `yaml:"back_after_s,omitempty"`
}

// Command is a curtailment: a cut, or a ceiling.
type Command struct {
	CutKW   float64 `yaml:"cut_kw,omitempty"`
	LimitKW float64 `yaml:"limit_kw,omitempty"`
	// OfferShare asks for that share of what status last offered, which a run on real processes cannot know beforehand.
	OfferShare float64 `yaml:"offer_share,omitempty"`
	ForS       float64 `yaml:"for_s"`
	// StartInS schedules the command for so long after it is sent.
	StartInS float64 `yaml:"start_in_s,omitempty"`
	// DueInS is how long after it is sent a deeper step of a fleet's call is due. 0 leaves that to the scorer's rule.
	DueInS float64 `yaml:"due_in_s,omitempty"`
	// Feed is the event's, written as the control API has it.
	Feed string `yaml:"feed,omitempty"`
}

// AskedKW is the cut to send while offerKW is on offer. It is 0 for a ceiling.
func (c *Command) AskedKW(offerKW float64) (float64, error) {
	if c.OfferShare > 0 && offerKW <= 0 {
		return 0, ErrNoOffer
	}
	return cmp.Or(c.CutKW, c.OfferShare*offerKW), nil
}

// ErrNoOffer stops a drill that has no cut to ask for.
var ErrNoOffer = errors.New("offer_share asks for part of an offer of 0 kW: call later, use a larger site, or give cut_kw")

type action struct {
	kind    Kind
	targets Targets
}

func (e *Event) actions() []action {
	all := []action{
		{Kill, e.Kill}, {Stop, e.Stop}, {Pause, e.Pause}, {Wipe, e.Wipe}, {Restore, e.Restore},
		{Isolate, e.Isolate}, {Delay, e.Delay}, {Loss, e.Loss}, {Cap, e.Cap}, {Skew, e.Skew}, {Slow, e.Slow},
		{SlowDisk, e.SlowDisk}, {SlowTier, e.SlowTier}, {LoseTier, e.LoseTier},
	}
	all = slices.DeleteFunc(all, func(a action) bool { return len(a.targets) == 0 })
	add := func(kind Kind, present bool) {
		if present {
			all = append(all, action{kind: kind})
		}
	}
	add(Curtail, e.Curtail != nil)
	add(Release, e.Release)
	add(Meter, e.Meter != "")
	add(OtherLoad, e.OtherLoadKW != 0)
	add(ChangeTraffic, e.Traffic != nil)
	add(Surge, e.Surge != 0)
	add(SendBurst, e.Burst != nil)
	return all
}

func (e *Event) action() action {
	if actions := e.actions(); len(actions) > 0 {
		return actions[0]
	}
	return action{}
}

// Kind says what the event does.
func (e *Event) Kind() Kind { return e.action().kind }

// Targets returns the nodes that a fault names, whatever its kind.
func (e *Event) Targets() Targets { return e.action().targets }

// Disturb adds the event to what is in force at the meter. The latest fault shows, and loads add up.
func (e *Event) Disturb(d facility.Disturbance) facility.Disturbance {
	if e.Meter != "" {
		d.Kind, d.Factor, d.ByKW = facility.MeterFault(e.Meter), e.Factor, e.ByKW
	}
	d.OtherLoadKW += e.OtherLoadKW
	return d
}

// OnTier adds the event to the condition of the part of the cache tier on a machine that it strikes. Slowdowns multiply.
func (e *Event) OnTier(c tier.Condition) tier.Condition {
	if len(e.SlowTier) > 0 {
		c.Slowdown = cmp.Or(c.Slowdown, 1) * e.Factor
	}
	c.Gone = c.Gone || len(e.LoseTier) > 0
	return c
}

// files points at the path of each file that the event names.
func (e *Event) files() []*string {
	if e.Traffic == nil || e.Traffic.Lengths == "" {
		return nil
	}
	return []*string{&e.Traffic.Lengths}
}

func (e *Event) validate(s *Scenario) error {
	kind := e.Kind()
	return cmp.Or(
		e.validateApartFromTargets(s),
		prefixed(string(kind)+": ", e.Targets().validate(s, kind)),
		prefixed("from: ", e.From.validate(s, kind)),
	)
}

func (e *Event) validateApartFromTargets(s *Scenario) error {
	actions := e.actions()
	switch {
	case len(actions) == 0:
		return errors.New("does nothing: give one of curtail, release, kill, stop, pause, wipe, restore, " +
			"isolate, delay, loss, cap, skew, slow, slow_disk, slow_tier, lose_tier, meter, other_load_kw, traffic, surge, burst")
	case len(actions) > 1:
		return fmt.Errorf("has both %s and %s: write one event for each", actions[0].kind, actions[1].kind)
	}
	kind := actions[0].kind
	return cmp.Or(
		within("at_s", e.AtS, 0, s.DurationS),
		within("back_after_s", e.BackAfterS, 0, MaxDurationS),
		e.validateStrayKeys(kind),
		e.validateFeed(s),
		e.validateValues(s, kind),
	)
}

func (e *Event) validateStrayKeys(kind Kind) error {
	for _, key := range []struct {
		name         string
		set, belongs bool
	}{
		{"feed", e.Feed != "", kind == Curtail || kind == Release},
		{"disk_from_s", e.DiskFromS != 0, kind == Restore},
		{"from", e.From != nil, kind == Isolate || kind == Delay || kind == Loss},
		{"one_way", e.OneWay != "", kind == Isolate},
		{"delay_ms", e.DelayMs != 0, kind == Delay || kind == SlowDisk},
		{"percent", e.Percent != 0, kind == Loss},
		{"packets_s", e.PacketsS != 0, kind == Cap},
		{"by_s", e.ByS != 0, kind == Skew},
		{"factor", e.Factor != 0, kind == Slow || kind == SlowTier || kind == Meter},
		{"by_kw", e.ByKW != 0, kind == Meter},
		{"outside", e.Outside, slices.Contains([]Kind{Kill, Pause, Isolate, Delay, Loss, SlowDisk}, kind)},
		{"back_after_s", e.BackAfterS != 0, kind.IsFault() || kind == Surge},
	} {
		if key.set && !key.belongs {
			return fmt.Errorf("%s: has no meaning for %s", key.name, kind)
		}
	}
	return nil
}

func (e *Event) validateValues(s *Scenario, kind Kind) error {
	if s.Traffic == nil && (kind == ChangeTraffic || kind == Surge) {
		return fmt.Errorf("%s: cannot change a trace", kind)
	}
	if kind.OnTier() && s.Engines.Tier() == nil {
		return fmt.Errorf("%s: needs engines.cache_tier", kind)
	}
	if e.Outside && slices.ContainsFunc(e.Targets(), func(name string) bool { return strings.Contains(strings.ToLower(name), "instance") }) {
		return errors.New("outside: strikes whole hosts, so name machines and not instances")
	}
	switch kind {
	case Curtail:
		return prefixed("curtail.", e.Curtail.validate())
	case Restore:
		return within("disk_from_s", e.DiskFromS, 0, e.AtS)
	case Isolate:
		return oneOf("one_way", cmp.Or(e.OneWay, "in"), "in", "out")
	case Delay, SlowDisk:
		return within("delay_ms", e.DelayMs, 0.001, 60_000)
	case Loss:
		return within("percent", e.Percent, 0.001, 99)
	case Cap:
		return within("packets_s", e.PacketsS, 1, 1e9)
	case Skew:
		return within("by_s, ahead or behind", max(e.ByS, -e.ByS), 0.001, 366*24*3600)
	case Slow, SlowTier:
		return within("factor", e.Factor, 0.1, 1000)
	case Meter, OtherLoad:
		return e.Disturb(facility.Disturbance{}).Validate()
	case ChangeTraffic:
		if s.Traffic.Clients != nil && e.Traffic.Mix != (Mix{}) {
			return errors.New("traffic: can change only the rate of clients: use a burst")
		}
		return prefixed("traffic.", e.Traffic.validate())
	case SendBurst:
		return prefixed("burst.", e.Burst.validate())
	case Surge:
		return within("surge", e.Surge, 0.001, 1000)
	default:
		return nil
	}
}

func (c *Command) validate() error {
	given := slices.DeleteFunc([]float64{c.OfferShare, c.CutKW, c.LimitKW}, func(size float64) bool { return size == 0 })
	if len(given) != 1 {
		return errors.New("offer_share, cut_kw, limit_kw: give one, above 0")
	}
	return cmp.Or(within("cut_kw", c.CutKW, 0, maxKW), within("limit_kw", c.LimitKW, 0, maxKW), within("for_s", c.ForS, 1, MaxDurationS),
		within("offer_share", c.OfferShare, 0, 1), within("start_in_s", c.StartInS, 0, MaxDurationS), within("due_in_s", c.DueInS, 0, MaxDurationS))
}

func oneOf(name, value string, allowed ...string) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s: is %q, but must be one of %q", name, value, allowed)
}
