package traffic

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// A day table has a row for each client and period. The row gives its lengths, and its rate and burstiness in each window.
const (
	hourS, windowS, periodS = 3600, 600, 6 * 3600
	dayWindows, dayPeriods  = 24 * hourS / windowS, 24 * hourS / periodS
)

// What a day table does not say, and so is assumed.
const (
	// A rate that changes more than jumpFactor-fold between windows is a job starting or stopping. It changes at once.
	jumpFactor = 2
	// A client takes up its next period's lengths within habitS of the period's start.
	habitS = 1800
)

// dayClient is one client through a day.
type dayClient struct {
	client
	rates, gapCVs [dayWindows]float64
	periods       [dayPeriods]*client
	// jumps has, for each window, the share of the way to the next at which a jump would come.
	// habitsS has the time at which the client takes up each period after the first.
	jumps   [dayWindows]float64
	habitsS [dayPeriods - 1]float64
	// due is the wait for its next request, in mean gaps. It is negative until the client has begun.
	due float64
}

// day draws arrivals second by second from clients that grow, shrink, join and leave.
type day struct {
	senders
	clients []*dayClient
	// startS is the run's start on the table's clock, and second the next of the run to be drawn.
	startS, second, durationS float64
	drawn                     []Arrival
}

func newDay(s *scenario.Scenario) (*day, error) {
	options := s.Traffic.Clients
	file, err := scenario.Open(options.Table)
	if err != nil {
		return nil, fmt.Errorf("clients %s: %w", options.Table, err)
	}
	defer file.Close()
	d := &day{senders: newSenders(s), startS: *options.Hour * hourS, durationS: s.DurationS}
	d.clients, err = parseDay(file)
	if err != nil {
		return nil, fmt.Errorf("clients %s: %w", options.Table, err)
	}
	for _, c := range d.clients {
		c.start(s.Seed, 1, options.ToolCallShare)
		for window := range c.jumps {
			c.jumps[window] = c.random.Float64()
		}
		for period := range c.habitsS {
			c.habitsS[period] = float64(period+1)*periodS + (2*c.random.Float64()-1)*habitS
		}
		// Habits last all day, but each hour has requests of its own.
		c.random = rand.New(rand.NewPCG(s.Seed^math.Float64bits(d.startS), xxhash.Sum64String(c.name)))
		c.due = -1
	}
	return d, d.normalize()
}

// normalize gives each workload its share of the day's requests, and the busiest clock hour a mean rate of 1.
func (d *day) normalize() error {
	totals := map[string]float64{}
	for _, c := range d.clients {
		for _, perS := range c.rates {
			totals[c.workload] += perS
		}
	}
	weights, err := d.weights(totals)
	if err != nil {
		return err
	}
	var hours [24]float64
	for _, c := range d.clients {
		for window, perS := range c.rates {
			hours[window*windowS/hourS] += weights[c.workload] * perS * windowS / hourS
		}
	}
	busiest := slices.Max(hours[:])
	for _, c := range d.clients {
		for window := range c.rates {
			c.rates[window] *= weights[c.workload] / busiest
		}
	}
	return nil
}

func (d *day) close() error { return nil }

func (d *day) next() (Arrival, bool, error) {
	for ; len(d.drawn) == 0; d.second++ {
		if d.second >= d.durationS {
			return Arrival{}, false, nil
		}
		for _, c := range d.clients {
			d.drawSecond(c)
		}
		slices.SortFunc(d.drawn, func(a, b Arrival) int { return cmp.Compare(b.AtS, a.AtS) })
	}
	last := len(d.drawn) - 1
	arrival := d.drawn[last]
	d.drawn = d.drawn[:last]
	return arrival, true, nil
}

func (d *day) drawSecond(c *dayClient) {
	share, shape := c.pace(d.startS + d.second)
	perS := share * d.rate.at(d.second)
	if perS == 0 {
		return
	}
	if c.due < 0 { // partway through a gap, or every bursty client would open with a burst
		c.due = c.random.Float64() * distuv.Gamma{Alpha: shape + 1, Beta: shape, Src: c.random}.Rand()
	}
	for c.due < perS {
		habit := c.habit(d.startS + d.second)
		c.prompts, c.outputs, c.maxTokens = habit.prompts, habit.outputs, habit.maxTokens
		d.drawn = append(d.drawn, d.request(&c.client, d.second+c.due/perS))
		c.due += distuv.Gamma{Alpha: shape, Beta: shape, Src: c.random}.Rand()
	}
	c.due -= perS
}

// pace is the client's share of the busiest hour's rate, and the shape of its gaps. Both are measured at the middle of each window.
func (c *dayClient) pace(atS float64) (share, shape float64) {
	place := min(max(atS/windowS-0.5, 0), dayWindows-1)
	window := min(int(place), dayWindows-2)
	before, after, along := c.rates[window], c.rates[window+1], place-float64(window)
	if max(before, after) > jumpFactor*min(before, after) {
		along = min(math.Ceil(max(along-c.jumps[window], 0)), 1)
	}
	return before + along*(after-before), gapShape(c.gapCVs[window+int(math.Round(along))])
}

// habit has the client's lengths at a time: those of its period or, if it has no row there, of the nearest.
func (c *dayClient) habit(atS float64) *client {
	if period, _ := slices.BinarySearch(c.habitsS[:], atS); c.periods[period] != nil {
		return c.periods[period]
	}
	var nearest *client
	leastS := math.Inf(1)
	for period, habit := range c.periods {
		awayS := math.Abs((float64(period)+0.5)*periodS - atS)
		if habit != nil && awayS < leastS {
			nearest, leastS = habit, awayS
		}
	}
	return nearest
}

func parseDay(raw io.Reader) (clients []*dayClient, err error) {
	const fromColumn, maxTokensColumn = 6, 7
	rows, err := newTable(raw, append(slices.Clone(clientColumns), "from_s", "max_tokens"), nil)
	if err == nil {
		err = rows.require(clientWorkload, clientNumber, clientRate, clientGapCV, clientPrompts, clientOutputs, fromColumn)
	}
	if err != nil {
		return nil, err
	}
	for rows.next() {
		row := readClient(rows)
		fromS := rows.whole(fromColumn, 0, (dayPeriods-1)*periodS)
		row.maxTokens = rows.optional(maxTokensColumn, 1, scenario.MaxTokens)
		if fromS%periodS != 0 {
			rows.fail(fromColumn, "0, 21600, 43200 or 64800")
		}
		if rows.err != nil {
			break
		}
		at := slices.IndexFunc(clients, func(c *dayClient) bool { return c.workload == row.workload && c.number == row.number })
		if at < 0 {
			at = len(clients)
			clients = append(clients, &dayClient{client: *row})
		}
		clients[at].periods[fromS/periodS] = row
		copy(clients[at].rates[fromS/windowS:], readWindows(rows, clientRate))
		copy(clients[at].gapCVs[fromS/windowS:], readWindows(rows, clientGapCV))
	}
	return clients, rows.err
}

func readWindows(rows *table, column int) (values []float64) {
	good := true
	for field := range strings.FieldsSeq(rows.text(column)) {
		value, err := rows.parse(field)
		values = append(values, value)
		good = good && err == nil && value >= 0 && !math.IsInf(value, 0)
	}
	if !good || len(values) != periodS/windowS {
		rows.fail(column, fmt.Sprintf("%d numbers, 0 or more", periodS/windowS))
	}
	return values
}
