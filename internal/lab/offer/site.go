package offer

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Site is what serves the traffic, in parts that are drilled apart and added up. No work moves between parts.
type Site struct {
	Parts  []Part
	Groups []Group
	// Classes are those that the traffic may name. An arrival's class is a position here.
	Classes []string
	// CommitmentKW holds at all times, unless Week is set. With neither, the site keeps as much on offer as it can.
	CommitmentKW *float64
	Week         *commitment.Week
	// limit is that of the whole site.
	limit      standingLimit
	feedLimits []standingLimit
	// classOfModel is nil without a config, since nothing then tells a retired class from a fleet that was described wrongly.
	classOfModel map[string]larkspur.Class
	// routes has, for each class, where its requests go.
	routes [][]route
}

// Group is the instances of one profile in one pool.
type Group struct {
	Pool    fleet.Pool
	Profile model.Profile
	Count   int
	// revisions counts its instances by the revision that the config gives them, if any.
	revisions map[string]int
}

// route takes a share of a class's requests to a part, whose drill knows them as another class.
type route struct {
	share float64
	part  int
	as    larkspur.Class
	// mayWaitS is the class's own setting, since several classes may share one of a drill's.
	mayWaitS float64
}

// Whole is the site that has only this part.
func (p Part) Whole() Site {
	p.share = 1
	site := Site{Parts: []Part{p}}
	for _, pool := range larkspur.Pools {
		if count := p.Fleet.Instances(pool); count > 0 {
			site.Groups = append(site.Groups, Group{Pool: pool.Name(), Profile: p.profiles()[pool], Count: count})
		}
	}
	for _, class := range larkspur.Classes {
		site.Classes = append(site.Classes, class.String())
		site.routes = append(site.routes, []route{{share: 1, as: class}})
	}
	return site
}

// dealt is an arrival with the class that its part knows it by.
type dealt struct {
	traffic.Arrival
	part int
}

// deal gives each arrival of a span to a part: the same one each time, and one for a whole conversation.
func (s Site) deal(source Traffic, fromS, toS float64) iter.Seq2[dealt, error] {
	return func(yield func(dealt, error) bool) {
		for a, err := range source.between(fromS, toS) {
			if err == nil && len(s.routes[a.Class]) == 0 {
				err = fmt.Errorf("the traffic has requests of the class %s, but the fleet has no instance for them: see --machines", s.Classes[a.Class])
			}
			if err != nil {
				yield(dealt{}, err)
				return
			}
			routes := s.routes[a.Class]
			draw := rand.NewPCG(math.Float64bits(a.AtS), uint64(a.PromptTokens)<<32|uint64(a.OutputTokens)).Uint64()
			if a.Session != "" {
				draw = xxhash.Sum64String(a.Session)
			}
			for left := float64(draw) / (1 << 64); len(routes) > 1 && left >= routes[0].share; routes = routes[1:] {
				left -= routes[0].share
			}
			a.Class, a.MayWaitS = a.ClassAs(routes[0].as), cmp.Or(a.MayWaitS, routes[0].mayWaitS)
			if !yield(dealt{a, routes[0].part}, nil) {
				return
			}
		}
	}
}

// DrillBytes is roughly the memory that the largest drill takes, garbage included: 1.3 GB was measured on a real day at Larkspur's size.
func (s Site) DrillBytes() (most int64) {
	for _, part := range s.Parts {
		most = max(most, 25e6+250e3*int64(part.Fleet.Large+part.Fleet.Small))
	}
	return most
}

// Check finds a bad fleet before the traffic is read.
func (s Site) Check() error {
	for _, part := range s.Parts {
		if err := (&scenario.Scenario{Fleet: part.Fleet, Trace: "-", DurationS: drillS}).Complete(); err != nil {
			return err
		}
	}
	return nil
}
