package traffic

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// The workloads of a client table. Light clients send the small class; the others send large and flex.
const (
	chatWorkload      = "chat"
	lightWorkload     = "light"
	reasoningWorkload = "reasoning"
)

var (
	workloads     = []string{chatWorkload, lightWorkload, reasoningWorkload}
	clientColumns = []string{"workload", "client", "requests_per_s", "gap_cv", "prompt_quantiles", "output_quantiles"}
)

// The positions of clientColumns.
const (
	clientWorkload = iota
	clientNumber
	clientRate
	clientGapCV
	clientPrompts
	clientOutputs
)

// What the table does not say, and so is assumed.
const (
	leastGapCV, mostGapCV = 0.5, 4.0
	longestClientPrompt   = 32_768
	longestToolCall       = 1000
	// Each client's text has from leastBytesPerToken to twice that, and each request is within textSpread of it.
	leastBytesPerToken = 2.5
	textSpread         = 0.15
)

// client is one row of the table.
type client struct {
	workload         string
	number           int
	perS, gapCV      float64
	prompts, outputs []float64
	// maxTokens is what it sends as max_tokens, or 0.
	maxTokens int

	name          string
	random        *rand.Rand
	gaps          distuv.Gamma
	effort        string
	callsTools    bool
	bytesPerToken float64
	// next is when it next sends, counted in the whole site's expected arrivals, so that changes of rate apply.
	next float64
}

// senders is what all of a scenario's clients have in common.
type senders struct {
	traffic *scenario.Traffic
	rate    rateCurve
	routers zipf
	// keys has a generator of its own, so that keys_each changes only the requests' keys.
	keys *rand.Rand
}

func newSenders(s *scenario.Scenario) senders {
	return senders{s.Traffic, newRateCurve(s), newZipf(s.Fleet.Routers, s.Traffic.RouterSkew), rand.New(rand.NewPCG(s.Seed, 0x6e75))}
}

// weights turns a table's rates, which sum to totals in each workload, into shares of the site's requests.
func (m *senders) weights(totals map[string]float64) (map[string]float64, error) {
	classes, options := m.traffic.Classes, m.traffic.Clients
	weights := map[string]float64{
		lightWorkload:     classes.Small,
		chatWorkload:      (classes.Large + classes.Flex) * (1 - options.ReasoningShare),
		reasoningWorkload: (classes.Large + classes.Flex) * options.ReasoningShare,
	}
	for _, workload := range workloads {
		if weights[workload] == 0 {
			continue
		}
		if totals[workload] == 0 {
			return nil, fmt.Errorf("clients %s: the traffic needs a %s client, and there is none", options.Table, workload)
		}
		weights[workload] /= totals[workload]
	}
	return weights, nil
}

// clientMix draws arrivals from measured clients, each with its own share, clumping and lengths.
type clientMix struct {
	senders
	durationS float64
	// clients are in the order in which they next send.
	clients       []*client
	expected, atS float64
}

func newClientMix(s *scenario.Scenario) (*clientMix, error) {
	options := s.Traffic.Clients
	clients, err := readClients(options.Table)
	if err != nil {
		return nil, fmt.Errorf("clients %s: %w", options.Table, err)
	}
	if options.Draw != 0 {
		clients = redraw(clients, options.Draw)
	}
	totals := map[string]float64{}
	for _, c := range clients {
		totals[c.workload] += c.perS
	}
	m := &clientMix{senders: newSenders(s), durationS: s.DurationS}
	weights, err := m.weights(totals)
	if err != nil {
		return nil, err
	}
	for _, c := range clients {
		if share := weights[c.workload] * c.perS; share > 0 {
			c.start(s.Seed, share, options.ToolCallShare)
			m.schedule(c)
		}
	}
	l := options.Lengthen
	if l != nil && !slices.ContainsFunc(m.clients, func(c *client) bool { return c.name == l.Client }) {
		return nil, fmt.Errorf("clients %s: lengthen names %q, which sends nothing", options.Table, l.Client)
	}
	return m, nil
}

// redraw samples each workload's clients with replacement and numbers them afresh, which gives another site of the same kind.
func redraw(clients []*client, seed uint64) (drawn []*client) {
	random := rand.New(rand.NewPCG(seed, 0xc11e))
	byWorkload := map[string][]*client{}
	for _, c := range clients {
		byWorkload[c.workload] = append(byWorkload[c.workload], c)
	}
	for number, c := range clients {
		peers := byWorkload[c.workload]
		picked := *peers[random.IntN(len(peers))]
		picked.number = number
		drawn = append(drawn, &picked)
	}
	return drawn
}

