package openadr

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// slowPrograms delays the answers about programs until a poll has stopped waiting.
func (l *link) slowPrograms() {
	l.with(func() {
		l.interfere = func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.Contains(r.URL.Path, "/programs") {
				l.mu.Unlock()
				defer l.mu.Lock()
				select {
				case <-time.After(2 * lookupPatience):
				case <-r.Context().Done():
				}
			}
			return false
		}
	})
}

// handOver changes the leader once the utility has written an event that the old one never sees.
func (l *link) handOver(id, fields string) {
	l.Stop(l.Names...)
	l.put(id, fields)
	for _, name := range l.Names {
		l.Start(name)
	}
	l.Leader()
	time.Sleep(aPoll)
}

func TestACallOfNowWithALeadInRunsAgainAfterItsCancellation(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 0, 2))
		time.Sleep(25 * time.Second)
		l.publish("e", asks(startNow, "PT0S", simpleLevel, 0, 2))
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 0, 2))
		assert.Equal(t, []string{"e 800 completed", "e 800 scheduled"}, l.ledger())
	})
}

func TestASecondCallOfNowWaitsForItsProgram(t *testing.T) {
	for name, fault := range map[string]func(*link){
		"slow":    (*link).slowPrograms,
		"failing": func(l *link) { l.with(func() { l.interfere = unavailable("/programs") }) },
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("e", asks(startNow, "PT10S", capacityLimit, 6500))
				time.Sleep(10 * time.Second)
				fault(l)
				l.handOver("e", asks(startNow, "PT10S", capacityLimit, 6000))
				l.with(func() { l.interfere = nil })
				time.Sleep(aPoll)
				assert.Equal(t, []string{"e 6500 completed", "e 6000 active"}, l.ledger())
			})
		})
	}
}

func TestTheSameCallOfNowWrittenAgainRunsAgainOnceItIsOver(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		call := asks(startNow, "PT10S", simpleLevel, 1)
		l.publish("e", call)
		l.publish("e", call)
		time.Sleep(time.Minute)
		assert.Equal(t, []string{"e 400 completed"}, l.ledger())
		l.publish("e", call)
		assert.Equal(t, []string{"e 400 completed", "e 400 active"}, l.ledger())
		time.Sleep(time.Minute)
		l.handOver("e", call)
		assert.Equal(t, []string{"e 400 completed", "e 400 completed", "e 400 active"}, l.ledger())
	})
}

func TestANewLeaderKnowsThatTheLastVersionAskedNothing(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 2))
		time.Sleep(10 * time.Second)
		l.publish("e", asks(startNow, "PT10S", simpleLevel, 0))
		l.handOver("e", asks(startNow, "PT10S", simpleLevel, 2))
		assert.Equal(t, []string{"e 800 completed", "e 800 active"}, l.ledger())
	})
}

func TestANewLeaderDoesNotRunAnEndedCallOfNowAgain(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT1H", simpleLevel, 2))
		time.Sleep(20 * time.Second)
		l.publish("e", asks(startNow, "PT20S", simpleLevel, 2))
		time.Sleep(time.Minute)
		l.publish("e", asks(startNow, "PT20S", simpleLevel, 2)+`, "eventName": "ended early"`)
		l.failOver()
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 800 released"}, l.ledger())
	})
}

func TestACutAppendedToAnIdleTimetableOfNowKeepsItsClock(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT1M", simpleLevel, 0, 0))
		time.Sleep(80 * time.Second)
		l.publish("e", asks(startNow, "PT1M", simpleLevel, 0, 0, 2))
		assert.Equal(t, []string{"e 800 scheduled"}, l.ledger())
		time.Sleep(45 * time.Second)
		assert.Equal(t, []string{"e 800 active"}, l.ledger())
	})
}

