package meter

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
)

// Feed is some machines whose power is recorded and metered apart, without cooling.
type Feed struct {
	Name     string
	Machines []string
}

// String is the form that ParseFeed reads.
func (f Feed) String() string { return f.Name + "=" + strings.Join(f.Machines, ",") }

// ParseFeed reads a name and its machines, as in a=sim-0,sim-1.
func ParseFeed(text string) (Feed, error) {
	name, machines, _ := strings.Cut(text, "=")
	if name == "" || machines == "" {
		return Feed{}, fmt.Errorf("a feed is %.40q, but must be its name and its machines', as in a=sim-0,sim-1", text)
	}
	return Feed{name, strings.Split(machines, ",")}, nil
}

// FeedURL is where the meter at url serves a feed's reading.
func FeedURL(url, feed string) string { return knobs.Join(url, "feeds/"+feed+"/power") }

// feedKW is each feed's true power now.
func (m *Meter) feedKW() (each []float64) {
	for _, feed := range m.config.Feeds {
		accelerators, acceleratorW := 0, 0.0
		for _, name := range feed.Machines {
			if machine := m.machines[name]; machine != nil {
				accelerators += machine.Hello.Accelerators
				acceleratorW += machine.PoolW[larkspur.Large] + machine.PoolW[larkspur.Small] + m.restingDraw(machine).TotalW()
			}
		}
		each = append(each, m.facility.ITKW(accelerators, acceleratorW))
	}
	return each
}

func (m *Meter) buildFeedMeters() {
	for _, feed := range m.config.Feeds {
		m.feedMeters = append(m.feedMeters, facility.NewFeedMeter(m.config.Seed, feed.Name, m.config.Site.MeterDelayS))
	}
}

func (m *Meter) serveFeed(w http.ResponseWriter, r *http.Request) {
	at := slices.IndexFunc(m.config.Feeds, func(feed Feed) bool { return feed.Name == r.PathValue("feed") })
	if at < 0 {
		http.Error(w, "there is no such feed", http.StatusNotFound)
		return
	}
	m.serveKW(m.feedMeters[at].Read)(w, r)
}
