package plan

// StaleS is the age at which a plan's short-lived roles stop making sense. It
// outlasts an election, so a change of leader does not show.
const StaleS = 2.0

// OverdueS is the age at which a plan's successor is too late to be waited for, if a command is due.
const OverdueS = 3 * PeriodS

// Held is the newest plan that a node has. The zero value holds none.
type Held struct {
	Plan *Plan
	// MadeAtS is when the plan was made, on the holder's clock: the time it
	// arrived less the age that the sender gave.
	MadeAtS float64
	// Lull is how far the holder goes toward the schedule's Quiet layouts.
	Lull Lull `cbor:"-" json:"-"`
}

// Version is the zero Version when no plan is held.
func (h Held) Version() Version {
	if h.Plan == nil {
		return Version{}
	}
	return h.Plan.Version
}

// Stale reports whether plans have stopped arriving.
func (h Held) Stale(nowS float64) bool { return h.Plan == nil || nowS-h.MadeAtS > StaleS }

// KeysMayStand reports whether the key table's time may be standing still. It is hastier than Stale, since a few elections in a row
// would otherwise let a key's record outlast its text.
func (h Held) KeysMayStand(nowS float64) bool {
	return h.Plan != nil && (h.Plan.KeysStand || h.Plan.Version.Interim > 0 || nowS-h.MadeAtS > 3*PeriodS)
}

// scheduleS is the time on the clock of the plan's schedule.
func (h Held) scheduleS(nowS float64) float64 { return h.Plan.Schedule.NowS + nowS - h.MadeAtS }

// Started lists the commands that have started by now, according to the plan's schedule.
func (h Held) Started(nowS float64) []Start {
	if h.Plan == nil || h.Plan.Schedule == nil {
		return nil
	}
	return h.Plan.Schedule.started(h.scheduleS(nowS))
}

// Unsteered reports whether the plan's roles have given way to its schedule or, if it has none, to opening everything.
func (h Held) Unsteered(nowS float64) bool {
	return h.Stale(nowS) || nowS-h.MadeAtS > OverdueS && len(h.Started(nowS)) > len(h.Started(h.MadeAtS))
}

// Planned is the role that the plan gave an instance, and false if it gave none.
func (h Held) Planned(numbering uint64, slot Slot) (Role, bool) {
	if h.Plan == nil || h.Plan.Numbering != numbering {
		return Out, false
	}
	at := int(slot - h.Plan.FirstSlot)
	if at < 0 || at >= len(h.Plan.Roles) {
		return Out, false
	}
	return h.Plan.Roles[at].Current(), true
}

// Role is an instance's role now. A Resting one is Barred, until it may have woken with no controller to say so.
func (h Held) Role(nowS float64, numbering uint64, slot Slot) Role {
	role, planned := h.Planned(numbering, slot)
	switch {
	case !planned:
		return Open
	case role == Resting && (!h.Stale(nowS) || nowS-h.MadeAtS < float64(h.Plan.RestsEndS)):
		return Barred
	case !h.Unsteered(nowS) || role == Barred || role == Capped && !h.capsEnded(nowS):
		return role
	case h.scheduledCap(nowS, slot):
		return Capped
	case h.Plan.Schedule == nil || h.Plan.Schedule.open(h.scheduleS(nowS), slot, h.Plan.Schedule.Groups[slot-h.Plan.FirstSlot], h.Lull):
		return Open
	default:
		return Closed
	}
}

// Move says where some of a class's requests go now, in place of its first pool.
func (h Held) Move(nowS float64, class string) Move {
	switch {
	case !h.Unsteered(nowS):
		return h.Plan.Moves[class]
	case h.Plan == nil || h.Plan.Schedule == nil:
		return Move{}
	default:
		earlier, later, share := h.Plan.Schedule.at(h.scheduleS(nowS))
		return earlier.move(class, h.Lull).toward(later.move(class, h.Lull), share)
	}
}

// UnmeasuredBaseline returns the Quiet layout of the command in force, if plans stopped before that command's baseline
// could be measured. Otherwise it returns nil.
func (h Held) UnmeasuredBaseline(nowS float64) *Quiet {
	if h.Plan == nil || h.Plan.Schedule == nil || !h.Unsteered(nowS) {
		return nil
	}
	schedule, atS := h.Plan.Schedule, h.scheduleS(nowS)
	if schedule.Later.covers(atS) {
		return schedule.Later.quiet(atS)
	}
	stage, _, _ := schedule.at(atS)
	return stage.Quiet
}

// CommandID names the command that is being delivered or released now, if any.
func (h Held) CommandID(nowS float64) string {
	if h.Plan == nil || h.Plan.Schedule == nil {
		return ""
	}
	from, _, _ := h.Plan.Schedule.at(h.scheduleS(nowS))
	return from.CommandID
}
