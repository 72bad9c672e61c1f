package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// judgedPath is served only to other controllers.
const judgedPath = "/samples/judged"

// MeterLog is the meter's last day, with the verdicts of whoever led. Every controller reads the meter, but
// only a leader can tell when it lies, and the ledger has its verdicts only for the time of commands.
type MeterLog struct {
	server *Server

	mu     sync.Mutex
	judged []command.Sample
}

// NewMeterLog may be called once for a server.
func NewMeterLog(s *Server) *MeterLog {
	l := &MeterLog{server: s}
	s.onLeader.Handle("GET "+judgedPath, Endpoint(func(r *http.Request) (int, any, error) {
		fromMS, err := strconv.ParseInt(r.URL.Query().Get("from"), 10, 64)
		l.takeOwn()
		l.mu.Lock()
		defer l.mu.Unlock()
		return http.StatusOK, command.Record{Samples: l.judged}.Since(time.UnixMilli(fromMS)), err
	}))
	return l
}

// Run follows the leader's verdicts until ctx ends. It first takes what each other controller remembers.
func (l *MeterLog) Run(ctx context.Context) {
	ledger := l.server.cfg.Ledger
	unheard := ledger.Others()
	var heardMS int64
	l.server.cfg.Clock.Every(ctx, storePeriodS, func() {
		l.takeOwn()
		absent, _ := ledger.Absent()
		unheard = slices.DeleteFunc(unheard, func(name string) bool {
			return !slices.Contains(absent, name) && l.hear(ctx, name, 0)
		})
		// The overlap allows for a leader's clock that is behind.
		const overlapMS = 5000
		nowMS := l.server.now().UnixMilli()
		if leader := ledger.Leader(); leader != "" && (leader == ledger.Name() || l.hear(ctx, leader, min(heardMS, nowMS)-overlapMS)) {
			heardMS = nowMS
		}
	})
}

// hear adds another controller's judged samples since fromMS, and reports whether it answered.
func (l *MeterLog) hear(ctx context.Context, name string, fromMS int64) bool {
	theirs, answered := l.server.askSamples(ctx, name, fmt.Sprintf("%s?from=%d", judgedPath, fromMS))
	l.add(theirs.Samples)
	return answered
}

func (l *MeterLog) takeOwn() {
	const lately = time.Minute
	now := l.server.now()
	judged, _ := splitByVerdict(l.server.ownSamples(now.Add(-lately), now))
	l.add(judged)
}

// add never writes over rows that a reader may hold.
func (l *MeterLog) add(samples []command.Sample) {
	oldest := l.server.now().Add(-l.server.cfg.Clock.Real(samplesKeptS))
	l.mu.Lock()
	defer l.mu.Unlock()
	samples = slices.DeleteFunc(samples, func(s command.Sample) bool {
		_, known := slices.BinarySearchFunc(l.judged, s, byTime)
		return known
	})
	if len(samples) > 0 && len(l.judged) > 0 && byTime(samples[0], l.judged[len(l.judged)-1]) < 0 {
		l.judged = inOrder(l.judged, samples)
	} else {
		l.judged = append(l.judged, samples...)
	}
	l.judged = command.Record{Samples: l.judged}.Since(oldest).Samples
}

// Samples returns the meter's readings between two times. One that no leader judged is used only where there is no other.
func (l *MeterLog) Samples(from, to time.Time) []command.Sample {
	stored, _, err := l.server.cfg.Ledger.Record(from, to, maxPageRows)
	if err != nil {
		l.server.cfg.Log.Error("cannot read the meter's samples, so their time counts as unmetered", "error", err)
	}
	storedJudged, storedRaw := splitByVerdict(stored.Samples)
	ownJudged, ownRaw := splitByVerdict(l.server.ownSamples(from, to))
	l.mu.Lock()
	heard := command.Record{Samples: l.judged}.Between(from, to).Samples
	l.mu.Unlock()
	return filled(filled(inOrder(heard, storedJudged, ownJudged), ownRaw), storedRaw)
}

func (r *recorder) ownSamples(from, to time.Time) []command.Sample {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rows().Between(from, to).Samples
}

func byTime(a, b command.Sample) int { return cmp.Compare(a.AtMS, b.AtMS) }

func inOrder(lists ...[]command.Sample) []command.Sample {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, byTime)
	return slices.CompactFunc(all, func(a, b command.Sample) bool { return a.AtMS == b.AtMS })
}

func splitByVerdict(samples []command.Sample) (judged, raw []command.Sample) {
	for _, s := range samples {
		if s.State == "" {
			raw = append(raw, s)
		} else {
			judged = append(judged, s)
		}
	}
	return judged, raw
}

func filled(samples, spare []command.Sample) []command.Sample {
	return inOrder(samples, inGaps(samples, spare))
}

// inGaps returns the spare samples that fill gaps: those with none of samples within three quarters of their own period.
func inGaps(samples, spare []command.Sample) (added []command.Sample) {
	for i, s := range spare {
		periodMS := int64(1000)
		if len(spare) > 1 {
			before, after := max(i, 1), min(i+1, len(spare)-1)
			periodMS = min(spare[before].AtMS-spare[before-1].AtMS, spare[after].AtMS-spare[after-1].AtMS)
		}
		reachMS := periodMS * 3 / 4
		if len(command.Record{Samples: samples}.Between(time.UnixMilli(s.AtMS-reachMS), time.UnixMilli(s.AtMS+reachMS)).Samples) == 0 {
			added = append(added, s)
		}
	}
	return added
}
