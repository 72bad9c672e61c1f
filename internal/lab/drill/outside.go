package drill

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// OutsideFault is an event that someone else injects, into whole hosts.
type OutsideFault struct {
	Event int `json:"event"`
	// Hosts are those to strike, and Nodes all that run on them. Peers are the hosts at the far end of their links.
	Hosts []int           `json:"hosts"`
	Nodes []scenario.Node `json:"nodes"`
	Peers []int           `json:"peers,omitempty"`
	// Witness is the host that records it.
	Witness int `json:"witness"`
}

// planOutside finds the hosts that each fault from outside strikes, and one that will see it.
func (p *Plan) planOutside(where *local.Spread) error {
	s := p.Scenario
	hostOf := func(node scenario.Node) int { return where.Seats[local.NodeName(node)].Host }
	hostsOf := func(nodes []scenario.Node) (hosts []int) {
		for _, node := range nodes {
			hosts = append(hosts, hostOf(node))
		}
		slices.Sort(hosts)
		return slices.Compact(hosts)
	}
	for i, event := range s.Events {
		if !event.Outside {
			continue
		}
		if dependsOnLeader(s, i) {
			return fmt.Errorf("the %s at %g s comes from outside, so it must name controllers by number", event.Kind(), event.AtS)
		}
		fault := OutsideFault{Event: i, Hosts: hostsOf(s.Nodes(i, 0)), Witness: where.Seats[local.MeterName].Host}
		fault.Nodes = slices.DeleteFunc(s.Fleet.AllNodes(), func(node scenario.Node) bool { return !slices.Contains(fault.Hosts, hostOf(node)) })
		if event.Kind().OnLinks() {
			fault.Peers = slices.DeleteFunc(hostsOf(s.Peers(i, 0)), func(host int) bool { return slices.Contains(fault.Hosts, host) })
			if len(fault.Peers) == 0 {
				return fmt.Errorf("the %s at %g s has both of its sides on the same hosts", event.Kind(), event.AtS)
			}
			fault.Witness = fault.Peers[0]
		}
		p.Outside = append(p.Outside, fault)
	}
	return nil
}

func (p *Plan) describeOutside(out io.Writer) {
	for _, fault := range p.Outside {
		event := &p.Scenario.Events[fault.Event]
		text := fmt.Sprintf("\nInject from outside at %g s: %s hosts %s", event.AtS, event.Kind(), indexesText(fault.Hosts))
		if len(fault.Peers) > 0 {
			text += " from hosts " + indexesText(fault.Peers)
		}
		if event.BackAfterS > 0 {
			text += fmt.Sprintf(", for %g s", event.BackAfterS)
		}
		fmt.Fprintf(out, "%s. They run %d nodes, and the event names %d.\n", text, len(fault.Nodes), len(p.Scenario.Nodes(fault.Event, 0)))
	}
}

// indexesText joins rising numbers, as in "3-5,9".
func indexesText(indexes []int) string {
	var spans []string
	first := 0
	for i, index := range indexes {
		if i+1 == len(indexes) || indexes[i+1] != index+1 {
			spans, first = append(spans, span(indexes[first], index)), i+1
		}
	}
	return strings.Join(spans, ",")
}
