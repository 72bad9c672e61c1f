package traffic

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/floats"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Generated lengths stop here, so that a prompt and its answer fit a context of 131,072 tokens.
const (
	longestPrompt = 98_304
	longestAnswer = 32_000
)

// generator draws arrivals from a scenario's traffic.
type generator struct {
	traffic   *scenario.Traffic
	durationS float64
	random    *rand.Rand
	rate      rateCurve
	// mixes[0] is in force; the rest are to come.
	mixes   []mix
	routers zipf
	keys    zipf
	// systemPrompts holds their cumulative weights.
	systemPrompts zipf
	// keyLengths multiplies each key's answers.
	keyLengths []float64
	keyNames   []string
	// habits is apart from random, so that tool calls and reasoning leave arrival times and lengths as they were.
	habits *rand.Rand

	// burst holds what the arrivals of the current burst share.
	burst     Arrival
	burstKey  int
	burstSize float64
	// waiting holds the next turn of each conversation. awaited counts those that it has ever held.
	waiting           turnQueue
	sessions, awaited int
}

// turn is a conversation's latest, and when its next is due. If their number was drawn at its start, left more are to come.
type turn struct {
	Arrival
	left int
	// order tells apart those that are due together.
	order int
}

// turnQueue has the turn that is due first at its top, for container/heap.
type turnQueue []*turn

func (q turnQueue) Len() int      { return len(q) }
func (q turnQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q turnQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].AtS, q[j].AtS), q[i].order-q[j].order) < 0
}

func (q *turnQueue) Push(x any) {
	next, _ := x.(*turn)
	*q = append(*q, next)
}

func (q *turnQueue) Pop() any {
	last := len(*q) - 1
	next := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return next
}

type mix struct {
	scenario.Mix
	fromS float64
	rows  lengths
}

func newGenerator(s *scenario.Scenario) (*generator, error) {
	keys := cmp.Or(s.Traffic.Keys, &scenario.Keys{Count: 1})
	g := &generator{
		traffic: s.Traffic, durationS: s.DurationS,
		random:    rand.New(rand.NewPCG(s.Seed, 0x7aff1c)),
		habits:    rand.New(rand.NewPCG(s.Seed, 0x4ab175)),
		rate:      newRateCurve(s),
		routers:   newZipf(s.Fleet.Routers, s.Traffic.RouterSkew),
		keys:      newZipf(keys.Count, keys.Skew),
		burstSize: max(keys.Burst, 1),
	}
	g.keyNames = make([]string, keys.Count)
	for i := range keys.Count {
		if s.Traffic.Keys != nil {
			g.keyNames[i] = "key-" + strconv.Itoa(i)
		}
		g.keyLengths = append(g.keyLengths, lognormal(g.random, keys.LengthSigma))
	}
	if prompts := s.Traffic.SystemPrompts; prompts != nil {
		g.systemPrompts = floats.CumSum(make(zipf, len(prompts.Weights)), prompts.Weights)
	}
	err := g.addMix(0, s.Traffic.Mix)
	for _, event := range s.Events {
		if event.Traffic != nil && err == nil {
			err = g.addMix(event.AtS, event.Traffic.Mix)
		}
	}
	return g, err
}

// addMix lays change over the latest mix. A distribution outranks rows drawn from an earlier file.
func (g *generator) addMix(fromS float64, change scenario.Mix) (err error) {
	var next mix
	if len(g.mixes) > 0 {
		next = g.mixes[len(g.mixes)-1]
	}
	if change.Lengths != "" {
		next.PromptTokens, next.OutputTokens = nil, nil
		next.rows, err = readLengths(change.Lengths)
	}
	next.fromS = fromS
	next.Classes = cmp.Or(change.Classes, next.Classes)
	next.PromptTokens = cmp.Or(change.PromptTokens, next.PromptTokens)
	next.OutputTokens = cmp.Or(change.OutputTokens, next.OutputTokens)
	g.mixes = append(g.mixes, next)
	return err
}

func (g *generator) close() error { return nil }

func (g *generator) next() (Arrival, bool, error) {
	if g.burst.AtS == 0 || g.random.Float64()*g.burstSize < 1 {
		g.startBurst()
	}
	arrival := g.burst
	arrival.PromptTokens, arrival.OutputTokens = g.mixes[0].lengths(g.random, g.keyLengths[g.burstKey])
	if long := g.traffic.LongPrompts; long != nil && g.habits.Float64() < long.Share {
		arrival.PromptTokens = long.From + g.habits.IntN(long.To-long.From+1)
	}
	if prompts := g.traffic.SystemPrompts; prompts != nil {
		arrival.SystemPrompt, arrival.SystemTokens = "system-"+strconv.Itoa(g.systemPrompts.draw(g.habits)), prompts.Tokens
		arrival.PromptTokens += prompts.Tokens
	}
	if g.traffic.Sessions != nil {
		g.joinSession(&arrival)
	}
	arrival.PromptBytes = textBytes(arrival.PromptTokens, cmp.Or(g.traffic.BytesPerToken, BytesPerToken))
	if calls := g.traffic.ToolCalls; calls != nil && g.habits.Float64() < calls.Share {
		arrival.ToolCallTokens = min(calls.Tokens, arrival.OutputTokens)
	}
	if g.traffic.ReasoningShare > 0 && g.habits.Float64() < g.traffic.ReasoningShare {
		arrival.Effort = "high"
	}
	return arrival, true, nil
}

