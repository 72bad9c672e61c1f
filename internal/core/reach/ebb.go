package reach

// A queue that has stood for long drains only because requests were refused. If the refusals ended with it,
// a wave of new answers would fill it again before it could be measured, and be late. So they are eased off.
const (
	// longTicks outlast a hiccup, and the time in which a new distance passes for a queue. They are counted over memoryTicks.
	longTicks, memoryTicks = steadyTicks + 10, 300
	// Such a queue counts as falling from fullQueue to nothing in ebbTicks.
	ebbTicks = 200
)

// ebb remembers a queue that has stood for long.
type ebb struct {
	// refusingTicks is a fading count of those in which it has had requests refused.
	refusingTicks float64
	level         Queue
}

func (e *ebb) tick(measured Queue) {
	e.refusingTicks *= 1 - 1.0/memoryTicks
	if measured > calmQueue {
		e.refusingTicks++
	}
	e.level = max(e.level-fullQueue/ebbTicks, 0)
	measured = min(measured, fullQueue)
	switch {
	case e.refusingTicks >= longTicks:
		e.level, e.refusingTicks = max(e.level, measured), 0
	case e.level > 0 && measured > e.level: // a blip must not bring all of it back
		e.level = min(e.level+fullQueue/longTicks, measured)
	}
}
