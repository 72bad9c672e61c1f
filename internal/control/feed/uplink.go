package feed

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// watchS is how often an uplink judges its hub.
const watchS = 0.1

// uplink keeps a stream to the best hub it can find. It leaves one hub only
// when it holds a better one, so searching costs no reports and no plans.
type uplink struct {
	holder *holder
	// opened makes a new link's first frames, which follow the hello.
	opened func(greeting heartbeat) []byte
	handle func(kind, []byte, *link) error

	addresses atomic.Pointer[[]string]
	current   atomic.Pointer[link]
	look      signal
	moves     atomic.Uint64
	// refusal is the last handshake that failed on a certificate, if none has succeeded since.
	refusal atomic.Pointer[error]
}

func newUplink(h *holder, opened func(heartbeat) []byte, handle func(kind, []byte, *link) error) *uplink {
	u := &uplink{holder: h, opened: opened, handle: handle, look: newSignal()}
	u.setHubs(h.Controllers...)
	return u
}

// setHubs sets the hubs to choose among.
func (u *uplink) setHubs(addresses ...string) {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	u.addresses.Store(&addresses)
	u.look.raise()
}

func (u *uplink) send(frames []byte) { u.current.Load().send(frames) }

type dialled struct {
	address string
	link    *link
	err     error
	tookS   float64
}

func (u *uplink) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer func() { u.current.Swap(nil).close() }()
	running.Go(func() { u.holder.Clock.Every(ctx, watchS, u.look.raise) })
	results := make(chan dialled)
	hunt := newSearch()
	for {
		addresses, current := u.addresses.Load(), u.current.Load()
		if current != nil && !slices.Contains(*addresses, current.address) {
			current.close()
		}
		if address, ok := hunt.next(u.holder.Clock.NowS(), addresses, current); ok {
			dialling, cancel := context.WithCancel(ctx)
			hunt.dialling[address] = cancel
			running.Go(func() { results <- u.dial(dialling, address) })
		}
		select {
		case result := <-results:
			if u.adopt(hunt, result) {
				running.Go(func() { u.serve(result.link) })
			}
		case <-u.look:
		case <-ctx.Done():
			for range hunt.dialling {
				(<-results).link.close()
			}
			return
		}
	}
}

func (u *uplink) dial(ctx context.Context, address string) dialled {
	beganS := u.holder.Clock.NowS()
	l, err := dial(ctx, u.holder, address)
	return dialled{address, l, err, u.holder.Clock.NowS() - beganS}
}

// adopt moves to a dialled hub if it is better than the one in use.
func (u *uplink) adopt(hunt *search, result dialled) bool {
	hunt.finish(u.holder.Clock.NowS(), result)
	if errors.Is(result.err, context.Canceled) {
		return false
	}
	if result.err != nil && !hunt.failed[result.address] {
		u.holder.Log.Warn("cannot reach a controller", "address", result.address, "error", result.err)
	}
	hunt.failed[result.address] = result.err != nil
	if result.err != nil {
		if failedOnCertificate(result.err) {
			u.refusal.Store(&result.err)
		}
		return false
	}
	u.refusal.Store(nil)
	l, current := result.link, u.current.Load()
	if current.open() && !l.betterThan(current) || !slices.Contains(*u.addresses.Load(), result.address) {
		l.close()
		return false
	}
	view := u.holder.View()
	greeting := hello{Format: protocol, Roster: view.roster.name()}
	if view.whole != nil {
		greeting.Commands = view.whole.plan.Digest
	}
	l.ahead.roster = view.roster
	l.send(appendFrame(nil, kindHello, encode(greeting)))
	u.current.Swap(l).close()
	l.send(u.opened(l.last.Load().heartbeat))
	u.moves.Add(1)
	u.holder.Log.Info("streaming to a controller", "address", l.address)
	return true
}

// failedOnCertificate reports whether either end refused the other's certificate. Package tls gives an alert no type of its own.
func failedOnCertificate(err error) bool {
	var alert *net.OpError
	return errors.As(err, &alert) && alert.Op == "remote error" ||
		errors.As(err, new(x509.UnknownAuthorityError)) || errors.As(err, new(x509.CertificateInvalidError))
}

func (u *uplink) serve(l *link) {
	err := l.run(u.handle)
	if u.current.Load() == l {
		u.holder.Log.Info("the stream to a controller ended", "address", l.address, "error", err)
		u.look.raise()
	}
}
