package keytable

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/longtest"
)

// The model explores every order of events for one key, on the real Table. A client may give up a try, or take any run
// for dead, at any time. Time may pass, and the table may be replaced by a blank one. In place of a network that loses,
// delays and repeats messages it has a worse one, which may deliver any Op about any run from any try that has begun.

var modelRuns = flag.Int("model-runs", 3, "how many runs the exhaustive model may start")

const (
	modelClients, modelTries = 2, 2
	// Time passes in steps of stepS, so that KeepS takes two and LeaseS three.
	stepS, keepSteps = KeepS/2 + 1, 2
)

// tableState is a table of one key, with its times counted from now.
type tableState struct {
	row      row
	opensInS uint32
}

// rules are the table's and the routers'. The weakened ones each break one.
type rules struct {
	apply                                  func(*Table, *Op) Result
	skipsFinish, opensBlank, confirmsEarly bool
	// ticksPerStep is more than stepS for a table whose time runs fast.
	ticksPerStep int
}

type phase uint8

const (
	starting phase = iota
	asking
	reading
	whole
)

type modelClient struct {
	try   uint8
	phase phase
	run   uint8
	// asked is the Op whose reply it waits for.
	asked uint16
}

type world struct {
	table   uint16
	clients [modelClients]modelClient
	runs    uint8
	// answer is the last run that a client got whole, and answerSteps the time since the first did.
	answer, answerSteps uint8
}

type model struct {
	rules
	// Tables and Ops are numbered, and what the real table does with each pair is remembered.
	tables  []tableState
	ops     []Op
	numbers map[any]int
	effects map[[2]int]effect

	seen       map[world]bool
	queue      []world
	twoAnswers bool
	// laterAnswers counts the steps in which a key got another answer after its first had lapsed.
	laterAnswers int
}

type effect struct {
	table  uint16
	result Result
}

func number[T comparable](m *model, all *[]T, value T) int {
	if _, known := m.numbers[value]; !known {
		m.numbers[value], *all = len(*all), append(*all, value)
	}
	return m.numbers[value]
}

func (m *model) numberOf(t *Table) uint16 {
	state := tableState{opensInS: t.OpensInS()}
	if at, found := t.rows.index[Key{}]; found {
		state.row = *t.rows.read(at)
		state.row.lapses, state.row.turn, state.row.place = state.row.lapses-t.now, 0, 0
	}
	return uint16(number(m, &m.tables, state))
}

// act does an Op, or with none lets a step of time pass.
func (m *model) act(table uint16, op *Op) effect {
	key := [2]int{int(table), -1}
	if op != nil {
		key[1] = number(m, &m.ops, *op)
	}
	done, known := m.effects[key]
	if known {
		return done
	}
	t, state := New(), m.tables[table]
	if t.opens = state.opensInS; state.row.run != 0 {
		state.row.place, t.tenants[0] = t.places.add(""), 1
		t.listLapse(t.rows.add(state.row), state.row.lapses)
	}
	if op == nil {
		t.pass(m.ticksPerStep)
	} else {
		done.result = m.apply(t, op)
	}
	done.table = m.numberOf(t)
	m.effects[key] = done
	return done
}

func (m *model) reach(w world) {
	if !m.seen[w] {
		m.seen[w], m.queue = true, append(m.queue, w)
	}
}

func (m *model) explore() {
	m.reach(world{table: m.numberOf(opened()), clients: [modelClients]modelClient{{try: 1}, {try: 1}}})
	for ; len(m.queue) > 0 && !m.twoAnswers; m.queue = m.queue[1:] {
		m.stepWorld(m.queue[0])
		for i := range modelClients {
			m.stepClient(m.queue[0], i)
		}
	}
}

func (m *model) stepWorld(w world) {
	with := func(op Op) {
		next := w
		next.table = m.act(w.table, &op).table
		m.reach(next)
	}
	current := m.tables[w.table].row.run
	for i, c := range w.clients {
		for number := range uint32(c.try) {
			for run := range RunID(w.runs) {
				for _, verb := range []Verb{Claim, Move, Finish, Renew} {
					with(Op{Verb: verb, From: current, Run: run + 1, Try: Try{uint64(i + 1), number + 1}, Copies: uint8(i)}) // the second client relocates
				}
			}
		}
	}
	with(Op{Verb: Release, Run: current})
	with(Op{Verb: Keep, Run: current})
	if m.confirmsEarly || current == RunID(w.answer) {
		with(Op{Verb: Confirm, Run: current})
	}

	later := w
	later.table, later.answerSteps = m.act(w.table, nil).table, min(w.answerSteps+1, keepSteps)
	m.reach(later)

	blank := New()
	if m.opensBlank {
		blank.Open()
	}
	w.table = m.numberOf(blank)
	m.reach(w)
}

