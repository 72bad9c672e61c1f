package score

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	// A host is stalled in a second if its median echo or its timer's slip was over these.
	stalledEchoMs, stalledTimerMs = 30, 50
	// A run cannot judge lateness if more of its punctual requests met a stall, or if a host was busier over the whole run.
	mostPunctualOnStalls, mostBusyShare = 0.15, 0.70
)

// Stalls says how far the hosts of a drill on separate machines can be blamed for lateness.
type Stalls struct {
	// HostSeconds were probed, and Stalled of them were stalled. WorstHost had the most.
	HostSeconds int `json:"host_seconds"`
	Stalled     int `json:"stalled"`
	WorstHost   int `json:"worst_host"`
	// Late requests met a stalled host, and so did PunctualShare of the punctual ones. Both leave out those that may wait.
	Late          int     `json:"late"`
	PunctualShare float64 `json:"punctual_share"`
	// BusiestHost was busy for BusiestShare of its time.
	BusiestHost  int     `json:"busiest_host"`
	BusiestShare float64 `json:"busiest_share"`
	// WorstClockMs is the most that a host's clock was off the others', at its median.
	WorstClockMs float64 `json:"worst_clock_ms"`
	// Judges is set if both shares are low enough. Only then are those late requests counted apart, and left out of Requests.Late.
	Judges bool `json:"judges"`
}

// RoleTime divides the time of the hosts that have one role.
type RoleTime struct {
	Role  string `json:"role"`
	Hosts int    `json:"hosts"`
	record.CPUShares
	// BusyCores sums those that were computing or in the kernel.
	BusyCores float64 `json:"busy_cores"`
}

// hosts keeps what their probes recorded.
type hosts struct {
	run *record.Run
	// seconds and stalled are by host, in order of time.
	seconds, stalled map[int][]record.HostSecond

	// abroad has the same for each site of the fleet, by name, if they are scored together.
	abroad map[string]*hosts

	punctual, punctualOnStalls int
	// excused would each count a late request that met a stall.
	excused []func()
}

func (h *hosts) note(second record.HostSecond) {
	h.seconds[second.Host] = append(h.seconds[second.Host], second)
	if second.EchoMs > stalledEchoMs || second.WokeLateMs > stalledTimerMs {
		h.stalled[second.Host] = append(h.stalled[second.Host], second)
	}
}

// stalledIn reports whether a host stalled in any second that overlaps a span. A host's second is a real one.
func (h *hosts) stalledIn(host int, fromS, toS float64) bool {
	stalled := h.stalled[host]
	at := sort.Search(len(stalled), func(i int) bool { return stalled[i].AtS > fromS })
	return at < len(stalled) && stalled[at].AtS-h.run.ClockScale < toS
}

// met reports whether a request's generator, routers or machines were on a stalled host, between its sending and untilS.
// No record says which of another site's routers it passed.
func (h *hosts) met(r *record.Request, runs []engineRun, untilS float64) bool {
	seats := h.run.Seats
	stalled := func(at *hosts, hostOf []int, index int) bool {
		return index >= 0 && index < len(hostOf) && at.stalledIn(hostOf[index], r.SentS, untilS)
	}
	return stalled(h, seats.Shards, r.Shard) || stalled(h, seats.Routers, r.Router) ||
		slices.ContainsFunc(r.Retries, func(router int) bool { return stalled(h, seats.Routers, router) }) ||
		slices.ContainsFunc(runs, func(run engineRun) bool {
			at := h
			if run.Site != "" {
				at = h.abroad[run.Site]
			}
			return at != nil && at.run.Seats != nil && stalled(at, at.run.Seats.Machines, at.run.Fleet().MachineOf(run.Pool, run.Index))
		})
}

// probes reports whether stalls can have a say in a request's lateness.
func (h *hosts) probes(r *record.Request) bool { return h.run.Seats != nil && r.MayWaitS == 0 }

func (h *hosts) notePunctual(r *record.Request, runs []engineRun) {
	if !h.probes(r) || r.Tokens == 0 {
		return
	}
	if h.punctual++; h.met(r, runs, r.EndS) {
		h.punctualOnStalls++
	}
}

