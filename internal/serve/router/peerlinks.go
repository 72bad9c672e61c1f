package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/peering"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const (
	// peerProtocol names the links between sites in their handshake.
	peerProtocol = "ebbgate-forward/" + peering.Version
)

// These are in real time, like the network.
const (
	// directoryPeriod is how often a peer is asked where its routers are.
	directoryPeriod = time.Second
	// peerTimeout bounds that call and a ping, with any handshake.
	peerTimeout = 3 * time.Second
	redialPause = 250 * time.Millisecond
)

// peerSite is a router's links to another site. Router.mu guards it, and its links apart from their counts of answers.
type peerSite struct {
	*peering.Client
	// links has those that new requests may use, by address.
	links map[string]*peerLink
	// trouble is why the peer's last word on its routers is of no use, or nil.
	trouble error
}

// peerLink is the link to one router of another site. Each has a gatelink.Client of its own, since over a long path
// several links may stall together and all come back.
type peerLink struct {
	*gatelink.Client
	router reach.Gate
	// retire ends its pings. It stays open until it carries no answers.
	retire  context.CancelFunc
	answers atomic.Int64
	// expiry is that of the certificate which its router last showed, or nil.
	expiry atomic.Pointer[time.Time]
	// keepsText is what its router last said of that.
	keepsText atomic.Bool
	// padding is replaced at each handshake. Only the goroutine that pings uses its contents.
	padding atomic.Pointer[peers.Padding]
	// censusDueS is when a ping next asks for a census. Only the goroutine that pings uses it.
	censusDueS float64

	// readyS is when its router last said that it takes requests, on the awake clock. It is 0 if that no longer holds.
	readyS  float64
	trouble error
}

// joinFleet keeps links to and from the config's peers, until ctx ends.
func (rt *Router) joinFleet(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	if rt.Guests != nil {
		serving.Go(func() { rt.serveGuests(ctx, rt.Guests) })
	}
	peering.EachPeer(ctx, rt.Identity, rt.Dialer, rt.fleetConfig, func(listed context.Context, to *peering.Client) { rt.keepPeer(ctx, listed, to) })
}

// fleetConfig returns the config in force, once the decisions have its peers.
func (rt *Router) fleetConfig() (site *config.Config) {
	rt.decide(func(float64) {
		if site = rt.Config(); site != rt.peersFrom {
			rt.peersFrom = site
			rt.core.Peers.Trust(site.Location(), site.PeerLocations())
		}
	})
	return site
}

// keepPeer keeps links to a site's routers until ctx ends. The links close at the latest when life does.
func (rt *Router) keepPeer(life, ctx context.Context, client *peering.Client) {
	site := &peerSite{Client: client, links: map[string]*peerLink{}}
	name := client.Peer.Name
	rt.decide(func(float64) { rt.peers[name] = site })
	var asking sync.WaitGroup
	asking.Go(func() {
		rt.relink(life, ctx, site)
		rt.Clock.Every(ctx, rt.Clock.Seconds(directoryPeriod), func() { rt.relink(life, ctx, site) })
	})
	rt.Clock.Every(ctx, rt.pingS(), func() { rt.decide(func(float64) { rt.reviewLinks(site) }) })
	asking.Wait()
	rt.decide(func(float64) {
		delete(rt.peers, name)
		rt.core.Peers.LinkDown(name)
	})
	rt.metrics.forgetLinks(name)
}

// pingS allows for a fast clock, which does not make the network faster.
func (rt *Router) pingS() float64 { return wire.PeerPingS * max(rt.Clock.Scale(), 1) }

// relink asks a site where its routers are, and links to some. While it has no leader, the old links stay.
func (rt *Router) relink(life, ctx context.Context, site *peerSite) {
	asking, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	addresses, err := peering.Routers.Do(asking, site.Client, struct{}{})
	_, refused := errors.AsType[peering.RefusedError](err)
	rt.decide(func(float64) {
		site.trouble = nil
		if refused { // the leader reports all other failures, from its own calls
			site.trouble = err
		} else if err != nil || len(addresses) == 0 { // a new leader has yet to hear from its routers
			return
		}
		wanted := site.choose(addresses, rt.incarnation)
		maps.DeleteFunc(site.links, func(address string, link *peerLink) bool {
			// A new link's handshake shows whether an expired certificate has been renewed.
			expiry := link.expiry.Load()
			over := !slices.Contains(wanted, address) || expiry != nil && time.Now().After(*expiry)
			if over {
				link.retire()
			}
			return over
		})
		for _, address := range wanted {
			if site.links[address] == nil {
				site.links[address] = rt.startLink(life, ctx, site, address)
			}
		}
	})
}

// choose ranks addresses by rendezvous hashing, so that routers spread over a peer's, and one that comes or goes changes few links.
// A link that fails is kept and tried again, and the next address is linked beside it.
func (s *peerSite) choose(addresses []string, seed uint64) (wanted []string) {
	rank := func(address string) uint64 { return xxhash.Sum64String(strconv.FormatUint(seed, 16) + address) }
	slices.SortFunc(addresses, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	hopeful := 0
	for _, address := range slices.Compact(addresses) {
		if hopeful == wire.LinksPerPeer || len(wanted) == 4*wire.LinksPerPeer {
			break
		}
		wanted = append(wanted, address)
		if link := s.links[address]; link == nil || link.trouble == nil {
			hopeful++
		}
	}
	return wanted
}

func (rt *Router) startLink(life, ctx context.Context, site *peerSite, address string) *peerLink {
	peer := site.Peer
	link := &peerLink{Client: gatelink.NewClient(rt.Identity, rt.Dialer, rt.Clock, rt.Strain), router: reach.Gate{Name: peer.Name, HostPort: address}}
	link.BetweenSites = true
	link.Secure = func(reach.Gate) *tls.Config {
		config := rt.Identity.ForeignClientConfig(peer.Name, peer.Pin, pki.Router)
		config.NextProtos = []string{peerProtocol}
		verify := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			err := verify(state)
			if err == nil {
				link.expiry.Store(&state.PeerCertificates[0].NotAfter)
				link.padding.Store(new(peers.NewPadding()))
			}
			return err
		}
		return config
	}
	ctx, link.retire = context.WithCancel(ctx)
	open, hangUp := context.WithCancel(life)
	go link.Run(open)
	go func() {
		defer hangUp()
		for ctx.Err() == nil {
			rt.pingPeer(ctx, site, link)
		}
		for open.Err() == nil && link.answers.Load() > 0 && rt.trusts(peer.Name, peer.Pin) {
			rt.Clock.Sleep(open, housekeepingS)
		}
	}()
	return link
}