func (g *generator) startBurst() {
	atS := g.rate.advance(g.burst.AtS, g.random.ExpFloat64()*g.burstSize, g.durationS)
	for len(g.mixes) > 1 && g.mixes[1].fromS <= atS {
		g.mixes = g.mixes[1:]
	}
	g.burst = Arrival{AtS: atS, Class: classAt(g.mixes[0].Classes, g.random.Float64()), MaxTokens: g.traffic.MaxTokens}
	g.burstKey = g.keys.draw(g.random)
	g.burst.Key, g.burst.Router = g.keyNames[g.burstKey], g.routers.draw(g.random)
}

// joinSession makes the arrival the next turn of a conversation that is due, or else the first of a new one.
func (g *generator) joinSession(arrival *Arrival) {
	sessions, left := g.traffic.Sessions, 0
	if len(g.waiting) > 0 && g.waiting[0].AtS <= arrival.AtS {
		earlier := g.waiting[0]
		heap.Pop(&g.waiting)
		left = earlier.left - 1
		arrival.Session, arrival.Class, arrival.Key, arrival.SystemPrompt = earlier.Session, earlier.Class, earlier.Key, earlier.SystemPrompt
		messageTokens := arrival.PromptTokens - arrival.SystemTokens
		if sessions.LaterTokens != nil {
			messageTokens = drawTokens(g.habits, sessions.LaterTokens, 1, longestPrompt)
		}
		arrival.PromptTokens = max(min(messageTokens+earlier.PromptTokens+earlier.AnswerTokens(), longestPrompt), arrival.SystemTokens)
	} else {
		g.sessions++
		arrival.Session = "s" + strconv.Itoa(g.sessions)
		if spread := sessions.TurnsSpread; spread > 0 {
			left = int(sessions.Turns) - 1 - spread + g.habits.IntN(2*spread+1)
		}
	}
	if left > 0 || sessions.TurnsSpread == 0 && g.random.Float64()*sessions.Turns >= 1 {
		g.await(&turn{Arrival: *arrival, left: left})
	}
}

// await keeps a conversation until its next turn is due.
func (g *generator) await(next *turn) {
	next.AtS += g.traffic.Sessions.GapS
	if thinkS := g.traffic.Sessions.ThinkS; thinkS > 0 {
		next.AtS += thinkS * g.habits.ExpFloat64()
	}
	g.awaited++
	next.order = g.awaited
	heap.Push(&g.waiting, next)
}

// classAt turns a draw from 0 up to 1 into a class.
func classAt(c *scenario.Classes, draw float64) larkspur.Class {
	draw *= c.Large + c.Small + c.Flex
	switch {
	case draw < c.Large:
		return larkspur.ClassLarge
	case draw < c.Large+c.Small:
		return larkspur.ClassSmall
	default:
		return larkspur.ClassFlex
	}
}

func (m *mix) lengths(random *rand.Rand, outputFactor float64) (prompt, output int) {
	if m.rows != nil {
		row := m.rows.draw(random)
		prompt, output = row.Prompt, max(1, int(math.Round(float64(row.Output)*outputFactor)))
	}
	if m.PromptTokens != nil {
		prompt = drawTokens(random, m.PromptTokens, 1, longestPrompt)
	}
	if m.OutputTokens != nil {
		output = drawTokens(random, m.OutputTokens, outputFactor, longestAnswer)
	}
	return prompt, output
}

func drawTokens(random *rand.Rand, d *scenario.Lognormal, factor float64, longest int) int {
	tokens := math.Round(d.Mean * factor * lognormal(random, d.Sigma))
	return int(max(1, min(tokens, float64(cmp.Or(d.Max, max(longest, int(d.Mean)))))))
}

// lognormal has a mean of 1.
func lognormal(random *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
}

// zipf holds cumulative weights. The standard library's needs an exponent above 1.
type zipf []float64

func newZipf(count int, exponent float64) zipf {
	z, sum := make(zipf, count), 0.0
	for i := range z {
		sum += math.Pow(float64(i+1), -exponent)
		z[i] = sum
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	index, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return index
}
