package drill

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// onRequestPath reports whether requests cross a link between node and peers.
func onRequestPath(node scenario.Node, peers []scenario.Node) bool {
	return slices.ContainsFunc(peers, func(peer scenario.Node) bool {
		return node.Role == scenario.Router && peer.Role == scenario.Machine ||
			node.Role == scenario.Machine && peer.Role == scenario.Router
	})
}

func (in *injector) breakLinks(event *scenario.Event, nodes, peers []scenario.Node) undo {
	rule := func(from, to []scenario.Node) *netfault.Rule {
		return &netfault.Rule{
			From: in.names(from), To: in.names(to),
			Block: event.Kind() == scenario.Isolate, Delay: in.clock.Real(event.DelayMs / 1000), Loss: event.Percent / 100,
		}
	}
	var rules []*netfault.Rule
	if event.Kind() == scenario.Cap {
		others := append(in.names(peers), netfault.Outsider)
		perPacket := in.clock.Real(1 / event.PacketsS)
		for _, router := range in.names(nodes) {
			rules = append(rules,
				&netfault.Rule{From: []string{router}, To: others, Queue: netfault.NewQueue(perPacket)},
				&netfault.Rule{From: others, To: []string{router}, Queue: netfault.NewQueue(perPacket)})
		}
		return in.apply(rules)
	}
	if event.OneWay != "in" {
		rules = append(rules, rule(nodes, peers))
	}
	if event.OneWay != "out" {
		rules = append(rules, rule(peers, nodes))
	}
	return in.apply(rules)
}

func (in *injector) apply(rules []*netfault.Rule) undo {
	heal := in.network.Apply(rules...)
	return func() error {
		heal()
		return nil
	}
}

func (in *injector) names(nodes []scenario.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = local.NodeName(node)
	}
	return names
}

// routerURLs puts the network between clients and each router that is to be capped.
func (d *drill) routerURLs(ctx context.Context) (urls []string, err error) {
	urls = local.URLs(d.cluster.Routers)
	for i := range d.Events {
		for _, node := range d.Nodes(i, 0) {
			if d.Events[i].Kind() == scenario.Cap && urls[node.Index] == d.cluster.Routers[node.Index].URL {
				urls[node.Index], err = d.cluster.FrontRouter(ctx, node.Index)
				if err != nil {
					return nil, err
				}
			}
		}
	}
	return urls, nil
}
