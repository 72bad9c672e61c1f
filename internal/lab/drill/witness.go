package drill

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
)

// Whoever injects a fault from outside is seconds off the timetable, and the scorer needs tens of milliseconds. So a witness
// pings the hosts that are to be struck. Pings are datagrams, which no retransmission holds up after a partition has healed.

// These are in real time.
const (
	pingPeriod = 20 * time.Millisecond
	// silence is longer than a busy host stalls.
	silence = 500 * time.Millisecond
)

// pingBytes is the most of a ping that is sent back. The time follows it.
const pingBytes = 8

// earlyS is how long before its time a fault from outside is looked for.
const earlyS = 10

// echo answers pings until ctx ends.
func echo(ctx context.Context, address string) error {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", local.ListenAt(address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	for ping := make([]byte, pingBytes); ctx.Err() == nil; {
		if n, from, err := conn.ReadFrom(ping); err == nil {
			_, _ = conn.WriteTo(binary.BigEndian.AppendUint64(ping[:n], uint64(time.Now().UnixNano())), from) // a lost one is the witness's business
		}
	}
	return nil
}

// ping keeps asking a host until ctx ends, and returns when it last answered, in Unix nanoseconds.
func ping(ctx context.Context, address string) (*atomic.Int64, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	heard := new(atomic.Int64)
	heard.Store(time.Now().UnixNano())
	go func() {
		for reply := make([]byte, 1); ctx.Err() == nil; {
			if _, err := conn.Read(reply); err == nil {
				heard.Store(time.Now().UnixNano())
			}
		}
	}()
	go func() {
		defer conn.Close()
		for ; ctx.Err() == nil; time.Sleep(pingPeriod) {
			_, _ = conn.Write([]byte{1}) // as above
		}
	}()
	return heard, nil
}

// witness records one fault from outside. It has a file of its own, since it learns of the fault after later records were written.
func (p *part) witness(ctx context.Context, outside OutsideFault) error {
	path := filepath.Join(p.cluster.Dir, "logs", fmt.Sprintf("outside-%d.jsonl", outside.Fault.ID))
	records, err := record.Create(path, record.Header{OriginS: p.originS})
	if err != nil {
		return err
	}
	fault := outside.Fault
	note := func(atS float64, over bool) {
		fault.AtS, fault.Over = atS, over
		records.Fault(fault)
		p.say("%s %s from outside%s at %.2f s", fault.Kind, fault.Target, map[bool]string{true: ": over"}[over], atS)
	}
	switch event := &outside.Event; event.Kind() {
	case scenario.Kill, scenario.Pause, scenario.Isolate:
		err = p.watchSilence(ctx, outside, note)
	default: // its hosts go on answering, so the timetable is all there is
		if p.sleepUntil(ctx, event.AtS) {
			note(event.AtS, false)
		}
		if event.BackAfterS > 0 && p.sleepUntil(ctx, event.AtS+event.BackAfterS) {
			note(event.AtS+event.BackAfterS, true)
		}
	}
	return errors.Join(err, records.Close())
}

// watchSilence notes when the first of the hosts fell silent, and when all answered again.
func (p *part) watchSilence(ctx context.Context, outside OutsideFault, note func(atS float64, over bool)) error {
	ctx, cancel := context.WithTimeout(ctx, p.clock.Real(p.plan.EndS-p.nowS())) // after that, hosts fall silent by ending
	defer cancel()
	event := &outside.Event
	if !p.sleepUntil(ctx, max(event.AtS-earlyS, 0)) {
		return nil
	}
	var heard []*atomic.Int64
	for _, host := range outside.Hosts {
		at, err := ping(ctx, p.plan.Hosts[host].Echo)
		if err != nil {
			return err
		}
		heard = append(heard, at)
	}
	// await returns when the host that was heard longest ago was heard, once that is long ago or no longer.
	await := func(silent bool) (time.Time, bool) {
		for ; ctx.Err() == nil; time.Sleep(pingPeriod) {
			oldest := time.Unix(0, slices.MinFunc(heard, func(a, b *atomic.Int64) int { return int(a.Load() - b.Load()) }).Load())
			if time.Since(oldest) > silence == silent {
				return oldest, true
			}
		}
		return time.Time{}, false
	}
	lastHeard, struck := await(true)
	if !struck {
		return nil
	}
	// The scorer takes a fault to have struck by its stamp, so this is the time of the first ping that got no answer.
	note(p.clock.At(lastHeard.Add(pingPeriod))-p.originS, false)
	if event.Kind() == scenario.Kill {
		return p.powerOff(ctx, outside.Nodes)
	}
	if _, healed := await(false); healed {
		note(p.nowS(), true)
	}
	return nil
}

// powerOff tells the meter, to which a silent machine is still drawing power.
func (p *part) powerOff(ctx context.Context, nodes []scenario.Node) (err error) {
	for _, node := range nodes {
		if node.Role == scenario.Machine {
			err = errors.Join(err, meter.PowerOff(ctx, p.site.Cluster.MeterURL, local.SimName(node.Index)))
		}
	}
	return err
}
