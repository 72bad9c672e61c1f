package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// mostMissed is the share of requests that may be refused, late or broken at a router's goodput.
const mostMissed = 0.01

// row is one router at one rate, with a report for each seed.
type row struct {
	router   string
	rateEach float64
	reports  []*score.Report
}

func newRows(routers []string, rates []float64, seeds int) (rows []*row) {
	for _, rate := range slices.Sorted(slices.Values(rates)) {
		for _, router := range routers {
			rows = append(rows, &row{router, rate, make([]*score.Report, seeds)})
		}
	}
	return rows
}

// sorted has a figure of each run, the least first.
func (r *row) sorted(figure func(*score.Report) float64) (values []float64) {
	for _, report := range r.reports {
		values = append(values, figure(report))
	}
	slices.Sort(values)
	return values
}

func (r *row) median(figure func(*score.Report) float64) float64 {
	return r.sorted(figure)[len(r.reports)/2]
}

// missed is the share of the hold's requests that were not whole and on time. A miss during the ramp counts against the hold too,
// up to all of its requests.
func (r *row) missed(load *workload) (median, worst float64) {
	shares := r.sorted(func(report *score.Report) float64 {
		n := &report.Requests
		return min(float64(n.Sent-n.Completed+n.Late-n.LateAndBroken)/(r.rateEach*float64(load.instances)*load.holdS), 1)
	})
	return shares[len(shares)/2], slices.Max(shares)
}

// goodput is the highest rate up to which a router's median run misses under mostMissed, or 0 if its lowest does not.
func goodput(load *workload, rows []*row, router string) (rateEach float64) {
	for _, r := range rows {
		if r.router != router {
			continue
		}
		if median, _ := r.missed(load); median >= mostMissed {
			break
		}
		rateEach = r.rateEach
	}
	return rateEach
}

func printTable(to io.Writer, load *workload, rows []*row, roofline float64) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "rate each\trouter\tmissed (worst)\trefused\tlate\tbroken\tcached\tfirst token p50/p99, ms\ta token p50/p99, ms\tvalid runs")
	var names []string
	for _, r := range rows {
		var refused, late, broken, valid int
		for _, report := range r.reports {
			n := &report.Requests
			refused, late, broken = refused+n.Refused, late+n.Late, broken+n.Sent-n.Completed-n.Refused
			if !slices.ContainsFunc(report.Violations, func(f score.Finding) bool { return f.Kind == score.InvalidRun }) {
				valid++
			}
		}
		median, worst := r.missed(load)
		fmt.Fprintf(table, "%g\t%s\t%.2f%% (%.2f%%)\t%d\t%d\t%d\t%.0f%%\t%s\t%d\n",
			r.rateEach, r.router, 100*median, 100*worst, refused, late, broken, 100*r.median(reusedShare), r.latencies(), valid)
		if !slices.Contains(names, r.router) {
			names = append(names, r.router)
		}
	}
	fmt.Fprintf(table, "\nCounts are sums over the seeds, and the rest medians. The roofline is %.3g requests a second for each instance.\n", roofline)
	for _, name := range names {
		fmt.Fprintf(table, "Goodput of %s, among these rates: %g\n", name, goodput(load, rows, name))
	}
	return table.Flush()
}

func reusedShare(report *score.Report) float64 {
	if report.Cache == nil {
		return 0
	}
	return report.Cache.Before.ReusedShare
}

func (r *row) latencies() string {
	ms := func(of func(score.Latency) float64) float64 {
		return 1000 * r.median(func(report *score.Report) float64 { return of(report.Latency.Before[larkspur.Large]) })
	}
	return fmt.Sprintf("%.0f / %.0f\t%.1f / %.1f",
		ms(func(l score.Latency) float64 { return l.FirstTokenS.P50 }), ms(func(l score.Latency) float64 { return l.FirstTokenS.P99 }),
		ms(func(l score.Latency) float64 { return l.PerTokenS.P50 }), ms(func(l score.Latency) float64 { return l.PerTokenS.P99 }))
}
