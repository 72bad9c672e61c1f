package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// watchS is how often an uplink judges its hub.
	watchS = 0.05
	// overlapS is how long a dial has to itself.
	overlapS = 0.15
)

// pace is how long a search holds off, and its first and longest wait between dials.
type pace struct{ holdS, firstS, longestS float64 }

// searchPace goes by the standing of the hub in use. A whole fleet dials at this
// pace, so it is slow unless the need is great.
var searchPace = [standingRelaying]pace{
	standingDead:    {0, 0.05, 0.25},
	standingUnfed:   {0, 0.2, 2},
	standingLeading: {0, 1, 15},
}

// seekingPace is for the nodes of a relay that is itself looking for plans. Most
// likely no hub has any, and a large fleet's handshakes would hold up the new
// leader. The first dial still comes before the plan is stale.
var seekingPace = pace{0.5, 0.6, 5}

func paceUnder(l *link, now standing) pace {
	if now == standingUnfed && l.last.Load().Seeking {
		return seekingPace
	}
	return searchPace[now]
}

// uplink keeps a stream to the best hub it can find. It leaves one hub only
// when it holds a better one, so searching costs no reports and no plans.
type uplink struct {
	holder *holder
	// opened makes a new link's first frames, which follow the hello.
	opened func(greeting pulse) []byte
	handle func(kind, []byte, *baggage) error

	addresses atomic.Pointer[[]string]
	current   atomic.Pointer[link]
	look      signal
	moves     atomic.Uint64
}

func newUplink(h *holder, opened func(pulse) []byte, handle func(kind, []byte, *baggage) error) *uplink {
	u := &uplink{holder: h, opened: opened, handle: handle, look: newSignal()}
	u.aim(h.Controllers...)
	return u
}

// aim sets the hubs to choose among.
func (u *uplink) aim(addresses ...string) {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	u.addresses.Store(&addresses)
	u.look.raise()
}

func (u *uplink) send(frames []byte) { u.current.Load().send(frames) }

// search is the state of the hunt for a better hub.
type search struct {
	addresses  *[]string
	pace       pace
	turn       int
	waitS      float64
	dueS       float64
	lookedAtS  float64
	dialledAtS float64
	dialling   map[string]bool
	// failed holds the hubs whose last dial failed, so that an outage is logged once.
	failed map[string]bool
}

type dialled struct {
	address string
	link    *link
	err     error
}

func (u *uplink) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer func() { u.current.Swap(nil).close() }()
	ticker := time.NewTicker(u.holder.Clock.Real(watchS))
	defer ticker.Stop()
	results := make(chan dialled)
	hunt := search{dialling: map[string]bool{}, failed: map[string]bool{}}
	for {
		if address, ok := u.nextDial(&hunt); ok {
			running.Go(func() { u.dialInto(ctx, address, results) })
		}
		select {
		case result := <-results:
			if u.adopt(&hunt, result) {
				running.Go(func() { u.serve(result.link) })
			}
		case <-ticker.C:
		case <-u.look:
		case <-ctx.Done():
			return
		}
	}
}

func (u *uplink) dialInto(ctx context.Context, address string, results chan<- dialled) {
	l, err := dial(ctx, u.holder, address)
	select {
	case results <- dialled{address, l, err}:
	case <-ctx.Done():
		l.close()
	}
}

// nextDial picks a hub to try now, if one is due. Dials overlap, since a paused
// hub accepts connections and then says nothing.
func (u *uplink) nextDial(hunt *search) (string, bool) {
	addresses, current := u.addresses.Load(), u.current.Load()
	if current != nil && !slices.Contains(*addresses, current.address) {
		current.close()
	}
	nowS, now := u.holder.Clock.NowS(), current.standing()
	// A node that was itself held up has unread pulses waiting, and must not blame its hub.
	heldUp := nowS-hunt.lookedAtS > overlapS && current != nil && !current.closed.Load()
	if hunt.lookedAtS = nowS; heldUp {
		return "", false
	}
	if now == standingRelaying {
		hunt.pace = pace{}
		return "", false
	}
	if next := paceUnder(current, now); next != hunt.pace || addresses != hunt.addresses {
		hunt.pace, hunt.addresses, hunt.waitS = next, addresses, next.firstS
		hunt.dueS = nowS + next.holdS
		if now != standingDead {
			hunt.dueS += hunt.waitS * rand.Float64()
		}
	}
	// Slow handshakes may mean that the hubs are swamped, so each dial under way puts the next off further.
	underWay := float64(len(hunt.dialling))
	if nowS < hunt.dueS || nowS < hunt.dialledAtS+overlapS*underWay*underWay {
		return "", false
	}
	for range *addresses {
		hunt.turn++
		address := (*addresses)[hunt.turn%len(*addresses)]
		if hunt.dialling[address] || (current != nil && !current.closed.Load() && address == current.address) {
			continue
		}
		hunt.dialling[address], hunt.dialledAtS = true, nowS
		hunt.dueS = nowS + hunt.waitS*(0.5+rand.Float64())
		hunt.waitS = min(1.5*hunt.waitS, hunt.pace.longestS)
		return address, true
	}
	return "", false
}

// adopt moves to a dialled hub if it is better than the one in use.
func (u *uplink) adopt(hunt *search, result dialled) bool {
	delete(hunt.dialling, result.address)
	if result.err != nil && !hunt.failed[result.address] {
		u.holder.Log.Warn("cannot reach a controller", "address", result.address, "error", result.err)
	}
	hunt.failed[result.address] = result.err != nil
	l := result.link
	if l.standing() <= u.current.Load().standing() || !slices.Contains(*u.addresses.Load(), result.address) {
		l.close()
		return false
	}
	l.ahead.roster = u.holder.View().roster
	l.send(appendFrame(nil, kindHello, encode(hello{Format: format, Roster: l.ahead.roster.name()})))
	u.current.Swap(l).close()
	l.send(u.opened(l.last.Load().pulse))
	u.moves.Add(1)
	u.holder.Log.Info("streaming to a controller", "address", l.address)
	return true
}

func (u *uplink) serve(l *link) {
	err := l.run(u.handle)
	if u.current.Load() == l {
		u.holder.Log.Info("the stream to a controller ended", "address", l.address, "error", err)
		u.look.raise()
	}
}
