package traffic

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const (
	// agentContextTokens bounds a prompt and its answer together.
	agentContextTokens = 131_072
	// An ordinary answer takes these, by which turns that go by the clock are timed. They are assumed.
	usualFirstS, usualPromptTokenS, usualTokenS = 0.2, 0.00007, 0.03
)

// agents draws the turns of coding agents. New ones start at random, and those that started before the scenario are drawn
// as they would be at its start, so that the rate is steady once the warm-up is over.
type agents struct {
	*scenario.Agents
	traffic *scenario.Traffic
	events  []scenario.Event
	random  *rand.Rand
	routers zipf
	keys    zipf

	// due holds every agent that has a turn left within the scenario.
	due       agentQueue
	durationS float64
	// nextStartS is when the next agent starts, and started counts those that have.
	nextStartS float64
	started    int
}

// agent is one conversation, at its next turn.
type agent struct {
	// random is its own, so that an event changes no other agent's turns, nor this one's lengths.
	random *rand.Rand
	// Arrival has what all of its turns share, and the next one's time, pause and prompt.
	Arrival
	number, key, context int
	// unreadTokens of the prompt are new to the context.
	unreadTokens  int
	bytesPerToken float64
	// joinsS is when its turns begin to be sent, and lastS when the last one was due.
	joinsS, lastS float64
	unattended    bool
}

func newAgents(s *scenario.Scenario) *agents {
	keys := cmp.Or(s.Traffic.Keys, &scenario.Keys{Count: 1})
	g := &agents{
		Agents: s.Traffic.Agents, traffic: s.Traffic, durationS: s.DurationS, random: rand.New(rand.NewPCG(s.Seed, 0xa9e275)),
		routers: newZipf(s.Fleet.Routers, s.Traffic.RouterSkew), keys: newZipf(keys.Count, keys.Skew),
	}
	for i, event := range s.Events {
		if event.Agents != nil {
			g.events = append(g.events, event)
			g.startHerd(&s.Events[i], rand.New(rand.NewPCG(s.Seed, 0x4e2d+uint64(i))))
		}
	}
	g.startEarlier()
	g.nextStartS = g.startGapS()
	return g
}

func (g *agents) startGapS() float64 { return g.random.ExpFloat64() * g.Turns / g.traffic.Rate }

func (g *agents) newAgent(random *rand.Rand, atS float64) *agent {
	g.started++
	a := &agent{random: rand.New(rand.NewPCG(random.Uint64(), 0)), number: g.started, key: g.keys.draw(random), lastS: math.Inf(-1)}
	a.AtS, a.Class, a.bytesPerToken = atS, classAt(g.traffic.Classes, random.Float64()), leastBytesPerToken*math.Exp2(random.Float64())
	if random.Float64() < g.traffic.ReasoningShare {
		a.Effort = "high"
	}
	g.newContext(a, drawTokens(a.random, g.traffic.PromptTokens, 1, g.CompactAtTokens))
	return a
}

func (g *agents) startHerd(event *scenario.Event, random *rand.Rand) {
	for range event.Agents.Start {
		a := g.newAgent(random, event.AtS+random.Float64()*event.Agents.ForS)
		a.key, a.unattended = event.Agents.Key, true
		heap.Push(&g.due, a)
	}
}

// startEarlier goes through the turns of the time before the scenario, and keeps the agents whose next turn falls within it.
// As any turn may be an agent's last, the number of its earlier turns has the same distribution as that of its later ones.
func (g *agents) startEarlier() {
	const longestAnswerS = longestAnswer * usualTokenS
	for atS := -scenario.MaxPauseS - longestAnswerS; atS < 0; atS += g.random.ExpFloat64() / g.traffic.Rate {
		answerTokens, callsTool := g.drawAnswer(g.random)
		nextS := atS + usualFirstS + usualTokenS*float64(answerTokens) + g.drawPauseS(g.random, callsTool)
		if nextS < 0 || nextS >= g.durationS || g.isLast(g.random) {
			continue
		}
		a := g.newAgent(g.random, nextS)
		for grows := true; grows; grows = !g.isLast(a.random) {
			answerTokens, _ = g.drawAnswer(a.random)
			g.grow(a, answerTokens)
		}
		a.joinsS = g.random.Float64() * g.WarmUpS
		heap.Push(&g.due, a)
	}
}

func (g *agents) isLast(random *rand.Rand) bool { return random.Float64()*g.Turns < 1 }

func (g *agents) drawAnswer(random *rand.Rand) (tokens int, callsTool bool) {
	return drawTokens(random, g.traffic.OutputTokens, 1, longestAnswer), random.Float64() < g.ToolCallShare
}

