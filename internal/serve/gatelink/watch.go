package gatelink

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// pressureHoldsS is how long pressure is taken to last after its last sign.
// Larger writes relieve it, and it would be back with the small ones.
const pressureHoldsS = 30.0

// A router's word that it is congested, or a gate's that it stalls, outlasts the silence after which its link is given up.
const congestedHoldsTicks = 60

// dormantTicks outlast all that a link's watch remembers of its last use.
const dormantTicks = 150

// vitals are what the watch has found of a link. Only its goroutine uses liveness, resends and the counts.
type vitals struct {
	liveness reach.Liveness
	// idleTicks counts those since the link had a stream or a frame. stirred is set by whatever this end does with it, until the next tick.
	idleTicks int
	stirred   atomic.Bool
	// silenced is set if the link was closed because its peer fell silent.
	silenced, strained atomic.Bool
	// congestedTicks counts down from when the peer last gave that word.
	congestedTicks atomic.Int32
	// At a gate: TCP's counts at the last tick, and the reach.LossReport that they led to.
	resends reach.Resends
	packets socket.PacketCounts
	loss    atomic.Uint32
	// gateLoses is shared by all of a gate's links.
	gateLoses *atomic.Bool
}

// packetReader is socket.Packets, or stands in for it on a network that has no kernel.
type packetReader func(net.Conn) (socket.PacketCounts, bool)

// countPackets judges a gate's link by what TCP has had to send again.
// late is set if a resend has proved needless.
func (l *link) countPackets(read packetReader) (loss reach.Loss, late bool) {
	before := l.packets
	if now, ok := read(l.conn); ok {
		l.packets = now
	}
	needless := int(l.packets.Needless - before.Needless)
	loss = l.resends.Tick(int(l.packets.Sent-before.Sent), int(l.packets.Resent-before.Resent)-needless)
	l.loss.Store(uint32(loss))
	return loss, needless > 0
}

// hearPulse takes a pulse's count, if that is not 0. A gate that only stalls has the CPU to answer proposals in the usual time.
func (l *link) hearPulse(count int) {
	if count != congestedPulse || l.handle != nil {
		l.heardStrain.Store(true)
	}
	if count&congestedPulse != 0 {
		l.congestedTicks.Store(congestedHoldsTicks)
	}
}

// Loss is what a gate has found of the stream's link, and of its links together.
func (s *Stream) Loss() reach.LossReport {
	return reach.LossReport{Link: reach.Loss(s.link.loss.Load()), Gate: s.link.gateLoses != nil && s.link.gateLoses.Load()}
}

// RouterCongested reports, at a gate, whether the stream's router has lately said that its own path is. It holds after the link has broken.
func (s *Stream) RouterCongested() bool { return s.link.congestedTicks.Load() > 0 }

func (l *link) peerStrained() bool { return l.strained.Load() || l.heardStrain.Load() }

// dormant reports whether the watch may pass over the link. Most of a large site's links are idle, and a look at one can take a system call.
func (l *link) dormant(pressed bool) bool {
	return l.idleTicks > dormantTicks && !l.stirred.Load() && !l.heard.Load() && l.pressed.Load() == pressed
}

// tick advances the link's liveness, and reports whether it has streams. traffic has what all of the node's links share.
func (l *link) tick(traffic reach.Traffic, pressed bool, shared *reach.SharedFailure) (busy bool) {
	traffic.Heard, traffic.PeerStrained = l.heard.Swap(false), l.heardStrain.Load()
	if l.handle == nil && !shared.BetweenSites {
		traffic.GateStalls = l.congestedTicks.Load() > 0
	}
	l.mu.Lock()
	if l.pressed.Swap(pressed) != pressed && l.handle == nil && !l.closed {
		l.enqueue(opPressure, 0, countOf(pressed), nil) // it leaves with the next frame
	}
	if l.closesLeaveAt == l.writes+1 {
		l.push()
	}
	l.asked = l.asked && !traffic.Heard
	owes := l.owes // a stream that needed no reply, or was closed before it, must not leave its router waiting
	traffic.Busy = len(l.streams) > 0
	traffic.Asked = l.asked
	if l.idleTicks++; l.stirred.Swap(false) || traffic.Heard || traffic.Busy || traffic.Asked {
		l.idleTicks = 0
	}
	traffic.Wrote = l.wrote
	l.wrote = false
	if !traffic.Heard {
		for _, s := range l.streams {
			if s.needS != nil {
				traffic.NeedS = max(traffic.NeedS, s.needS(l.liveness.SilentS()+reach.LinkTickS))
			}
		}
	}
	l.mu.Unlock()
	pulse := l.liveness.Tick(traffic, shared)
	l.strained.Store(l.liveness.PeerStrained())
	l.heardStrain.CompareAndSwap(traffic.PeerStrained, false)
	if l.congestedTicks.Load() > 0 {
		l.congestedTicks.Add(-1)
	}
	switch {
	case !pulse && !owes:
	case l.handle == nil && shared.Congested():
		l.send(opPulse, 0, congestedPulse, nil)
	default:
		l.send(opPulse, 0, countOf(traffic.Strained)|congestedPulse*countOf(l.handle != nil && traffic.GateStalls), nil)
	}
	return traffic.Busy
}

