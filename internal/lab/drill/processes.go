package drill

import (
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// processMeter reads from the kernel what a host's processes use.
type processMeter struct {
	readAt time.Time
	// cpuS has each process's time so far, by its id.
	cpuS map[int]float64
}

// read sums each role's use since the last call. The drill's own process has the host's role if that is to send load.
func (m *processMeter) read(p *part) (uses []record.ProcessUse) {
	spanS, cpuS := time.Since(m.readAt).Seconds(), map[int]float64{}
	add := func(role string, pid int) {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return // it is down
		}
		stat, err := process.Stat()
		if err != nil {
			return
		}
		at := slices.IndexFunc(uses, func(use record.ProcessUse) bool { return use.Role == role })
		if at < 0 {
			at, uses = len(uses), append(uses, record.ProcessUse{Role: role})
		}
		cpuS[pid] = stat.CPUTime()
		use, cores, mb := &uses[at], (cpuS[pid]-m.cpuS[pid])/max(spanS, 1), math.Round(float64(stat.ResidentMemory())/1e6)
		use.Count, use.Cores, use.MB = use.Count+1, use.Cores+cores, use.MB+mb
		use.BusiestCores, use.LargestMB = max(use.BusiestCores, cores), max(use.LargestMB, mb)
	}
	for _, process := range p.cluster.Processes() {
		role, _, _ := strings.Cut(process.Name, "-")
		add(role, process.PID())
	}
	add(map[bool]string{true: string(LoadHost), false: "drill"}[p.own.Role == LoadHost], os.Getpid())
	for i := range uses {
		uses[i].Cores, uses[i].BusiestCores = math.Round(100*uses[i].Cores)/100, math.Round(100*uses[i].BusiestCores)/100
	}
	m.readAt, m.cpuS = time.Now(), cpuS
	return uses
}
