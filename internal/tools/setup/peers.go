package setup

import (
	"fmt"
	"io"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// checkPeers describes what each peer may do, and finds any that has this site's own authority.
func checkPeers(out io.Writer, site *config.Config) error {
	for _, peer := range site.Peers {
		may := "lease room and forward requests"
		if peer.MayCommand {
			may = "lease room, forward requests and give commands"
		}
		fmt.Fprintf(out, "peer %s, in %s: may %s\n", peer.Name, peer.Area, may)
	}
	if own, err := pki.ReadPin(site.Certificates); err == nil { // a host whose nodes enrol has no copy of the authority
		return site.CheckPeersApart(own)
	}
	return nil
}
