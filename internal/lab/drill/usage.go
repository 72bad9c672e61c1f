package drill

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/procfs"
)

// HostUsageFile has a row for each second of a whole host, which shows a stall that nobody planned.
const HostUsageFile = "host.csv.gz"

const usageHeading = "at_s,woke_late_ms,busy_cores,stolen_cores,segments_in,segments_out,retransmitted,needless_retransmits\n"

// sampleHost writes nothing where there is no /proc.
func (p *part) sampleHost(ctx context.Context, path string) error {
	before, err := readUsage()
	if err != nil {
		return nil //nolint:nilerr // not Linux
	}
	table := []byte(usageHeading)
	for atS := 0.0; ; atS += p.clock.Scale() {
		lateMs, woke := p.napThroughSecond(ctx, atS)
		if !woke {
			break
		}
		now, err := readUsage()
		if err != nil {
			return err
		}
		if atS > 0 {
			table = fmt.Appendf(table, "%.0f,%.0f,%.2f,%.2f", atS, lateMs, now[0]-before[0], now[1]-before[1])
			for i := 2; i < len(now); i++ {
				table = fmt.Appendf(table, ",%.0f", now[i]-before[i])
			}
			table = append(table, '\n')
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

// readUsage returns the kernel's totals behind the columns from busy_cores on.
func readUsage() ([]float64, error) {
	kernel, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	self, err := kernel.Self()
	if err != nil {
		return nil, err
	}
	stat, statErr := kernel.Stat()
	snmp, snmpErr := self.Snmp()
	netstat, netstatErr := self.Netstat()
	cpu := stat.CPUTotal
	totals := []float64{cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Steal}
	for _, count := range []*float64{snmp.InSegs, snmp.OutSegs, snmp.RetransSegs, netstat.TCPDSACKRecv} {
		totals = append(totals, *cmp.Or(count, new(0.0)))
	}
	return totals, cmp.Or(statErr, snmpErr, netstatErr)
}
