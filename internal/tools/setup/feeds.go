package setup

import (
	"fmt"
	"io"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

// checkFeeds counts each feed's listed gates. It can only warn of one that has none, since a gate may get labels as it starts.
func checkFeeds(out io.Writer, site *config.Config) {
	for _, feed := range site.FeedTable() {
		gates := 0
		for name := range site.Gates {
			if machine, _ := site.Gate(name, ""); feed.Has(machine.Labels) {
				gates++
			}
		}
		if gates == 0 && len(site.Gates) > 0 {
			fmt.Fprintf(out, "warning: no listed gate has the labels of the feed %s, %v: unless gates get them as they start, it limits nothing\n",
				feed.Name, feed.Labels)
		} else {
			fmt.Fprintf(out, "feed %s: %d listed gates\n", feed.Name, gates)
		}
	}
}