// drawPauseS takes the logarithm of a pause to be linear in a normal deviate, between its percentiles and beyond them.
func (g *agents) drawPauseS(random *rand.Rand, callsTool bool) float64 {
	p, z := g.UserPauseS, random.NormFloat64()
	if callsTool {
		p = g.ToolPauseS
	}
	deviates, pausesS := [...]float64{-1.2816, 0, 0.6745, 1.2816, 2.3263}, [...]float64{p.P10, p.P50, p.P75, p.P90, p.P99}
	at := sort.SearchFloat64s(deviates[1:len(deviates)-1], z)
	part := (z - deviates[at]) / (deviates[at+1] - deviates[at])
	return min(pausesS[at]*math.Pow(pausesS[at+1]/pausesS[at], part), scenario.MaxPauseS)
}

func (g *agents) newContext(a *agent, tokens int) {
	a.context++
	a.PromptTokens = min(tokens, g.CompactAtTokens)
	a.unreadTokens = a.PromptTokens
}

// grow makes the agent's prompt that of the turn after an answer.
func (g *agents) grow(a *agent, answerTokens int) {
	a.unreadTokens = answerTokens + drawTokens(a.random, g.AddedTokens, 1, longestPrompt)
	a.PromptTokens += a.unreadTokens
	if a.random.Float64() < g.NewContextShare {
		g.newContext(a, drawTokens(a.random, g.traffic.PromptTokens, 1, g.CompactAtTokens))
	} else if over := a.PromptTokens - g.CompactAtTokens; over > 0 {
		g.newContext(a, g.CompactToTokens+over)
	}
}

func (g *agents) close() error { return nil }

func (g *agents) next() (Arrival, bool, error) {
	for {
		for g.nextStartS < g.durationS && (len(g.due) == 0 || g.nextStartS <= g.due[0].AtS) {
			heap.Push(&g.due, g.newAgent(g.random, g.nextStartS))
			g.nextStartS += g.startGapS()
		}
		if len(g.due) == 0 {
			return Arrival{}, false, nil
		}
		a := g.due[0]
		turn, goesOn := g.takeTurn(a)
		if goesOn && a.AtS < g.durationS {
			heap.Fix(&g.due, 0)
		} else {
			heap.Pop(&g.due)
		}
		if turn.AtS >= a.joinsS {
			return turn, true, nil
		}
	}
}

// takeTurn returns the agent's next turn, and moves it on to the one after, if it has one.
func (g *agents) takeTurn(a *agent) (turn Arrival, goesOn bool) {
	if g.losesContext(a) {
		g.newContext(a, a.PromptTokens)
	}
	answerTokens, callsTool := g.drawAnswer(a.random)
	turn = a.Arrival
	turn.OutputTokens, turn.ToolCallTokens = min(answerTokens, agentContextTokens-a.PromptTokens), 1 // an agent always offers its tools
	if callsTool {
		turn.ToolCallTokens = max(1, min(turn.OutputTokens/2, longestToolCall))
	}
	turn.PromptBytes, turn.Router = textBytes(a.PromptTokens, a.bytesPerToken), g.routers.draw(a.random)
	turn.Session, turn.Key = "a"+strconv.Itoa(a.number)+"-"+strconv.Itoa(a.context), "key-"+strconv.Itoa(a.key)

	endS := a.AtS + usualFirstS + usualPromptTokenS*float64(a.unreadTokens) + usualTokenS*float64(turn.OutputTokens)
	pauseS, hangDraw := g.drawPauseS(a.random, callsTool), a.random.Float64()
	a.lastS, a.AtS = a.AtS, endS+pauseS
	if a.Pauses, a.PauseS = g.ClosedLoop && turn.AtS >= a.joinsS, 0; a.Pauses {
		a.PauseS = pauseS
	}
	if callsTool {
		g.hang(a, hangDraw)
	}
	g.grow(a, turn.OutputTokens)
	return turn, !g.isLast(a.random) && (callsTool || !a.unattended)
}

// hang holds back a tool's result, if an event has it hang. The turn then goes by the clock, so that all such turns come together.
func (g *agents) hang(a *agent, draw float64) {
	for i := range g.events {
		event := &g.events[i]
		if untilS := event.AtS + event.Agents.ForS; draw < event.Agents.HangShare && event.AtS <= a.AtS && a.AtS < untilS {
			a.AtS, a.Pauses, a.PauseS = untilS, false, 0
		}
	}
}

// losesContext reports whether an event has changed the start of the agent's prompt since its last turn.
func (g *agents) losesContext(a *agent) bool {
	for i := range g.events {
		event := &g.events[i]
		if event.Agents.NewContexts && event.Agents.Key == a.key && event.AtS <= a.AtS && a.lastS < event.AtS+event.Agents.ForS {
			return true
		}
	}
	return false
}

// agentQueue orders agents by their next turns, for container/heap.
type agentQueue []*agent

func (q agentQueue) Len() int           { return len(q) }
func (q agentQueue) Less(i, j int) bool { return q[i].AtS < q[j].AtS }
func (q agentQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

func (q *agentQueue) Push(x any) {
	a, _ := x.(*agent)
	*q = append(*q, a)
}

func (q *agentQueue) Pop() any {
	last := len(*q) - 1
	a := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return a
}
