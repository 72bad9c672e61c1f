package main

import (
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// speed is thousands of tokens for each CPU-second of the relay and its gates.
func (r result) speed() float64 {
	if r.relayCPUS == 0 {
		return 0
	}
	return r.tokens / (r.relayCPUS + r.gateCPUS) / 1000
}

// requestUs is the CPU of the relay and its gates for each request.
func (r result) requestUs() float64 { return (r.relayCPUS + r.gateCPUS) / float64(len(r.firsts)) * 1e6 }

func (r result) firstP99Ms() float64 { return quantileMs(r.firsts, 0.99) }

var columns = []struct {
	title, format string
	value         func(result) float64
}{
	{"ktok/CPU-s", "%.1f", result.speed},
	{"µs/request", "%.0f", result.requestUs},
	{"relay µs/tok", "%.1f", func(r result) float64 { return r.relayCPUS / r.tokens * 1e6 }},
	{"gates µs/tok", "%.1f", func(r result) float64 { return r.gateCPUS / r.tokens * 1e6 }},
	{"controller µs/tok", "%.1f", func(r result) float64 { return r.controllerCPUS / r.tokens * 1e6 }},
	{"gates' cores", "%.2f", func(r result) float64 { return r.gateCPUS / r.seconds }},
	{"first p50 ms", "%.1f", func(r result) float64 { return quantileMs(r.firsts, 0.5) }},
	{"p99", "%.1f", result.firstP99Ms},
	{"gap p99", "%.0f", func(r result) float64 { return quantileMs(r.longestGaps, 0.99) }},
	{"packets/tok", "%.2f", func(r result) float64 { return r.packets * r.seconds / r.tokens }},
	{"KB/stream", "%.0f", func(r result) float64 { return r.grownBytes / float64(max(r.streams, 1)) / 1000 }},
	{"failed", "%.0f", func(r result) float64 { return float64(r.failed) }},
}

// report prints each figure's median and range, and last how Ebbgate compares with the better peer on the same traffic.
func report(out io.Writer, names []string, results map[string][]result) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, column := range columns {
		fmt.Fprint(table, "\t", column.title)
	}
	bestPeer := map[string]float64{}
	for _, name := range names {
		fmt.Fprint(table, "\n", name)
		for _, column := range columns {
			least, median, most := spread(results[name], column.value)
			fmt.Fprintf(table, strings.ReplaceAll("\t% (%-%)", "%", column.format), median, least, most)
		}
		if load, relay := split(name); strings.HasPrefix(relay, "nginx") || strings.HasPrefix(relay, "haproxy") {
			_, median, _ := spread(results[name], result.speed)
			bestPeer[load] = max(bestPeer[load], median)
		}
	}
	fmt.Fprintln(table)
	for _, name := range names {
		if load, relay := split(name); strings.HasPrefix(relay, "ebbgate") && bestPeer[load] > 0 {
			_, median, _ := spread(results[name], result.speed)
			fmt.Fprintf(table, "%s: %.2f times the better peer", name, median/bestPeer[load])
			if direct := results[path.Dir(load)+"/direct"]; direct != nil {
				_, with, _ := spread(results[name], result.firstP99Ms)
				_, without, _ := spread(direct, result.firstP99Ms)
				fmt.Fprintf(table, "; %.1f ms added to the first token at p99", with-without)
			}
			fmt.Fprintln(table)
		}
	}
	for _, name := range names {
		if traffic, rest, _ := strings.Cut(name, "/"); (traffic == "keyed" || traffic == "private") && results["stream/"+rest] != nil {
			reportKeyCost(table, name, results[name], results["stream/"+rest])
		}
	}
	return table.Flush()
}

// reportKeyCost compares the medians of runs with keys and without.
func reportKeyCost(out io.Writer, name string, keyed, plain []result) {
	added := func(value func(result) float64) (difference, percent float64) {
		_, with, _ := spread(keyed, value)
		_, without, _ := spread(plain, value)
		return with - without, 100 * (with/without - 1)
	}
	_, serving := added(func(r result) float64 { return (r.relayCPUS + r.gateCPUS) / r.tokens })
	_, all := added(func(r result) float64 { return (r.relayCPUS + r.gateCPUS + r.controllerCPUS) / r.tokens })
	medianMs, _ := added(func(r result) float64 { return quantileMs(r.firsts, 0.5) })
	p99Ms, _ := added(result.firstP99Ms)
	fmt.Fprintf(out, "%s: a key adds %.0f%% to the CPU of the router and gates, or %.0f%% with the controllers; "+
		"and %.1f ms to the first token at the median, %.1f at p99\n", name, serving, all, medianMs, p99Ms)
}

// split parts a run's name into its traffic with its clients, and its relay.
func split(name string) (load, relay string) {
	parts := append(strings.Split(name, "/"), "tls")
	return parts[0] + "/" + parts[2], parts[1]
}

func spread(results []result, value func(result) float64) (least, median, most float64) {
	var values []float64
	for _, r := range results {
		values = append(values, value(r))
	}
	slices.Sort(values)
	return values[0], (values[(len(values)-1)/2] + values[len(values)/2]) / 2, values[len(values)-1]
}

func quantileMs(sorted []time.Duration, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(q*float64(len(sorted)-1))].Seconds() * 1000
}
