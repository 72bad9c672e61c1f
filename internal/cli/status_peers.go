package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func printPeers(w io.Writer, p planner.Peering) {
	if len(p.Peers) == 0 {
		return
	}
	printFact(w, "Alone", "%s would be firm with no other site's help", formatPower(p.AvailableAloneKW))
	if p.AwayPerS > 0 || p.GuestsPerS > 0 {
		printFact(w, "Fleet", "%.1f requests a second go to other sites, and %.1f come from them", p.AwayPerS, p.GuestsPerS)
	}
	for _, peer := range p.Peers {
		var shares []string
		for _, pool := range slices.Sorted(maps.Keys(peer.Leased)) {
			shares = append(shares, fmt.Sprintf("%.0f%% in %s", 100*min(peer.Leased[pool], 1), pool))
		}
		if peer.Reason != "" {
			printFact(w, "Peer", "%s, in %s, would take no work: %s", peer.Site, peer.Area, peer.Reason)
		} else {
			printFact(w, "Peer", "%s, in %s, has room for this much of the work that may leave: %s", peer.Site, peer.Area, strings.Join(shares, ", "))
		}
	}
}
