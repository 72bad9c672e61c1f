package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"github.com/prometheus/procfs"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// HostUsageFile has a row for each second of a whole host, which shows a stall that nobody planned.
const HostUsageFile = "host.csv.gz"

const usageHeading = "at_s,woke_late_ms,busy_cores,stolen_cores,segments_in,segments_out,retransmitted,needless_retransmits,echo_ms\n"

// sampleHost writes each second to a table for people, and to the records for the scorer. It writes nothing where there is no /proc.
func (p *part) sampleHost(ctx context.Context, path string, echoes *probe) (err error) {
	before, err := readUsage()
	if err != nil {
		return nil // not Linux
	}
	// A stalled host writes its seconds late, so they have a file of their own, in which they are still in order.
	records, err := record.Append(filepath.Join(p.cluster.Dir, "logs", "host.jsonl"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	table := []byte(usageHeading)
	var processes processMeter
	for atS := 0.0; ; atS += p.clock.Scale() {
		lateMs, woke := p.napThroughSecond(ctx, atS)
		if !woke {
			break
		}
		now, err := readUsage()
		if err != nil { // The next second's shares then cover this one too.
			continue
		}
		echoMs, clockMs := echoes.takeMediansMs()
		if uses := processes.read(p); atS > 0 {
			used := now.since(before)
			records.Host(record.HostSecond{
				AtS: p.originS + atS, Host: p.Index, WokeLateMs: math.Round(lateMs), EchoMs: math.Round(10*echoMs) / 10, CPUShares: used.shares(),
				ClockMs: math.Round(10*clockMs) / 10, Processes: uses,
			})
			table = fmt.Appendf(table, "%.0f,%.0f,%.2f,%.2f,%.0f,%.0f,%.0f,%.0f,%.1f\n", atS, lateMs, used[userS]+used[kernelS], used[stolenS],
				used[segmentsIn], used[segmentsOut], used[retransmitted], used[needlessRetransmits], echoMs)
		}
		before = now
	}
	return writeGzip(path, table)
}

// napThroughSecond sleeps through the real second that ends at endS, and returns the latest that it woke.
// A single sleep would see only a stall that happened to span its end.
func (p *part) napThroughSecond(ctx context.Context, endS float64) (lateMs float64, woke bool) {
	const naps = 25
	scale := p.clock.Scale()
	for left := naps - 1; left >= 0; left-- {
		dueS := endS - scale*float64(left)/naps
		if !p.sleepUntil(ctx, dueS) {
			return 0, false
		}
		lateMs = max(lateMs, 1000*(p.nowS()-dueS)/scale)
	}
	return lateMs, true
}

// usage has the kernel's totals, at the positions below. Times are summed over the host's cores.
type usage [needlessRetransmits + 1]float64

const (
	userS = iota
	kernelS
	diskS
	stolenS
	idleS
	segmentsIn
	segmentsOut
	retransmitted
	needlessRetransmits
)

func (u usage) since(before usage) usage {
	for i := range u {
		u[i] -= before[i]
	}
	return u
}

func (u usage) shares() record.CPUShares {
	allS := u[userS] + u[kernelS] + u[diskS] + u[stolenS] + u[idleS]
	if allS <= 0 { // a host that is catching up reads the kernel twice within one of its ticks
		return record.CPUShares{Stolen: 1}
	}
	share := func(of int) float64 { return math.Round(1000*u[of]/allS) / 1000 }
	return record.CPUShares{User: share(userS), Kernel: share(kernelS), Disk: share(diskS), Stolen: share(stolenS), Idle: share(idleS)}
}

func readUsage() (totals usage, err error) {
	kernel, err := procfs.NewDefaultFS()
	if err != nil {
		return totals, err
	}
	self, err := kernel.Self()
	if err != nil {
		return totals, err
	}
	stat, statErr := kernel.Stat()
	snmp, snmpErr := self.Snmp()
	netstat, netstatErr := self.Netstat()
	cpu := stat.CPUTotal
	totals = usage{userS: cpu.User + cpu.Nice, kernelS: cpu.System + cpu.IRQ + cpu.SoftIRQ, diskS: cpu.Iowait, stolenS: cpu.Steal, idleS: cpu.Idle}
	for i, count := range []*float64{snmp.InSegs, snmp.OutSegs, snmp.RetransSegs, netstat.TCPDSACKRecv} {
		totals[segmentsIn+i] = *cmp.Or(count, new(0.0))
	}
	return totals, cmp.Or(statErr, snmpErr, netstatErr)
}