// trusts reports whether the config still has all the authorities by which a link was made.
func (rt *Router) trusts(site string, pin pki.Pin) bool {
	peer, listed := rt.fleetConfig().Peer(site)
	return listed && peer.Pin.Covers(pin)
}

// pingPeer sends one ping, and returns when the next is due.
func (rt *Router) pingPeer(ctx context.Context, site *peerSite, link *peerLink) {
	pinging, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	link.Connect(link.router) // so that no handshake counts in the round trip
	var reply gatelink.PeerPing
	sentS := rt.Clock.NowS()
	ping := &gatelink.PeerPing{WantsCensus: sentS >= link.censusDueS}
	stream, err := link.Call(pinging, link.router, ping, &reply)
	tripS := rt.Clock.NowS() - sentS
	link.keepsText.Store(reply.KeepsText)
	rt.decide(func(float64) {
		link.readyS, link.trouble = 0, nil
		if err != nil {
			link.trouble = peering.Explain(link.router.HostPort, err)
		}
		if ctx.Err() != nil {
			return
		}
		if err == nil && ping.WantsCensus {
			link.censusDueS = sentS + wire.CensusS
			rt.core.Peers.HeardCensus(site.Peer.Name, reply.Census)
		}
		if err == nil && reply.Ready {
			link.readyS = rt.Strain.AwakeS()
			rt.core.Peers.PingAnswered(site.Peer.Name, link.router.HostPort, tripS)
			rt.peersSilentS.Store(new(rt.core.Peers.AllSilentS()))
			rt.metrics.peerTripS.WithLabelValues(site.Peer.Name).Set(tripS)
		}
		rt.reviewLinks(site)
	})
	if err != nil {
		rt.Clock.Sleep(ctx, rt.Clock.Seconds(redialPause))
		return
	}
	stream.Close()
	rt.widen(pinging, link, tripS)
	rt.Clock.Sleep(ctx, sentS+rt.pingS()-rt.Clock.NowS())
}

// widen doubles TCP's window on a new link, so that the first large prompt does not wait for that.
// It stops once padding is slow to arrive, since requests wait behind it, and on a path too short to need it.
func (rt *Router) widen(ctx context.Context, link *peerLink, tripS float64) {
	const shortPath = 2 * time.Millisecond
	padding, trip, sentS := link.padding.Load(), rt.Clock.Real(tripS), rt.Clock.NowS()
	if padding.Bytes == 0 || padding.Bytes > gatelink.MaxPaddingBytes {
		return
	}
	if trip < shortPath || link.Pad(ctx, link.router, padding.Bytes) != nil {
		padding.Bytes = 0
	} else {
		padding.Sent(rt.Clock.Real(rt.Clock.NowS()-sentS).Seconds(), trip.Seconds())
	}
}

// usable lists the links that may take a new request.
func (rt *Router) usable(site *peerSite) (links []*peerLink) {
	sinceS := rt.Strain.AwakeS() - wire.LeastPeerSilenceS*max(rt.Clock.Scale(), 1)
	for _, link := range site.links {
		if link.readyS > max(sinceS, 0) {
			links = append(links, link)
		}
	}
	return links
}

// reviewLinks tells the decisions if none of a site's routers can be reached.
func (rt *Router) reviewLinks(site *peerSite) {
	links := rt.usable(site)
	if len(links) == 0 {
		rt.core.Peers.LinkDown(site.Peer.Name)
	}
	rt.metrics.peerLinks.WithLabelValues(site.Peer.Name).Set(float64(len(links)))
}

// takeLink returns a link to a site, or nil. The caller holds mu, and takes its answer off the link's count when it is done.
func (rt *Router) takeLink(name string) *peerLink {
	site := rt.peers[name]
	if site == nil {
		return nil
	}
	links := rt.usable(site)
	if len(links) == 0 {
		return nil
	}
	// A repeat must join its run even if every link is suspended.
	if sound := slices.DeleteFunc(slices.Clone(links), func(l *peerLink) bool { return rt.core.Peers.Suspended(name, l.router.HostPort) }); len(sound) > 0 {
		links = sound
	}
	link := links[rand.IntN(len(links))]
	link.answers.Add(1)
	return link
}

// peerProblems says why the router cannot forward to each site that has told it something. The caller holds mu.
func (rt *Router) peerProblems() (problems []string) {
	for _, name := range slices.Sorted(maps.Keys(rt.peers)) {
		site := rt.peers[name]
		trouble := site.trouble
		for _, address := range slices.Sorted(maps.Keys(site.links)) {
			trouble = cmp.Or(trouble, site.links[address].trouble)
		}
		if trouble != nil && len(rt.usable(site)) == 0 {
			problems = append(problems, fmt.Sprintf("no request is sent to %s: %v", name, trouble))
		}
	}
	return problems
}