func (c *client) start(seed uint64, share, toolCallShare float64) {
	c.name = c.workload + "-" + strconv.Itoa(c.number)
	c.random = rand.New(rand.NewPCG(seed, xxhash.Sum64String(c.name)))
	shape := gapShape(c.gapCV)
	c.gaps = distuv.Gamma{Alpha: shape, Beta: shape * share, Src: c.random}
	c.bytesPerToken = leastBytesPerToken * math.Exp2(c.random.Float64())
	if c.workload == reasoningWorkload && c.number%2 == 1 {
		c.effort = "high"
	}
	// Habits go by number, so that every seed has the same site: at a fifth, every fifth client calls tools.
	percentile := c.number%5*20 + c.number/5%20
	c.callsTools = float64(percentile) < math.Round(100*toolCallShare)
}

// gapShape is the shape of the gamma distribution that has this coefficient of variation.
func gapShape(gapCV float64) float64 { return math.Pow(min(max(gapCV, leastGapCV), mostGapCV), -2) }

func (m *clientMix) schedule(c *client) {
	c.next += c.gaps.Rand()
	at, _ := slices.BinarySearchFunc(m.clients, c.next, func(other *client, next float64) int { return cmp.Compare(other.next, next) })
	m.clients = slices.Insert(m.clients, at, c)
}

func (m *clientMix) close() error { return nil }

func (m *clientMix) next() (Arrival, bool, error) {
	c := m.clients[0]
	m.atS, m.expected = max(m.atS, m.rate.advance(m.atS, c.next-m.expected, m.durationS)), c.next
	m.clients = slices.Delete(m.clients, 0, 1)
	m.schedule(c)
	return m.request(c, m.atS), true, nil
}

// request draws one of a client's requests.
func (m *senders) request(c *client, atS float64) Arrival {
	a := Arrival{
		AtS: atS, Class: larkspur.ClassSmall, MaxTokens: cmp.Or(m.traffic.MaxTokens, c.maxTokens),
		Effort: c.effort, Router: m.routers.draw(c.random),
		PromptTokens: c.length(c.prompts, longestClientPrompt), OutputTokens: c.length(c.outputs, longestAnswer),
	}
	options := m.traffic.Clients
	if l := options.Lengthen; l != nil && l.Client == c.name && a.AtS >= l.AtS {
		a.OutputTokens = min(max(int(l.Factor*float64(a.OutputTokens)), 1), longestAnswer)
	}
	classes := m.traffic.Classes
	if c.workload != lightWorkload {
		a.Class = larkspur.ClassLarge
		if c.random.Float64()*(classes.Large+classes.Flex) < classes.Flex {
			a.Class = larkspur.ClassFlex
		}
	}
	a.PromptBytes = textBytes(a.PromptTokens, c.bytesPerToken*(1+textSpread*(2*c.random.Float64()-1)))
	if c.callsTools {
		a.ToolCallTokens = min(a.OutputTokens/2, longestToolCall)
	}
	switch options.KnownBy {
	case scenario.KnownBySystemPrompt:
		a.SystemPrompt = c.name
	case scenario.KnownByUser:
		a.User = m.alias(c)
	case scenario.KnownByNothing:
	default:
		a.Key = m.alias(c)
		if options.NewKeysAtS > 0 && a.AtS >= options.NewKeysAtS {
			a.Key += "-new"
		}
	}
	return a
}

// alias draws one of the names under which a client sends.
func (m *senders) alias(c *client) string {
	if each := m.traffic.Clients.KeysEach; each > 0 {
		return c.name + "-" + strconv.Itoa(m.keys.IntN(each))
	}
	return c.name
}

func (c *client) length(quantiles []float64, longest int) int {
	return min(longest, tokensAt(quantiles, c.random.Float64()))
}

func readClients(path string) ([]*client, error) {
	file, err := scenario.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseClients(file)
}

func parseClients(raw io.Reader) (clients []*client, err error) {
	rows, err := newTable(raw, clientColumns, nil)
	if err == nil {
		err = rows.require()
	}
	if err != nil {
		return nil, err
	}
	for rows.next() {
		c := readClient(rows)
		c.perS, c.gapCV = rows.number(clientRate), rows.number(clientGapCV)
		clients = append(clients, c)
	}
	return clients, rows.err
}

// readClient reads all of a row but its rate and burstiness.
func readClient(rows *table) *client {
	c := &client{workload: strings.ToLower(rows.text(clientWorkload)), number: rows.whole(clientNumber, 0, math.MaxInt32)}
	if !slices.Contains(workloads, c.workload) {
		rows.fail(clientWorkload, "chat, light or reasoning")
	}
	c.prompts = readQuantiles(rows, clientPrompts)
	c.outputs = readQuantiles(rows, clientOutputs)
	return c
}
