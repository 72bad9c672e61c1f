package drill

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// OutsideFault is an event that someone else injects, into whole hosts.
type OutsideFault struct {
	Event scenario.Event `json:"event"`
	// Fault is its record, less its time.
	Fault record.Fault `json:"fault"`
	// Hosts are those to strike, and Nodes all that run on them, of which the event names Named. Peers are the hosts at the far
	// end of their links. A fault between sites is listed for each, with that site's hosts as Peers, and with no Nodes.
	Hosts []int           `json:"hosts"`
	Nodes []scenario.Node `json:"nodes"`
	Named int             `json:"named"`
	Peers []int           `json:"peers,omitempty"`
	// Witness is the host that records it.
	Witness int `json:"witness"`
	// Mirror is set on all but one of the listings of a fault between sites.
	Mirror bool `json:"mirror,omitempty"`
}

func (s *PlannedSite) hostOf(node scenario.Node) int { return s.seats[local.NodeName(node)].Host }

func (s *PlannedSite) hostsOf(nodes []scenario.Node) (hosts []int) {
	for _, node := range nodes {
		hosts = append(hosts, s.hostOf(node))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// planOutside finds the hosts that each fault from outside strikes, and one that will see it.
func (p *Plan) planOutside(site *PlannedSite) error {
	s := site.Scenario
	for i, event := range s.Events {
		if !event.Outside {
			continue
		}
		if dependsOnLeader(s, i) {
			return fmt.Errorf("the %s at %g s comes from outside, so it must name controllers by number", event.Kind(), event.AtS)
		}
		fault := OutsideFault{Event: event, Hosts: site.hostsOf(s.Nodes(i, 0)), Named: len(s.Nodes(i, 0)), Witness: site.seats[local.MeterName].Host}
		fault.Nodes = slices.DeleteFunc(s.Fleet.AllNodes(), func(node scenario.Node) bool { return !slices.Contains(fault.Hosts, site.hostOf(node)) })
		fault.Fault = record.DescribeFault(s, i, fault.Nodes, 0)
		if event.Kind().OnLinks() {
			fault.Peers = slices.DeleteFunc(site.hostsOf(s.Peers(i, 0)), func(host int) bool { return slices.Contains(fault.Hosts, host) })
			if len(fault.Peers) == 0 {
				return fmt.Errorf("the %s at %g s has both of its sides on the same hosts", event.Kind(), event.AtS)
			}
			fault.Witness = fault.Peers[0]
		}
		p.Outside = append(p.Outside, fault)
	}
	return nil
}

// planOutsideLinks is planOutside for the faults between sites. Each site that one touches has a witness of its own.
func (p *Plan) planOutsideLinks() {
	hostsAt := func(sites ...int) (hosts []int) {
		for _, at := range sites {
			hosts = append(hosts, p.Sites[at].hostsOf(p.Sites[at].Scenario.Fleet.AllNodes())...)
		}
		slices.Sort(hosts)
		return hosts
	}
	for i, link := range p.Fleet.Links() {
		for at := range p.Sites {
			if fault, struck := record.DescribeLinkFault(p.Fleet, i, at); struck && link.Outside {
				side := link.Peers
				if slices.Contains(link.Struck, at) {
					side = link.Struck
				}
				p.Outside = append(p.Outside, OutsideFault{
					Event: *link.Event, Fault: fault, Hosts: hostsAt(link.Across(at)...), Peers: hostsAt(side...),
					Witness: p.Sites[at].hostOf(scenario.Node{Role: scenario.Controller}), Mirror: at != link.Peers[0],
				})
			}
		}
	}
}

func (p *Plan) describeOutside(out io.Writer) {
	for _, fault := range p.Outside {
		event := &fault.Event
		text := fmt.Sprintf("\nInject from outside at %g s: %s hosts %s", event.AtS, event.Kind(), indexesText(fault.Hosts))
		if len(fault.Peers) > 0 {
			text += " from hosts " + indexesText(fault.Peers)
		}
		if event.BackAfterS > 0 {
			text += fmt.Sprintf(", for %g s", event.BackAfterS)
		}
		if fault.Nodes != nil {
			text += fmt.Sprintf(". They run %d nodes, and the event names %d", len(fault.Nodes), fault.Named)
		}
		if !fault.Mirror {
			fmt.Fprintf(out, "%s.\n", text)
		}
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
