package plan

import (
	"slices"
	"sort"
)

// Schedule is what nodes do if no newer plan comes: it starts, holds and releases the recorded commands.
// Its times are on the planner's clock.
type Schedule struct {
	// NowS is when the plan that carries it was made.
	NowS float64
	// Groups has one entry a slot. Within a group, instances wake in the order of Slot.Scattered.
	Groups []uint8
	// Stages are in order of time. Between two, nodes move in a straight line.
	Stages []Stage
	// Starts lists the commands that have started and those that the stages start, in that order.
	Starts []Start
	// Later is nil if the stages cover every command.
	Later *Later `cbor:",omitempty"`
}

// Stage is the layout at one moment.
type Stage struct {
	AtS float64
	// CommandID is empty when power is not limited.
	CommandID string
	// Open has the share of each group that takes work.
	Open  []float32
	Moves Moves `cbor:",omitempty"`
	// WaitShare of the requests that can wait are held back.
	WaitShare float32 `cbor:",omitempty"`
	// AwayShare and ContextShare are Away's. They are 0 unless work has been leaving ever since the plan.
	AwayShare, ContextShare float32 `cbor:",omitempty"`
	// Quiet is set if the command's baseline has yet to be measured.
	Quiet *Quiet `cbor:",omitempty"`
}

// QuietFall is the share by which traffic has fallen in a Quiet layout.
const QuietFall = 0.5

// Quiet is another layout for a stage, in case traffic falls before the baseline is measured at BaselineAtS. The baseline
// is then lower, so more must close. Quiet opens nothing that the stage closes, so gates need not know which of the two a
// router follows.
type Quiet struct {
	BaselineAtS float64
	// WindowS is the baseline's window. 0 is DefaultBaselineS.
	WindowS   float64 `cbor:",omitempty"`
	Open      []float32
	Moves     Moves   `cbor:",omitempty"`
	WaitShare float32 `cbor:",omitempty"`
	// Back, if set, is the layout should the traffic then return.
	Back *Quiet `cbor:",omitempty"`
}

// Lull is a router's own view of the traffic. Fall is how far it had fallen by the baseline, and Back is how much of that
// has since returned. Both are multiples of QuietFall.
type Lull struct{ Fall, Back float64 }

// open is the share of a group that takes work after a lull. Past QuietFall it goes on closing at the same rate.
// That harms nobody, since a request that finds no room wakes another instance.
func (s *Stage) open(group uint8, lull Lull) float32 {
	if s.Quiet == nil || lull.Fall == 0 {
		return s.Open[group]
	}
	quiet := s.Quiet.Open[group]
	if back := s.Quiet.Back; back != nil {
		quiet = float32(between(quiet, back.Open[group], lull.Back/lull.Fall))
	}
	return float32(between(s.Open[group], quiet, lull.Fall))
}

// move goes no further than the Quiet layout's, since a downgrade is a harm.
func (s *Stage) move(class string, lull Lull) Move {
	if s.Quiet == nil || lull.Fall == 0 {
		return s.Moves[class]
	}
	quiet := s.Quiet.Moves[class]
	if back := s.Quiet.Back; back != nil {
		quiet = quiet.toward(back.Moves[class], lull.Back/lull.Fall)
	}
	return s.Moves[class].toward(quiet, min(lull.Fall, 1))
}

// Start is the beginning of a command, with its baseline.
type Start struct {
	CommandID string
	AtS       float64
	// AheadS is how long before the command's own start that is. It is under 0 for one that began late.
	AheadS float64 `cbor:",omitempty"`
	// BaselineKW is the site's own, whatever the command gives.
	BaselineKW float64
	Measured   bool
	// GivenKW is a contract's baseline that it has kept from another command, or 0.
	GivenKW float64 `cbor:",omitempty"`
}

// Aim is the power that the recorded commands allow at one moment. The planner makes a Stage of each.
type Aim struct {
	AtS float64
	// CommandID is empty when power is not limited.
	CommandID string
	// KW is the most that the site may draw, and MarginKW how far under that to aim.
	KW, MarginKW float64
	// Growth is the share by which traffic may grow with the aim still met.
	Growth float64
	// Ceiling is set if KW does not count from a baseline.
	Ceiling bool
	// DrainS is how long the instances that the command closes will have had to empty. It is 0 if it has already begun.
	DrainS float64
	// BaselineAtS is when the baseline that KW counts from will be measured, or 0 if KW is certain. WindowS is its window.
	BaselineAtS, WindowS float64
}

const (
	// ArrivalS is when a cut that nobody steers should be whole. It is a little inside the promise of 10 s.
	ArrivalS = 9
	// WakeS is about how long an instance that is opened again takes to get work, so layouts look that far ahead.
	WakeS = 2
)

// DrainS is the Aim.DrainS of a command that started ageS ago.
func DrainS(ageS float64) float64 { return max(ageS+WakeS, ArrivalS) }

// at returns the stages on either side of a time, and how far it is from the first to the second.
func (s *Schedule) at(atS float64) (from, to Stage, share float64) {
	if s.Later.covers(atS) {
		from, to = s.Later.around(atS)
	} else {
		next := sort.Search(len(s.Stages), func(i int) bool { return s.Stages[i].AtS > atS })
		from, to = s.Stages[max(next-1, 0)], s.Stages[min(next, len(s.Stages)-1)]
	}
	if from.AtS == to.AtS {
		return from, to, 0
	}
	return from, to, (atS - from.AtS) / (to.AtS - from.AtS)
}

func (s *Schedule) open(atS float64, slot Slot, group uint8, lull Lull) bool {
	from, to, share := s.at(atS)
	return slot.Scattered() < between(from.open(group, lull), to.open(group, lull), share)
}

// started lists the commands that have started by a time.
func (s *Schedule) started(atS float64) []Start {
	if s.Later.covers(atS) {
		return s.Later.started(s.Starts, atS)
	}
	return s.Starts[:sort.Search(len(s.Starts), func(i int) bool { return s.Starts[i].AtS > atS })]
}

// StartedSince is Started for a node that has followed the plan only since sinceS, such as a router that has restarted. A
// command that fell due before that, and after the plan was made, counts as started at sinceS, or not at all if it was
// over by then.
func (h Held) StartedSince(sinceS, nowS float64) (starts []Start) {
	for _, start := range h.Started(nowS) {
		schedule, fromS := h.Plan.Schedule, h.scheduleS(sinceS)
		if start.AtS > schedule.NowS && start.AtS < fromS {
			if !schedule.bindsFrom(fromS, start.CommandID) {
				continue
			}
			start.AheadS -= fromS - start.AtS
			start.AtS = fromS
		}
		starts = append(starts, start)
	}
	return starts
}

// bindsFrom reports whether a command limits power at a time, or at any later one.
func (s *Schedule) bindsFrom(atS float64, commandID string) bool {
	if s.Later.covers(atS) {
		return s.Later.bindsFrom(atS, commandID)
	}
	present, _, _ := s.at(atS)
	return slices.ContainsFunc(s.Stages, func(stage Stage) bool { return stage.AtS >= present.AtS && stage.CommandID == commandID })
}

func between(from, to float32, share float64) float64 { return float64(from) + share*float64(to-from) }