func TestALastIntervalThatIsFilledInWithAnotherLengthKeepsItsStart(t *testing.T) {
	for _, length := range []string{"PT30S", "PT2M"} {
		t.Run(length, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("e", asks(startNow, "PT1M", simpleLevel, 0, 0))
				time.Sleep(30 * time.Second)
				ownLength := `"id": 11, "intervalPeriod": {"duration": "` + length + `"},`
				l.publish("e", strings.Replace(asks(startNow, "PT1M", simpleLevel, 0, 2), `"id": 11,`, ownLength, 1))
				time.Sleep(30 * time.Second)
				assert.Equal(t, []string{"e 800 active"}, l.ledger())
			})
		})
	}
}

func TestACallOfNowWithALeadInOverAnIdleTimetableOfAnotherShapeCountsFromItself(t *testing.T) {
	for name, idleFor := range map[string]string{"a shorter one": "PT90S", "one as long": "PT2M"} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.publish("e", asks(startNow, idleFor, simpleLevel, 0))
				time.Sleep(30 * time.Second)
				l.handOver("e", asks(startNow, "PT1M", simpleLevel, 0, 2))
				time.Sleep(40 * time.Second)
				assert.Equal(t, []string{"e 800 scheduled"}, l.ledger())
				time.Sleep(time.Minute)
				assert.Equal(t, []string{"e 800 active"}, l.ledger())
			})
		})
	}
}

func TestACallOfNowRunsOnceItsUnusableIntervalIsOver(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		l.publish("e", asks(startNow, "PT1M", simpleLevel, 99, 2))
		assert.Empty(t, l.ledger())
		time.Sleep(time.Minute + aPoll)
		assert.Equal(t, []string{"e 800 active"}, l.ledger())
	})
}

// nowCall is the model of an event that says "now", in minutes from noon. Its level follows a lead-in of the same length, if it has one.
type nowCall struct {
	called, length, level int
	leadIn                bool
	// name counts the edits that only renamed it.
	name int
}

func (c nowCall) levels() []any {
	if c.leadIn {
		return []any{0, c.level}
	}
	return []any{c.level}
}

func (c nowCall) end() int { return c.called + c.length*len(c.levels()) }

func (c nowCall) idle() bool { return c.level == 0 || c.length == 0 }

func (c nowCall) levelAt(minute int) int {
	if minute < c.end()-c.length || minute >= c.end() {
		return 0
	}
	return c.level
}

// edited is the call after an edit whose meaning is plain, if the dice give one.
func (c nowCall) edited(random *rand.Rand, minute int) (next nowCall, written bool) {
	running := !c.idle() && minute < c.end()
	switch action := random.IntN(8); {
	case action == 0:
		c.name++
	case action == 1:
		c.length = 0
	case action == 2:
		c.level = 0
	case action == 3 && running:
		c.level = 3 - c.level
	case action == 4 && running:
		c.length = 1 + random.IntN(8)
	case action == 5 && c.idle() && (!c.leadIn || minute >= c.end()):
		c = nowCall{minute, 4, 1 + random.IntN(2), c.leadIn, c.name}
	case action == 6 && !c.idle() && minute > c.called+20:
		c.called, c.length = minute, 1+c.length%8
	case action == 7 && !c.idle() && minute > c.called+20:
		c.called = minute
	default:
		return c, false
	}
	return c, true
}

