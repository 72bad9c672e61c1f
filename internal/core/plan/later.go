package plan

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// Later is a schedule's tail, for when more commands are scheduled than get stages of their own. Every plan carries it,
// so it is kept small: its stages share a few layouts, and its times are differences, which repeat in a timetable and so
// compress well.
type Later struct {
	// FromS is when it takes over from the schedule's own stages.
	FromS    float64
	Commands []string
	Layouts  []Stage
	Turns    Turns
	Starts   []LaterStart
	// BlocksMS has the time, from FromS, of the first of each blockTurns turns. A search starts from there.
	BlocksMS []int64
}

const blockTurns = 32

// Turns are stages, in columns, since those pack best.
type Turns struct {
	// AfterMS counts from the turn before. Command and Layout are places in Later's lists.
	AfterMS         []int64
	Command, Layout []int
	// BaselineMS, from FromS, and WindowS are for a layout with a Quiet.
	BaselineMS []int64
	WindowS    []float32
}

// LaterStart is a Start, with its time and its command given as in Turns.
type LaterStart struct {
	_          struct{} `cbor:",toarray"`
	AfterMS    int64
	Command    int
	BaselineKW float64
	Measured   bool
}

// LaterAgesS are the ages of a command at which a Later changes its layout.
var LaterAgesS = [...]float64{0, 10, 30, 240}

// Ladder replaces many aims with a few levels of power. Each aim is rounded down to the next level.
type Ladder struct {
	// Aims are what the planner must lay out. For each level they have no limit, and then an aim for each of LaterAgesS.
	Aims []Aim
	of   []Aim
	// layouts has an index into Aims for each of the original aims, which are in of.
	layouts []int
}

// NewLadder takes aims in order of time. The ladder's own Aims have times after afterS. All levels over slackKW count as
// one.
func NewLadder(aims []Aim, afterS, slackKW float64) Ladder {
	// restS lets cooling recover between two levels.
	const mostLevels, restS = 16, 3600
	levelKW := func(aim Aim) float64 { return min(aim.KW-aim.MarginKW, slackKW) }
	bySort := func(a, b Aim) int {
		return cmp.Or(cmp.Compare(a.Growth, b.Growth), cmp.Compare(min(a.BaselineAtS, 1e-9), min(b.BaselineAtS, 1e-9)))
	}
	byLevel := func(a, b Aim) int { return cmp.Or(bySort(a, b), cmp.Compare(levelKW(a), levelKW(b))) }
	limits := slices.DeleteFunc(slices.Clone(aims), func(aim Aim) bool { return aim.CommandID == "" })
	slices.SortFunc(limits, byLevel)
	var levels []Aim
	for apartKW := 0.001; levels == nil && len(limits) > 0 || len(levels) > mostLevels; apartKW *= 1.5 {
		levels = levels[:0]
		for _, aim := range limits {
			if last := len(levels) - 1; last < 0 || bySort(levels[last], aim) != 0 || levelKW(aim)-levelKW(levels[last]) > apartKW {
				levels = append(levels, aim)
			}
		}
	}

	ladder := Ladder{of: aims, Aims: []Aim{{AtS: afterS + 1}}}
	for i, level := range levels {
		fromS := afterS + float64(i+1)*restS
		ladder.Aims = append(ladder.Aims, Aim{AtS: fromS - 1})
		for _, ageS := range LaterAgesS {
			level.AtS, level.DrainS = fromS+ageS, DrainS(ageS)
			ladder.Aims = append(ladder.Aims, level)
		}
		ladder.Aims = append(ladder.Aims, Aim{AtS: level.AtS + 1})
	}
	for _, aim := range aims {
		layout := 0
		if aim.CommandID != "" {
			level, exact := slices.BinarySearchFunc(levels, aim, byLevel)
			if !exact {
				level--
			}
			// Instances that a ramp closes, or that a command in force has closed, have had time to drain.
			drainS, age := cmp.Or(aim.DrainS, DrainS(LaterAgesS[2])), 0
			for age+1 < len(LaterAgesS) && DrainS(LaterAgesS[age+1]) < drainS+0.01 {
				age++
			}
			layout = 2 + level*(len(LaterAgesS)+2) + age
		}
		ladder.layouts = append(ladder.layouts, layout)
	}
	return ladder
}

