package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// Every label here takes its values from a fixed list, so the number of series does not grow with the fleet.

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ebbgate_"+name, help, labels, nil)
}

// On every controller and relay.
var (
	streamsDesc   = describe("feed_streams", "Nodes that stream to this controller.", "role")
	sentBytesDesc = describe("feed_sent_bytes_total", "Bytes of plans, rosters and loads sent down.")
	movesDesc     = describe("feed_upstreams_total", "Streams opened to the controller above this one.")
	planAgeDesc   = describe("controller_plan_age_seconds", "Age of the newest plan that this controller holds.")
)

// On voting controllers.
var (
	leaderDesc  = describe("controller_leader", "1 if this controller leads and is sending plans.")
	standInDesc = describe("controller_standing_in", "1 if this controller sends plans because none leads.")
)

// Only on the controller that plans, so that no stale figure is ever scraped.
var (
	stateDesc         = describe("state", "1 for the state that the site is in.", "state")
	healthDesc        = describe("health", "1 for the site's condition, as status gives it.", "condition")
	slowDesc          = describe("slow_machines", "Machines with an engine that is much slower than is usual in its pool. Status names them.")
	slackDesc         = describe("slack", "1 while the only commands are ceilings that hold nothing back.")
	meterDesc         = describe("meter_state", "1 for the state of the facility meter. Absent if none is configured.", "state")
	powerDesc         = describe("power_watts", "Facility power: the model's figure, trimmed by the meter.")
	baselineDesc      = describe("baseline_watts", "The baseline of the command in force, or else recent mean power.")
	targetDesc        = describe("target_watts", "The cut asked.")
	deliveredDesc     = describe("delivered_watts", "The cut now.")
	meteredDesc       = describe("metered_cut_watts", "The baseline less the meter's last believed reading. Absent with no command or no such reading.")
	meteredAgeDesc    = describe("metered_cut_age_seconds", "The time since that reading was taken.")
	ownDesc           = describe("own_cut_watts", "The fall in the engines' own power and its cooling since the baseline.")
	ownErrorDesc      = describe("own_cut_error_watts", "One standard deviation of the engines' own cut.")
	forecastDesc      = describe("forecast_cut_watts", "The cut expected at the deadline, then at the start of the hold, then 2 s ahead.")
	forecastErrorDesc = describe("forecast_cut_error_watts", "One standard deviation of the forecast cut.")
	evidenceDesc      = describe("holding_evidence", "1 for what a state of holding rests on.", "evidence")
	shortfallDesc     = describe("shortfall_watts", "The part of the cut asked that is not being delivered.")
	availableDesc     = describe("available_watts", "The firm cut on offer if called now.")
	aloneDesc         = describe("available_alone_watts", "The firm cut on offer with no other site's help.")
	peerProblemsDesc  = describe("peer_problems", "Other sites that do not answer this one, refuse it, or serve other models.")
	areaShortfallDesc = describe("area_shortfall_watts", "What the sites lack, or do not confirm, of the calls for areas that this site took.")
	commitmentDesc    = describe("commitment_watts", "The site's commitment_kw, or 0 if it has none.")
	readinessDesc     = describe("readiness_watts", "Power kept on only so that there is something to cut.")
	backlogDesc       = describe("backlog_requests", "Requests that wait at the routers, unstarted.")
	backlogAgeDesc    = describe("backlog_longest_seconds", "How long the oldest of them has waited.")
	feedPowerDesc     = describe("power_feed_watts", "What a feed's machines draw.", "feed")
	limitDesc         = describe("limit_watts", "The lowest limit in force on a feed or, with no feed, on the site.", "feed")
	overLimitDesc     = describe("limit_shortfall_watts", "How far a feed or, with no feed, the site is over a limit that is due.", "feed")
	flexDesc          = describe("flex_small_ratio", "The greatest share of any class's work that is sent to a pool other than its first.")
	instancesDesc     = describe("instances", "Instances, by what they are doing.", "pool", "activity")
	neededDesc        = describe("pool_needed_instances", "Instances that a pool needs for its traffic and the commitment.", "pool")
	sharedDesc        = describe("shared_instances", "Instances that also take work from outside Ebbgate.", "pool")
	declinesDesc      = describe("pool_declines_per_admission", "Proposals that a pool's gates had no room for, for each request that they began.", "pool")
	wakesDesc         = describe("pool_wakes_per_second", "Requests that went to an instance that was closed and empty.", "pool")
	silentDesc        = describe("silent_nodes", "Gates and routers that have stopped reporting.")
	oldPlanDesc       = describe("old_plan_nodes", "Gates and routers that report, but hold an old plan.")
	acceptedDesc      = describe("site_accepted_per_second", "Requests accepted by all routers, over the last few seconds.")
	refusedDesc       = describe("site_refused_per_second", "Requests refused by all routers, over the last few seconds.", "reason")
	lateDesc          = describe("site_late_per_second", "Answers that missed their latency target, over the last few seconds.", "class")
	firstTokenDesc    = describe("site_first_token_p99_seconds", "Time to the first token, over the last few seconds.", "class")
	perTokenDesc      = describe("site_per_token_p99_seconds", "Time a token, over the last few seconds.", "class")
	possibleStates    = []planner.State{planner.Normal, planner.Shedding, planner.Holding, planner.Short, planner.Releasing}
	planTimeBuckets   = []float64{.001, .002, .005, .01, .015, .02, .025, .03, .035, .04, .045, .05, .06, .075, .1, .2, .5, 2}
)