func (m *model) stepClient(w world, i int) {
	c := w.clients[i]
	send := func(op Op, runs uint8) {
		op.Try = Try{Call: uint64(i + 1), Number: uint32(c.try)}
		next, at := w, number(m, &m.ops, op)
		next.clients[i], next.runs = modelClient{try: c.try, phase: asking, asked: uint16(at)}, runs
		m.reach(next)
	}
	if c.phase != whole && c.try < modelTries {
		next := w
		next.clients[i] = modelClient{try: c.try + 1}
		m.reach(next)
	}
	switch fresh := RunID(w.runs + 1); {
	case c.phase == starting && int(fresh) <= *modelRuns:
		send(Op{Verb: Claim, Run: fresh}, w.runs+1)
	case c.phase == reading:
		send(Op{Verb: Finish, Run: RunID(c.run)}, w.runs)
		if int(fresh) <= *modelRuns {
			send(Op{Verb: Move, From: RunID(c.run), Run: fresh}, w.runs+1)
		}
		if m.skipsFinish {
			m.end(w, i, c.run)
		}
	case c.phase == asking:
		op := m.ops[c.asked]
		done := m.act(w.table, &op)
		switch w.table = done.table; {
		case done.result.Outcome == Done && op.Verb == Finish:
			m.end(w, i, uint8(op.Run))
		case done.result.Outcome == Absent:
			send(Op{Verb: Claim, Run: op.Run}, w.runs)
		case done.result.Outcome != Closed:
			w.clients[i] = modelClient{try: c.try, phase: reading, run: uint8(done.result.Record.Run)}
			m.reach(w)
		}
	}
}

// end sends a client the end of a run.
func (m *model) end(w world, i int, run uint8) {
	if w.answer != 0 && w.answer != run {
		m.twoAnswers = m.twoAnswers || w.answerSteps < keepSteps
		m.laterAnswers++
	}
	if w.answer != run {
		w.answer, w.answerSteps = run, 0
	}
	w.clients[i] = modelClient{try: w.clients[i].try, phase: whole}
	m.reach(w)
}

func explored(weaken func(*rules)) *model {
	m := &model{
		rules:   rules{apply: (*Table).Apply, ticksPerStep: stepS},
		numbers: map[any]int{}, effects: map[[2]int]effect{}, seen: map[world]bool{},
	}
	weaken(&m.rules)
	m.explore()
	return m
}

func TestNoOrderOfEventsGivesAKeyTwoAnswers(t *testing.T) {
	t.Parallel()
	m := explored(func(*rules) {})
	t.Logf("%d states, %d of the table", len(m.seen), len(m.tables))
	assert.False(t, m.twoAnswers)
	assert.Positive(t, m.laterAnswers, "a key is free again once its answer has lapsed")
}

// before weakens the table by changing its one row before an Op of a verb.
func before(verb Verb, change func(r *row, op *Op)) func(*rules) {
	return func(weak *rules) {
		weak.apply = func(t *Table, op *Op) Result {
			if at, found := t.rows.index[op.Key]; found && op.Verb == verb {
				change(t.rows.write(at), op)
			}
			return t.Apply(op)
		}
	}
}

func TestEachWeakenedRuleGivesTwoAnswers(t *testing.T) {
	longtest.Only(t)
	for name, weaken := range map[string]func(*rules){
		"an end needs no Finish":                 func(r *rules) { r.skipsFinish = true },
		"a blank table opens at once":            func(r *rules) { r.opensBlank = true },
		"Confirm comes before the end is sent":   func(r *rules) { r.confirmsEarly = true },
		"ticks come too fast":                    func(r *rules) { r.ticksPerStep = 2 * stepS },
		"Move ignores a Finish":                  before(Move, func(r *row, _ *Op) { r.finished = false }),
		"Release ignores a Finish":               before(Release, func(r *row, _ *Op) { r.finished = false }),
		"Finish takes a run that is not current": before(Finish, func(r *row, op *Op) { r.run = op.Run }),
		"Move ignores the try's number":          before(Move, func(r *row, _ *Op) { r.number = 0 }),
		"a second reader is not recorded":        before(Finish, func(r *row, _ *Op) { r.finished = false }),
		"only the first Finish starts KeepS":     before(Finish, func(r *row, _ *Op) { r.confirmed = r.finished }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.True(t, explored(weaken).twoAnswers)
		})
	}
}