// Each poll has only the event and the ledger, as a new leader has.
func TestRandomEditsOfANowEventLeaveTheLedgerAsAModelHasIt(t *testing.T) {
	grid := config.Grid{SimpleKW: []float64{1, 2}}
	v := &VEN{cfg: Config{Grid: grid}}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		call, editedMin := nowCall{0, 4, 1, seed%2 == 0, 0}, 0
		var state command.State
		for minute := 0; minute < 300; minute += 1 + random.IntN(4) {
			now := at(minute)
			apply := func(e command.Entry) {
				e.At, e.By, e.ClockScale, e.Baseline = now, Sender, 1, command.Baseline{KW: 9}
				_, err := state.Apply(e)
				require.NoError(t, err)
			}
			apply(command.Entry{})
			if next, written := call.edited(random, minute); written && minute > 0 {
				call, editedMin = next, minute
			}
			e := parse(t, "e", asks(startNow, fmt.Sprintf("PT%dM", call.length), simpleLevel, call.levels()...)+fmt.Sprintf(`, "eventName": "%d"`, call.name))
			e.Created, e.Modified = instant{at(0)}, instant{at(editedMin)}

			asked, recorded := demands{noted: memosOf(&state)}, historyOf(state.Commands)
			var err error
			e.called, err = asked.noted.calledAt(e, event{}, recorded["e"], grid, now)
			require.NoError(t, err)
			asked.intervals, err = v.read(e, now)
			require.NoError(t, err)
			asked.pieces = resolve(asked.intervals, now, now.Add(horizon))
			todo := reconcile(asked, recorded, grid, now, 1)
			apply(command.Entry{Memos: asked.noted.changed})
			for _, request := range todo.submit {
				apply(command.Entry{Submit: &request})
			}
			for _, id := range todo.release {
				apply(command.Entry{Release: &id})
			}
			for ahead := minute; ahead < minute+20; ahead++ {
				kw := cutKWAt(state.Commands, at(ahead))
				require.Equal(t, call.levelAt(ahead), int(kw), "seed %d, at %d, for %d: %+v", seed, minute, ahead, call)
			}
		}
	}
}

func TestTheRunningIntervalOfAnIdleTimetableIsFilledInAtOnce(t *testing.T) {
	for name, fields := range map[string]string{
		"longer":       strings.Replace(asks(startNow, "PT1M", simpleLevel, 0, 2), `"id": 11,`, `"id": 11, "intervalPeriod": {"duration": "PT2M"},`, 1),
		"shorter":      strings.Replace(asks(startNow, "PT1M", simpleLevel, 0, 2), `"id": 11,`, `"id": 11, "intervalPeriod": {"duration": "PT30S"},`, 1),
		"and one more": asks(startNow, "PT1M", simpleLevel, 0, 2, 0),
		"and repeated": asks(startNow, "PT1M", simpleLevel, 0, 2) + `, "duration": "PT3M"`,
	} {
		t.Run(name, func(t *testing.T) {
			withLink(t, func(t *testing.T, l *link) {
				l.put("e", asks(startNow, "PT1M", simpleLevel, 0, 0))
				time.Sleep(70 * time.Second)
				l.publish("e", fields)
				assert.Equal(t, []string{"e 800 active"}, l.ledger())
			})
		})
	}
}

func TestAFirstIntervalThatIsFilledInIsANewCallThoughItsStartIsRandom(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		atLevel := func(level int) string {
			return strings.Replace(asks(startNow, "PT1M", simpleLevel, level), `"duration"`, `"randomizeStart": "PT2S", "duration"`, 1)
		}
		l.put("e", atLevel(0))
		time.Sleep(40 * time.Second)
		l.put("e", atLevel(2))
		time.Sleep(40 * time.Second)
		assert.Equal(t, []string{"e 800 active"}, l.ledger())
	})
}

func TestMemosOnReportsPushOutNoCall(t *testing.T) {
	withLink(t, func(t *testing.T, l *link) {
		call := asks(startNow, "PT10S", simpleLevel, 1)
		l.publish("e", call)
		time.Sleep(20 * time.Second)
		l.with(func() { l.interfere = unavailable("/events") })
		noted := l.ven().memos()
		for i := range command.MaxMemos {
			noted.set(fmt.Sprint(sentKey, i), "digest")
		}
		require.NoError(t, l.ven().save(t.Context(), noted))
		l.put("e", call)
		l.with(func() { l.interfere = nil })
		time.Sleep(aPoll)
		assert.Equal(t, []string{"e 400 completed", "e 400 active"}, l.ledger())
	})
}