func newPlanSeconds() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "ebbgate_controller_plan_seconds", Buckets: planTimeBuckets,
		Help: "Real time to take in the reports still waiting, plan, sign the plan and hand it to every stream.",
	})
}

func newAbsorbSeconds() prometheus.Counter {
	return prometheus.NewCounter(prometheus.CounterOpts{
		Name: "ebbgate_controller_absorb_seconds_total", Help: "Real time spent taking in reports between plans.",
	})
}

// collector reads its figures when scraped.
type collector func(emit emitter)

// Describe sends nothing, since which metrics exist depends on who leads.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(to chan<- prometheus.Metric) { c(to) }

type emitter chan<- prometheus.Metric

func (e emitter) gauge(desc *prometheus.Desc, value float64, labels ...string) {
	e <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
}

func (e emitter) counter(desc *prometheus.Desc, value uint64) {
	e <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value))
}

func (e emitter) flag(desc *prometheus.Desc, set bool, labels ...string) {
	if set {
		e.gauge(desc, 1, labels...)
	} else {
		e.gauge(desc, 0, labels...)
	}
}

func (e emitter) limits(limits *planner.Limits) {
	for _, feed := range limits.Feeds {
		e.gauge(feedPowerDesc, feed.PowerKW*1000, feed.Name)
	}
	lowestKW, overKW := map[string]float64{}, map[string]float64{}
	for _, limit := range limits.InForce {
		overKW[limit.Feed] = max(overKW[limit.Feed], limit.ShortfallKW)
		if kw, found := lowestKW[limit.Feed]; !found || limit.LimitKW < kw {
			lowestKW[limit.Feed] = limit.LimitKW
		}
	}
	for feed, kw := range lowestKW {
		e.gauge(limitDesc, kw*1000, feed)
		e.gauge(overLimitDesc, overKW[feed]*1000, feed)
	}
}

func hubMetrics(hub *feed.Hub, c clock.Clock) collector {
	return func(emit emitter) {
		stats := hub.Stats()
		for role, count := range stats.Streams {
			emit.gauge(streamsDesc, float64(count), string(role))
		}
		emit.counter(sentBytesDesc, stats.SentBytes)
		emit.counter(movesDesc, stats.Moves)
		if held := hub.View().Held; held.Plan != nil {
			emit.gauge(planAgeDesc, c.NowS()-held.MadeAtS)
		}
	}
}