// Later is the tail that the ladder was made for, given a stage for each of its Aims.
func (l Ladder) Later(stages []Stage, starts []Start) *Later {
	later := &Later{FromS: l.of[0].AtS}
	ms := func(atS float64) int64 { return int64(math.Round((atS - later.FromS) * 1000)) }
	commands, layouts := map[string]int{}, map[int]int{}
	command := func(id string) int { return place(commands, id, &later.Commands, id) }
	lastMS := int64(0)
	for i, aim := range l.of {
		stage := stages[l.layouts[i]]
		stage.AtS, stage.CommandID = 0, ""
		turns := &later.Turns
		turns.AfterMS, lastMS = append(turns.AfterMS, ms(aim.AtS)-lastMS), ms(aim.AtS)
		turns.Command = append(turns.Command, command(aim.CommandID))
		turns.Layout = append(turns.Layout, place(layouts, l.layouts[i], &later.Layouts, stage))
		turns.BaselineMS, turns.WindowS = append(turns.BaselineMS, ms(aim.BaselineAtS)), append(turns.WindowS, float32(aim.WindowS))
		if i%blockTurns == 0 {
			later.BlocksMS = append(later.BlocksMS, lastMS)
		}
	}
	lastMS = 0
	for _, start := range starts {
		later.Starts = append(later.Starts, LaterStart{
			AfterMS: ms(start.AtS) - lastMS, Command: command(start.CommandID), BaselineKW: start.BaselineKW, Measured: start.Measured,
		})
		lastMS = ms(start.AtS)
	}
	return later
}

// place is where a key's value is in a list, to which it is added if it is new.
func place[K comparable, V any](places map[K]int, key K, list *[]V, value V) int {
	if _, known := places[key]; !known {
		places[key], *list = len(*list), append(*list, value)
	}
	return places[key]
}

func (l *Later) timeS(sinceMS int64) float64 { return l.FromS + float64(sinceMS)/1000 }

// at finds the last turn by a time, and when that is.
func (l *Later) at(atS float64) (turn int, sinceMS int64) {
	block := max(sort.Search(len(l.BlocksMS), func(i int) bool { return l.timeS(l.BlocksMS[i]) > atS })-1, 0)
	turn, sinceMS = block*blockTurns, l.BlocksMS[block]
	for turn+1 < len(l.Turns.AfterMS) && l.timeS(sinceMS+l.Turns.AfterMS[turn+1]) <= atS {
		turn++
		sinceMS += l.Turns.AfterMS[turn]
	}
	return turn, sinceMS
}

// around returns the stages on either side of a time. Their Quiet is shared, and so does not say when its baseline is.
func (l *Later) around(atS float64) (from, to Stage) {
	stage := func(turn int, sinceMS int64) Stage {
		layout := l.Layouts[l.Turns.Layout[turn]]
		layout.AtS, layout.CommandID = l.timeS(sinceMS), l.Commands[l.Turns.Command[turn]]
		return layout
	}
	turn, sinceMS := l.at(atS)
	if from = stage(turn, sinceMS); turn+1 == len(l.Turns.AfterMS) {
		return from, from
	}
	return from, stage(turn+1, sinceMS+l.Turns.AfterMS[turn+1])
}

// quiet is that of the stage at a time, or nil.
func (l *Later) quiet(atS float64) *Quiet {
	turn, _ := l.at(atS)
	if l.Layouts[l.Turns.Layout[turn]].Quiet == nil {
		return nil
	}
	return &Quiet{BaselineAtS: l.timeS(l.Turns.BaselineMS[turn]), WindowS: float64(l.Turns.WindowS[turn])}
}

// started adds its own starts, up to a time, to those of a schedule that came before it.
func (l *Later) started(earlier []Start, atS float64) []Start {
	starts, sinceMS := slices.DeleteFunc(slices.Clone(earlier), func(start Start) bool { return start.AtS >= l.FromS }), int64(0)
	for _, start := range l.Starts {
		if sinceMS += start.AfterMS; l.timeS(sinceMS) > atS {
			break
		}
		starts = append(starts, Start{CommandID: l.Commands[start.Command], AtS: l.timeS(sinceMS), BaselineKW: start.BaselineKW, Measured: start.Measured})
	}
	return starts
}

func (l *Later) bindsFrom(atS float64, commandID string) bool {
	present, _ := l.at(atS)
	return slices.ContainsFunc(l.Turns.Command[present:], func(command int) bool { return l.Commands[command] == commandID })
}

// covers reports whether there is a tail, and it has taken over by a time.
func (l *Later) covers(atS float64) bool { return l != nil && atS >= l.FromS }
