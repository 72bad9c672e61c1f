package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var claimSeeds = flag.Uint64("claim-seeds", longtest.Seeds[uint64](12), "how many random histories of an operator's verbs to play")

const truthPeriod = 100 * time.Millisecond

// truth is what the area has really cut. A site whose controller is down goes on as it was.
type truth struct {
	sites []console

	mu     sync.Mutex
	lastKW [2]float64
	// cutKWh is since the history began, and mostKW since the last verb did.
	cutKWh, mostKW float64
}

func (w *truth) measure(over time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, site := range w.sites {
		if kw, up := site.CutKW(); up {
			w.lastKW[i] = kw
		}
	}
	w.cutKWh += (w.lastKW[0] + w.lastKW[1]) * over.Hours()
	w.mostKW = max(w.mostKW, w.lastKW[0]+w.lastKW[1])
}

// claims is an operator who checks all that the command line says.
type claims struct {
	t     *testing.T
	dice  *rand.Rand
	sites []console
	truth truth
	giver console
	// given has the ids of the calls, each of which replaces the one before.
	given []string
}

// A call is given, replaced, released and reported at any site, among lost sites, partitions and clocks that are ahead or behind.
func TestNoExitCodeOrFigureOfACallClaimsMoreThanIsTrue(t *testing.T) {
	for seed := range *claimSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withSites(t, func(t *testing.T, east, one, two console) {
				c := &claims{t: t, dice: rand.New(rand.NewPCG(seed, 1)), sites: []console{east, one, two}}
				c.truth.sites, c.giver = c.sites[1:], c.pick()
				go east.Node(east.Names[0]).Clock.Every(t.Context(), truthPeriod.Seconds(), func() { c.truth.measure(truthPeriod) })
				for range 3 {
					c.steps(c.dice.IntN(6))
					c.call()
				}
				c.steps(6)
				c.release(c.pick())
				c.steps(6)
				for _, site := range c.sites {
					c.mend(site)
				}
				time.Sleep(30 * time.Second)
				c.release(c.giver)
				time.Sleep(30 * time.Second)
				for _, site := range c.sites {
					site.holds()
					c.report(site)
				}
			})
		})
	}
}

func (c *claims) pick() console { return c.sites[c.dice.IntN(len(c.sites))] }

func (c *claims) mend(site console) {
	site.CutOff.Store(false)
	if site.Skew.Store(0); !site.Up() {
		site.Reboot(0)
	}
}

func (c *claims) steps(count int) {
	wrong := []time.Duration{3 * time.Hour, -3 * time.Hour, 40 * time.Second, -40 * time.Second}
	for range count {
		site, roll, skew := c.pick(), c.dice.IntN(12), wrong[c.dice.IntN(len(wrong))]
		c.t.Log(time.Now().UTC().Format(time.TimeOnly), site.Location.Site, "roll:", roll, "skew:", skew)
		switch {
		case roll < 3 || !site.Up():
			c.mend(site)
		case roll == 3:
			site.Halt()
		case roll == 4:
			site.CutOff.Store(true)
		case roll == 5:
			site.Reboot(skew)
		case roll == 6:
			site.Skew.Store(int64(skew))
		case roll < 9:
			c.status(site)
		default:
			c.report(site)
		}
		time.Sleep(time.Duration(c.dice.IntN(12000)) * time.Millisecond)
	}
}

// say runs a verb, and decodes what it prints, if anything. It returns the deepest true cut meanwhile.
func (c *claims) say(at console, line string, printed any) (code int, mostKW float64) {
	if !at.Up() {
		at.Reboot(0)
	}
	c.truth.mu.Lock()
	c.truth.mostKW = 0
	c.truth.mu.Unlock()
	c.truth.measure(0)
	stdout, problem, code := at.try(line + " --json")
	c.t.Log(time.Now().UTC().Format(time.TimeOnly), at.Location.Site, line, "exits with", code, problem)
	if stdout != "" {
		require.NoError(c.t, json.Unmarshal([]byte(stdout), printed))
	}
	c.truth.measure(0)
	c.truth.mu.Lock()
	defer c.truth.mu.Unlock()
	return code, c.truth.mostKW
}

// holders counts the area's sites that run and hold a part of a call, and those that run and hold none.
func (c *claims) holders(id string) (with, without int) {
	for _, site := range c.sites[1:] {
		if !site.Up() {
			continue
		}
		without++
		for _, part := range site.OpenParts() {
			if part.Origin.ID == id {
				with, without = with+1, without-1
			}
		}
	}
	return with, without
}

func (c *claims) call() {
	id, kw := fmt.Sprint("call-", len(c.given)), float64(300+c.dice.IntN(3000))
	line := fmt.Sprintf("curtail %gkW --area south --for 1h --release 1s --id %s", kw, id)
	if len(c.given) > 0 {
		line += " --replaces " + c.given[len(c.given)-1]
	}
	if c.dice.IntN(2) == 0 {
		line += " --no-wait"
	}
	var result curtailResult
	code, mostKW := c.say(c.giver, line, &result)
	if result.ID == id {
		c.given = append(c.given, id)
	}
	switch _, without := c.holders(id); {
	case code != 0:
	case result.Result == "delivered":
		assert.GreaterOrEqual(c.t, mostKW, reachedShare*kw-0.01, "%s is said to be delivered", id)
	default:
		assert.Zero(c.t, without, "%s is said to be durable at every site", id)
	}
}

func (c *claims) release(at console) {
	for _, id := range c.given {
		code, _ := c.say(at, "release "+id, new(any))
		if with, _ := c.holders(id); code == 0 {
			assert.Zero(c.t, with, "%s is said to have ended at every site", id)
		}
	}
}

func (c *claims) status(at console) {
	var sites api.Fleet
	_, mostKW := c.say(at, "status --fleet", &sites)
	for _, standing := range sites.Commands {
		assert.LessOrEqual(c.t, standing.DeliveredKW, mostKW+0.01, standing.Command.ID)
	}
}

// report also holds the calls' reports together to the truth, since no two may claim the same energy.
func (c *claims) report(at console) {
	claimedKWh, edgesKWh := 0.0, 0.0
	for _, id := range c.given {
		var report settlement.AreaReport
		code, _ := c.say(at, "report "+id, &report)
		if report.DeliveredKWh != nil {
			claimedKWh += *report.DeliveredKWh
			edgesKWh += report.Command.SizeKW() * time.Second.Hours() // The meter is read once a second.
		}
		if with, _ := c.holders(id); report.Final {
			assert.Zero(c.t, with, "the report of %s is final", id)
		}
		if code == 0 {
			assert.Empty(c.t, report.Missing, id)
		}
	}
	c.truth.mu.Lock()
	defer c.truth.mu.Unlock()
	c.t.Logf("reports claim %.1f kWh of %.1f", claimedKWh, c.truth.cutKWh)
	assert.LessOrEqual(c.t, claimedKWh, c.truth.cutKWh+edgesKWh)
}