// noteLate calls count at once, unless the request met a stall. It then calls it at the end, and only if the run cannot judge lateness.
func (h *hosts) noteLate(r *record.Request, runs []engineRun, by lateBy, count func()) {
	untilS := r.EndS
	if by == lateFirst { // a later stall cannot have caused that
		untilS = r.SentS + r.FirstS
	}
	if h.probes(r) && h.met(r, runs, untilS) {
		h.excused = append(h.excused, count)
	} else {
		count()
	}
}

// finish is nil for a run whose hosts had no probes.
func (h *hosts) finish() *Stalls {
	if h.run.Seats == nil || len(h.seconds) == 0 {
		return nil
	}
	s := &Stalls{Late: len(h.excused), PunctualShare: share(h.punctualOnStalls, h.punctual)}
	for _, host := range slices.Sorted(maps.Keys(h.seconds)) {
		s.HostSeconds, s.Stalled = s.HostSeconds+len(h.seconds[host]), s.Stalled+len(h.stalled[host])
		if len(h.stalled[host]) > len(h.stalled[s.WorstHost]) {
			s.WorstHost = host
		}
		byClock := slices.SortedFunc(slices.Values(h.seconds[host]), func(a, b record.HostSecond) int { return cmp.Compare(a.ClockMs, b.ClockMs) })
		s.WorstClockMs = max(s.WorstClockMs, math.Abs(byClock[len(byClock)/2].ClockMs))
		if mean := meanShares(h.seconds[host]); mean.User+mean.Kernel > s.BusiestShare {
			s.BusiestHost, s.BusiestShare = host, mean.User+mean.Kernel
		}
	}
	if s.Judges = s.PunctualShare <= mostPunctualOnStalls && s.BusiestShare <= mostBusyShare; !s.Judges {
		for _, count := range h.excused {
			count()
		}
	}
	return s
}

func meanShares(seconds []record.HostSecond) (mean record.CPUShares) {
	for _, second := range seconds {
		part := 1 / float64(len(seconds))
		mean.User, mean.Kernel, mean.Disk = mean.User+part*second.User, mean.Kernel+part*second.Kernel, mean.Disk+part*second.Disk
		mean.Stolen, mean.Idle = mean.Stolen+part*second.Stolen, mean.Idle+part*second.Idle
	}
	return mean
}

// timeByRole describes the seconds that overlap a span. Each host counts alike, whatever its cores.
func (h *hosts) timeByRole(fromS, toS float64) (times []RoleTime) {
	if h.run.Seats == nil {
		return nil
	}
	seconds, counts, busy := map[string][]record.HostSecond{}, map[string]int{}, map[string]float64{}
	for host, role := range h.run.Seats.Roles {
		counts[role]++
		before := len(seconds[role])
		for _, second := range h.seconds[host] {
			if second.AtS > fromS && second.AtS-h.run.ClockScale < toS {
				seconds[role] = append(seconds[role], second)
			}
		}
		if mean := meanShares(seconds[role][before:]); host < len(h.run.Seats.Cores) {
			busy[role] += (mean.User + mean.Kernel) * float64(h.run.Seats.Cores[host])
		}
	}
	for role, own := range seconds {
		times = append(times, RoleTime{Role: role, Hosts: counts[role], CPUShares: meanShares(own), BusyCores: busy[role]})
	}
	slices.SortFunc(times, func(a, b RoleTime) int { return cmp.Compare(a.Role, b.Role) })
	return times
}

func (p *page) stalls(s *Stalls) {
	if s == nil {
		return
	}
	p.line("Clocks    of the hosts were within %.1f ms", s.WorstClockMs)
	p.line("Stalls    in %d of the hosts' %d seconds; %d late requests met one, and %.1f%% of punctual ones; host %d was %.0f%% busy",
		s.Stalled, s.HostSeconds, s.Late, 100*s.PunctualShare, s.BusiestHost, 100*s.BusiestShare)
	if !s.Judges {
		p.line("          so this run cannot judge lateness, and excuses none: that takes at most %.0f%% and %.0f%%", 100*mostPunctualOnStalls, 100*mostBusyShare)
	} else if s.Late > 0 {
		p.line("          those late ones are counted apart; host %d stalled most", s.WorstHost)
	}
}