// judge ends the streams that have waited for a silent peer as long as they can, or the whole link. It reports whether that is still open.
func (l *link) judge(shared *reach.SharedFailure) bool {
	if l.liveness.Overdue(shared, 0) && !l.isClosed() {
		l.silenced.Store(true)
		l.close()
	}
	for _, s := range l.overdue(shared) {
		s.silenced.Store(true)
		s.Close()
	}
	return !l.isClosed()
}

func (l *link) overdue(shared *reach.SharedFailure) (streams []*Stream) {
	if !l.liveness.Overdue(shared, fleet.RecoveryGapS) { // not even one with no time to spare
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	silentS := l.liveness.SilentS()
	for _, s := range l.streams {
		if s.needS != nil && l.liveness.Overdue(shared, s.needS(silentS)) || s.patienceS != nil && silentS >= s.patienceS(silentS) {
			streams = append(streams, s)
		}
	}
	return streams
}

func countOf(set bool) int {
	if set {
		return 1
	}
	return 0
}

// links is a set of links that one goroutine watches.
type links struct {
	mu      sync.Mutex
	open    map[*link]struct{}
	made    uint64
	stopped bool
	// path is the latest reach.PathState.
	path atomic.Uint32
	// losing is reach.LossReport.Gate.
	losing atomic.Bool
	// readPackets is the kernel's if it is nil as the watch begins.
	readPackets packetReader
}

var errStopped = errors.New("this node is stopping")

func (s *links) add(l *link) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		l.close()
		return errStopped
	}
	if s.open == nil {
		s.open = map[*link]struct{}{}
	}
	s.made++
	s.open[l], l.serial = struct{}{}, s.made
	return nil
}

// watch checks the links until ctx ends, and then closes them.
func (s *links) watch(ctx context.Context, clk clock.Clock, own *strain.Monitor, shared reach.SharedFailure) {
	if s.readPackets == nil {
		s.readPackets = socket.Packets
	}
	lastS := own.AwakeS()
	var pressedUntilS float64
	var watched []*link
	var losses reach.Losses[*link]
	var stalls reach.Stalls[*link]
	clk.Every(ctx, reach.LinkTickS, func() {
		awakeS := own.AwakeS()
		traffic := reach.Traffic{AwakeTicks: (awakeS - lastS) / reach.LinkTickS, Strained: own.Strained(), GateStalls: stalls.Stalling()}
		lastS = awakeS
		if own.Pressed() {
			pressedUntilS = awakeS + pressureHoldsS
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		pressed, busy := awakeS < pressedUntilS, 0
		watched = watched[:0]
		for l := range s.open {
			if !l.dormant(pressed) {
				watched = append(watched, l)
				busy += countOf(l.tick(traffic, pressed, &shared))
			}
		}
		shared.Tick(reach.PathState(s.path.Load()))
		for _, l := range watched {
			if !l.judge(&shared) {
				delete(s.open, l)
			} else if l.liveness.AtGate {
				loss, late := l.countPackets(s.readPackets)
				losses.Note(l, loss)
				if late {
					stalls.Late(l)
				}
			}
		}
		clear(watched)
		s.losing.Store(losses.Shared())
		losses.Tick(reach.LinkTickS)
		stalls.Tick(busy)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	for l := range s.open {
		l.close()
	}
}
