package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// metrics take their labels from the config, so no request can add one.
type metrics struct {
	requests, tokens *prometheus.CounterVec
	firstTokenS      *prometheus.HistogramVec
	waitS            prometheus.Histogram
	refusals         [fleet.RefusalCount]prometheus.Counter
	failures         map[fleet.Cause]prometheus.Counter

	invalid, proposals, unanswered, attaches, linksGivenUp prometheus.Counter
	searches, rounds, wakes                                prometheus.Counter
	late                                                   *prometheus.CounterVec
	gateQueueS, clientQueueS                               prometheus.Gauge

	forwards, movedFromPeers, guests, keptTextBytes *prometheus.CounterVec
	peerLinks, peerTripS                            *prometheus.GaugeVec
}

func (m *metrics) addPeerMetrics(with promauto.Factory) {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: "ebbgate_router_" + name, Help: help}, labels)
	}
	gauge := func(name, help string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: "ebbgate_router_" + name, Help: help}, []string{"peer"})
	}
	m.forwards = counter("forwards_total", "Requests sent to another site: taken, declined or unanswered.", "peer", "outcome")
	m.movedFromPeers = counter("moved_from_peer_total", "Answers that another site took, and did not finish.", "peer")
	m.keptTextBytes = counter("kept_text_bytes_total", "Bytes that another site left out of its prompts: found here, or missing.", "peer", "outcome")
	m.guests = counter("guests_total", "Requests from another site: admitted, or else why they were declined.", "peer", "verdict")
	m.peerLinks = gauge("peer_links", "Links to another site's routers that can take a request now.")
	m.peerTripS = gauge("peer_round_trip_seconds", "The round trip of the last ping that another site answered.")
}

func (m *metrics) forgetLinks(peer string) {
	m.peerLinks.DeleteLabelValues(peer)
	m.peerTripS.DeleteLabelValues(peer)
}

// addClasses starts each class's series at zero.
func (m *metrics) addClasses(classes fleet.Classes) {
	for _, class := range classes {
		for _, outcome := range requestlog.Outcomes {
			m.requests.WithLabelValues(class.Name, string(outcome))
		}
		for _, pool := range classes.Pools() {
			m.tokens.WithLabelValues(class.Name, string(pool))
		}
		m.firstTokenS.WithLabelValues(class.Name)
		m.late.WithLabelValues(class.Name)
	}
}

func newMetrics(rt *Router) *metrics {
	type labels = prometheus.Labels
	with := promauto.With(rt.Metrics)
	counter := func(name, help string, constant labels) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "ebbgate_router_" + name, Help: help, ConstLabels: constant})
	}
	queuesS := with.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ebbgate_router_network_queue_seconds", Help: "How long data waits in this router's own network path, there and back.",
	}, []string{"to"})
	m := &metrics{
		gateQueueS: queuesS.WithLabelValues("gates"), clientQueueS: queuesS.WithLabelValues("clients"),
		late: with.NewCounterVec(prometheus.CounterOpts{
			Name: "ebbgate_router_late_total", Help: "Answers with a token that reached the client after its target, whether or not they were finished.",
		}, []string{"class"}),
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "ebbgate_router_requests_total", Help: "Chat requests, by how they ended.",
		}, []string{"class", "outcome"}),
		tokens: with.NewCounterVec(prometheus.CounterOpts{
			Name: "ebbgate_router_output_tokens_total", Help: "Tokens of the requests that have ended, by the pool that served them.",
		}, []string{"class", "pool"}),
		firstTokenS: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ebbgate_router_first_token_seconds", Help: "Time to the first token of a streamed answer.",
			Buckets: []float64{0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30},
		}, []string{"class"}),
		waitS: with.NewHistogram(prometheus.HistogramOpts{
			Name: "ebbgate_router_wait_seconds", Help: "Time that requests were queued, until they started or ended.",
			Buckets: []float64{1, 10, 60, 300, 900, 3600, 4 * 3600},
		}),
		failures:     map[fleet.Cause]prometheus.Counter{},
		invalid:      counter("invalid_requests_total", "Chat requests with a bad key, body or header.", nil),
		proposals:    counter("offers_total", "Proposals that a gate answered.", nil),
		unanswered:   counter("unanswered_offers_total", "Proposals that were given up before their gate answered.", nil),
		searches:     counter("searches_total", "Clients' requests that were accepted or refused.", nil),
		rounds:       counter("search_rounds_total", "Round trips to gates that those requests took before that.", nil),
		wakes:        counter("wakes_total", "Those of the requests that woke an instance which the plan had closed.", nil),
		attaches:     counter("attaches_total", "Repeats that attached to an answer already started.", nil),
		linksGivenUp: counter("links_given_up_total", "Links that were closed because their gate fell silent.", nil),
	}
	m.addPeerMetrics(with)
	for refusal := fleet.Admitted + 1; refusal < fleet.RefusalCount; refusal++ {
		m.refusals[refusal] = counter("refusals_total", "Requests refused, by reason.", labels{"reason": refusal.String()})
	}
	for _, cause := range fleet.Causes {
		m.failures[cause] = counter("recoveries_total", "Runs that failed under an accepted request, by cause.", labels{"cause": string(cause)})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_router_links", Help: "Open links to gates."},
		func() float64 { return float64(rt.links.Links()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_router_open_requests", Help: "Chat requests in progress."},
		func() float64 { return float64(rt.open.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_router_waiting_requests", Help: "Requests that are queued, unstarted."},
		func() float64 {
			rt.mu.Lock()
			defer rt.mu.Unlock()
			return float64(rt.core.Queues.Backlog())
		})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ebbgate_router_unreachable_gates", Help: "Gates that do not answer this router."},
		func() float64 {
			rt.mu.Lock()
			defer rt.mu.Unlock()
			return float64(rt.core.Reach.Down())
		})
	return m
}
