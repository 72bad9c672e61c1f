package virtual

import "github.com/ebbgate/ebbgate/internal/core/wire"

// A node that is cut off from all others in its site loses its links to other sites too. Nobody is told, so each end finds that out by silence.

func (n *node) silent() bool       { return n.paused+n.cutOff > 0 }
func (n *node) reachesPeers() bool { return n.killed == 0 && !n.silent() }

// givenUp reports whether a router has been silent for so long that no new request is put on its links to other sites.
func (n *node) givenUp(nowS float64) bool {
	return n.silent() && nowS > n.silentFromS+wire.LeastPeerSilenceS
}

// severStreams silences for good the streams to and from other sites whose router here is cut off.
func (m *member) severStreams() {
	if m == nil {
		return
	}
	for _, l := range m.peerLinks {
		for _, c := range l.away {
			if c.router.cutOff > 0 && c.away.severedS == 0 {
				c.sever(0)
			}
		}
		for _, stream := range inOrder(l.guests) {
			if r := l.guests[stream]; r.call.router.cutOff > 0 {
				r.guest.reply((*call).sever)
			}
		}
	}
}

func (c *call) sever(agoS float64) {
	l := c.away.link
	c.away.severedS, l.severedUntilS = l.site.nowS-agoS, l.site.nowS+2*wire.MostPeerSilenceS
}
