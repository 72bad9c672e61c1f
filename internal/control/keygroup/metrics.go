package keygroup

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ebbgate_key_table_"+name, help, labels, nil)
}

var (
	quorumDesc     = describe("quorum", "1 if this controller knows a leader of the key table.")
	leaderDesc     = describe("leader", "1 if this controller leads the key table.")
	recordsDesc    = describe("records", "Callers' keys in this controller's copy of the table.")
	capacityDesc   = describe("capacity_records", "The most keys that the table takes.")
	opensDesc      = describe("opens_in_seconds", "Time until the table stops refusing every key, or 0 if it is open.")
	operationsDesc = describe("operations_total", "Operations that this controller has answered as leader.", "outcome")
	entriesDesc    = describe("entries_total", "Entries of operations that this controller has recorded as leader.")
	commitDesc     = describe("commit_seconds_total", "Real time that those entries took to be recorded and applied.")
)

// counts is what a server has done as leader.
type counts struct {
	outcomes          [keytable.Invalid + 1]atomic.Uint64
	entries, commitNS atomic.Int64
}

func (c *counts) note(results []keytable.Result, took time.Duration) {
	for i := range results {
		c.outcomes[results[i].Outcome].Add(1)
	}
	c.entries.Add(1)
	c.commitNS.Add(int64(took))
}

// Describe implements prometheus.Collector.
func (s *Server) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, to) }

// Collect implements prometheus.Collector.
func (s *Server) Collect(to chan<- prometheus.Metric) {
	table, quorum, leads, opensInS := &summary{}, 0.0, 0.0, uint32(0)
	if r := s.replica.Load(); r != nil {
		if table, opensInS = r.machine.summary.Load(), r.opensInS(); r.Leader() != "" {
			quorum = 1
		}
	}
	if s.leader.Load() != nil {
		leads = 1
	}
	for desc, value := range map[*prometheus.Desc]float64{
		quorumDesc: quorum, leaderDesc: leads,
		recordsDesc: float64(table.records), capacityDesc: float64(table.capacity), opensDesc: float64(opensInS),
	} {
		to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value)
	}
	for outcome := keytable.Done; outcome <= keytable.Invalid; outcome++ {
		to <- prometheus.MustNewConstMetric(operationsDesc, prometheus.CounterValue, float64(s.counts.outcomes[outcome].Load()), outcome.String())
	}
	to <- prometheus.MustNewConstMetric(entriesDesc, prometheus.CounterValue, float64(s.counts.entries.Load()))
	to <- prometheus.MustNewConstMetric(commitDesc, prometheus.CounterValue, time.Duration(s.counts.commitNS.Load()).Seconds())
}