func (s *site) metrics(emit emitter) {
	last := s.current()
	emit.flag(leaderDesc, last != nil && !last.account.Leaderless && last.account.Restored == "")
	emit.flag(standInDesc, last != nil && last.account.Leaderless)
	if last == nil {
		return
	}
	status := new(last.account.Shown())
	for _, state := range possibleStates {
		emit.flag(stateDesc, status.State == state, string(state))
	}
	emit.flag(slackDesc, status.Slack)
	emit.gauge(slowDesc, float64(len(last.slow)))
	if s.config.Meter.Enabled() {
		for _, state := range metering.States {
			emit.flag(meterDesc, status.Meter == state, string(state))
		}
	}
	for desc, kw := range map[*prometheus.Desc]float64{
		powerDesc: status.PowerKW, baselineDesc: status.BaselineKW, targetDesc: status.TargetKW,
		deliveredDesc: status.DeliveredKW, shortfallDesc: status.ShortfallKW, availableDesc: status.AvailableKW,
		commitmentDesc: status.CommitmentKW, readinessDesc: status.ReadinessKW, aloneDesc: status.AvailableAloneKW,
		ownDesc: status.OwnCutKW, ownErrorDesc: status.OwnCutErrorKW, forecastDesc: status.ForecastCutKW, forecastErrorDesc: status.ForecastErrorKW,
	} {
		emit.gauge(desc, kw*1000)
	}
	emit.limits(&status.Limits)
	if status.MeteredCutKW != nil {
		emit.gauge(meteredDesc, *status.MeteredCutKW*1000)
		emit.gauge(meteredAgeDesc, *status.MeteredAgeS)
	}
	for _, evidence := range []planner.Evidence{planner.MeterAndEngines, planner.Engines} {
		emit.flag(evidenceDesc, status.Evidence == evidence, string(evidence))
	}
	emit.gauge(flexDesc, status.FlexShare)
	emit.gauge(backlogDesc, float64(status.Backlog.Requests))
	emit.gauge(backlogAgeDesc, status.Backlog.LongestS)
	emit.fleet(status)
	emit.service(&status.Service)
}

func (s *site) healthMetrics(server *api.Server) collector {
	return func(emit emitter) {
		if last := s.current(); last != nil {
			condition := server.Describe(last.account).Health.Condition
			for _, possible := range []api.Condition{api.Healthy, api.Degraded, api.Outage} {
				emit.flag(healthDesc, condition == possible, string(possible))
			}
		}
	}
}

func (e emitter) fleet(status *planner.Status) {
	e.gauge(silentDesc, float64(len(status.Silent)))
	e.gauge(oldPlanDesc, float64(len(status.OldPlan)))
	for pool, needed := range status.NeededInstances {
		e.gauge(neededDesc, float64(needed), string(pool))
	}
	for _, pool := range status.Pools {
		e.gauge(sharedDesc, float64(pool.Shared), string(pool.Pool))
		e.gauge(declinesDesc, pool.DeclinesPerAdmission, string(pool.Pool))
		e.gauge(wakesDesc, pool.WakesPerS, string(pool.Pool))
		for activity, count := range map[string]int{
			"open": pool.Open, "draining": pool.Draining, "idle": pool.Idle,
			"silent": pool.Silent, "down": pool.Down, "cordoned": pool.Cordoned, "resting": pool.Resting,
		} {
			e.gauge(instancesDesc, float64(count), string(pool.Pool), activity)
		}
	}
}

func (e emitter) service(service *planner.Service) {
	e.gauge(acceptedDesc, service.AcceptedPerS)
	for reason := fleet.Admitted + 1; reason < fleet.RefusalCount; reason++ {
		e.gauge(refusedDesc, service.RefusedPerS[reason.String()], reason.String())
	}
	for _, latency := range service.Latency {
		class := latency.Class
		e.gauge(lateDesc, latency.LatePerS, class)
		e.gauge(firstTokenDesc, latency.FirstTokenP99S, class)
		e.gauge(perTokenDesc, latency.PerTokenP99Ms/1000, class)
	}
}
