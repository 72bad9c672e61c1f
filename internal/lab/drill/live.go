package drill

import (
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// Live is a record.Sink that shows a drill as it runs, a line at a time, so
// that it reads as well in a log as on a terminal.
type Live struct {
	record.Tee // empty: it ignores the records that Live has no method for
	Out        io.Writer
	PeriodS    float64
	// Site, if set, begins each line.
	Site string

	mu                sync.Mutex
	nextS             float64
	state             string
	completed, others int
}

// Request implements record.Sink.
func (l *Live) Request(request record.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if request.Outcome == record.Completed {
		l.completed++
	} else {
		l.others++
	}
}

// Call implements record.Sink.
func (l *Live) Call(call record.Call) {
	if call.Op == record.Read || !call.Acknowledged() {
		return
	}
	l.note(call.DoneS, "%s %s: on a quorum's disks %.0f ms after it was sent", call.Op, call.CommandID, 1000*(call.DoneS-call.SentS))
}

// Fault implements record.Sink.
func (l *Live) Fault(fault record.Fault) {
	l.note(fault.AtS, "%s %s%s", fault.Kind, fault.Target, map[bool]string{true: ": over"}[fault.Over])
}

// Switch implements record.Sink.
func (l *Live) Switch(change record.Switch) {
	l.note(change.AtS, "machine/%d: %s", change.Machine, change.State)
}

func (l *Live) note(atS float64, format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Fprintf(l.Out, "%s  >> %s\n", l.stamp(atS), fmt.Sprintf(format, args...))
}

// Status implements record.Sink.
func (l *Live) Status(status record.Status) {
	l.mu.Lock()
	defer l.mu.Unlock()
	changed := status.State != l.state
	if !changed && status.AtS < l.nextS {
		return
	}
	l.state, l.nextS = status.State, (math.Floor(status.AtS/l.PeriodS)+1)*l.PeriodS
	detail := fmt.Sprintf("%.0f kW on offer", status.AvailableKW)
	if status.TargetKW > 0 {
		detail = fmt.Sprintf("%s %.0f of %.0f kW", bar(status.DeliveredKW/status.TargetKW), status.DeliveredKW, status.TargetKW)
	}
	if l.completed+l.others > 0 {
		detail = fmt.Sprintf("%-32s %7d answered, %d not", detail, l.completed, l.others)
	}
	fmt.Fprintf(l.Out, "%s  %-9s %6.0f kW  %s\n", l.stamp(status.AtS), status.State, status.PowerKW, detail)
	if changed && status.Reason != "" {
		fmt.Fprintf(l.Out, "%9s%s\n", "", status.Reason)
	}
}

func (l *Live) stamp(atS float64) string {
	if l.Site == "" {
		return fmt.Sprintf("%5.0f s", atS)
	}
	return fmt.Sprintf("%5.0f s  %-8s", atS, l.Site)
}

func bar(share float64) string {
	const width = 15
	full := int(math.Round(width * min(max(share, 0), 1)))
	return "[" + strings.Repeat("#", full) + strings.Repeat(".", width-full) + "]"
}
