package clock

import (
	"context"
	"iter"
	"slices"
	"sync"
)

// metronome is one alarm that serves all of a process's periodic work, so that the process wakes only once for each beat.
type metronome struct {
	clock Clock
	beatS float64

	mu        sync.Mutex
	listeners []*listener
	// stop is nil while nobody listens.
	stop context.CancelFunc
}

type listener struct {
	// beats is the listener's period, and leftBeats is the wait for its next ring.
	beats, leftBeats int
	rings            chan float64
}

// Frugal returns a clock for a process that sleeps most of the time, where waking costs more than the work. Its Every and Alarm
// ring on the beats of one alarm, with their periods rounded down to whole beats. Each of Go's own timers wakes two threads twice.
func (c Clock) Frugal(beatS float64) Clock {
	c.metronome = &metronome{clock: c, beatS: beatS}
	return c
}

// serves is false for a period under one beat, and if there is no metronome.
func (m *metronome) serves(periodS float64) bool { return m != nil && periodS >= m.beatS }

func (m *metronome) listen(ctx context.Context, periodS float64) (iter.Seq[float64], error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stop == nil {
		beating, stop := context.WithCancel(context.WithoutCancel(ctx))
		beats, err := m.clock.Alarm(beating, m.beatS)
		if err != nil {
			stop()
			return nil, err
		}
		m.stop = stop
		go m.run(beats)
	}
	beats := int(periodS / m.beatS)
	l := &listener{beats: beats, leftBeats: beats, rings: make(chan float64, 1)}
	m.listeners = append(m.listeners, l)
	context.AfterFunc(ctx, func() { m.remove(l) })
	return func(yield func(lateS float64) bool) {
		for lateS := range l.rings {
			if ctx.Err() != nil || !yield(lateS) {
				return
			}
		}
	}, nil
}

func (m *metronome) remove(l *listener) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.listeners = slices.DeleteFunc(m.listeners, func(other *listener) bool { return other == l })
	close(l.rings)
	if len(m.listeners) == 0 {
		m.stop()
		m.stop = nil
	}
}

func (m *metronome) run(beats iter.Seq[float64]) {
	for lateS := range beats {
		m.mu.Lock()
		for _, l := range m.listeners {
			l.advance(lateS, m.beatS)
		}
		m.mu.Unlock()
	}
}

// advance counts a beat that came lateS late, and those that were missed meanwhile. It rings if its period is over.
func (l *listener) advance(lateS, beatS float64) {
	ownLateS := lateS - float64(l.leftBeats-1)*beatS
	l.leftBeats -= 1 + int(lateS/beatS)
	if l.leftBeats > 0 {
		return
	}
	l.leftBeats = l.beats
	select {
	case l.rings <- ownLateS:
	default: // it is still busy with the one before
	}
}
