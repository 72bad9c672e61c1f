package machine

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

var (
	engineLabels    = []string{"model_name", "engine"}
	runningDesc     = prometheus.NewDesc("vllm:num_requests_running", "Number of requests in model execution batches.", engineLabels, nil)
	waitingDesc     = prometheus.NewDesc("vllm:num_requests_waiting", "Number of requests waiting to be processed.", engineLabels, nil)
	kvDesc          = prometheus.NewDesc("vllm:kv_cache_usage_perc", "KV-cache usage. 1 means 100 percent usage.", engineLabels, nil)
	preemptionsDesc = prometheus.NewDesc("vllm:num_preemptions_total", "Requests evicted from KV memory.", engineLabels, nil)
	promptDesc      = prometheus.NewDesc("vllm:prompt_tokens_total", "Number of prefill tokens processed.", engineLabels, nil)
	queriesDesc     = prometheus.NewDesc("vllm:prefix_cache_queries_total", "Prompt tokens looked up in the prefix cache.", engineLabels, nil)
	generationDesc  = prometheus.NewDesc("vllm:generation_tokens_total", "Number of generation tokens processed.", engineLabels, nil)
	hitsDesc        = prometheus.NewDesc("vllm:prefix_cache_hits_total", "Prompt tokens found in KV memory.", engineLabels, nil)
	// Only an engine with a tier gives the next three.
	tierQueriesDesc = prometheus.NewDesc("vllm:external_prefix_cache_queries_total", "Prompt tokens that KV memory lacked.", engineLabels, nil)
	tierHitsDesc    = prometheus.NewDesc("vllm:external_prefix_cache_hits_total", "Prompt tokens loaded from the cache tier.", engineLabels, nil)
	reasonsDesc     = prometheus.NewDesc("vllm:num_requests_waiting_by_reason", "Waiting requests: for capacity, or deferred by a load.",
		[]string{"model_name", "engine", "reason"}, nil)
	startedDesc = prometheus.NewDesc("process_start_time_seconds", "Start time of the process, in Unix seconds.", nil, nil)
	// Each simulated engine has accelerators of its own, as vLLM has by default.
	cacheDesc = prometheus.NewDesc("vllm:cache_config_info", "The cache's settings.", nil, prometheus.Labels{"gpu_memory_utilization": "0.9"})

	acceleratorLabels = []string{"gpu", "UUID", "device", "modelName", "hostname"}
	powerDesc         = prometheus.NewDesc("DCGM_FI_DEV_POWER_USAGE", "Power draw (in W).", acceleratorLabels, nil)
	energyDesc        = prometheus.NewDesc("DCGM_FI_DEV_TOTAL_ENERGY_CONSUMPTION",
		"Total energy consumption since boot (in mJ).", acceleratorLabels, nil)
)

func metricsHandler(collectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

// Accelerators collects DCGM's gauges for the whole machine. They are numbered
// from 0 in the order of Config.Instances.
func (m *Machine) Accelerators() prometheus.Collector { return acceleratorGauges(m.instances) }

type acceleratorGauges []*instance

func (acceleratorGauges) Describe(out chan<- *prometheus.Desc) {
	out <- powerDesc
	out <- energyDesc
}

func (g acceleratorGauges) Collect(out chan<- prometheus.Metric) {
	for _, i := range g {
		var sensor facility.Sensor
		i.with(func(float64) { sensor = i.sensor })
		share := 1 / float64(i.accelerators())
		for n := range i.accelerators() {
			gpu := strconv.Itoa(i.firstAccelerator + n)
			labels := []string{gpu, fmt.Sprintf("GPU-%s-%d-%d", i.id.Pool, i.id.Index, n), "nvidia" + gpu, "Simulated H100", i.config.Name}
			out <- prometheus.MustNewConstMetric(powerDesc, prometheus.GaugeValue, sensor.W()*share, labels...)
			out <- prometheus.MustNewConstMetric(energyDesc, prometheus.CounterValue, 1000*sensor.EnergyJ()*share, labels...)
		}
	}
}

// lengthHistogram has vLLM's buckets: 1, 2, 5, 10 and so on, up to the context's length.
func lengthHistogram(truth *physics.Engine, name, help string) prometheus.Histogram {
	var buckets []float64
	for ten := 1; ten <= truth.ContextTokens; ten *= 10 {
		for _, most := range [...]int{ten, 2 * ten, 5 * ten} {
			if most <= truth.ContextTokens {
				buckets = append(buckets, float64(most))
			}
		}
	}
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: name, Help: help, Buckets: buckets, ConstLabels: prometheus.Labels{engineLabels[0]: truth.Name, engineLabels[1]: "0"},
	})
}

// observePrompt counts a finished prompt. The simulator has no chat template, but any real one makes a prompt longer than 5 tokens.
func (i *instance) observePrompt(a *answer, tokens int) {
	const shortestChatTokens = 6
	if !a.untemplated {
		tokens = max(tokens, shortestChatTokens)
	}
	i.prompts.Observe(float64(tokens))
}

type engineGauges struct{ *instance }

func (g engineGauges) Describe(out chan<- *prometheus.Desc) {
	g.prompts.Describe(out)
	g.answers.Describe(out)
	for _, desc := range []*prometheus.Desc{
		runningDesc, waitingDesc, kvDesc, preemptionsDesc, promptDesc, queriesDesc, generationDesc, cacheDesc, startedDesc,
		hitsDesc, tierQueriesDesc, tierHitsDesc, reasonsDesc,
	} {
		out <- desc
	}
}

func (g engineGauges) Collect(out chan<- prometheus.Metric) {
	g.prompts.Collect(out)
	g.answers.Collect(out)
	out <- prometheus.MustNewConstMetric(cacheDesc, prometheus.GaugeValue, 1)
	out <- prometheus.MustNewConstMetric(startedDesc, prometheus.GaugeValue, float64(g.startedUnix))
	for rank := range g.ranks {
		g.collectRank(out, rank)
	}
}

func (g engineGauges) collectRank(out chan<- prometheus.Metric, rank int) {
	var stats engine.Stats
	var tokens tokenCounts
	var loading int
	g.with(func(float64) {
		stats, tokens, loading = g.ranks[rank].Stats(), g.past[rank], g.ranks[rank].Loading()
		for _, j := range g.jobs {
			if j.rank == rank {
				tokens.add(j)
			}
		}
	})
	emit := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, kind, value, append([]string{g.physics.Name, strconv.Itoa(rank)}, labels...)...)
	}
	emit(runningDesc, prometheus.GaugeValue, float64(stats.Running))
	emit(waitingDesc, prometheus.GaugeValue, float64(stats.Waiting))
	emit(kvDesc, prometheus.GaugeValue, float64(stats.KVTokens)/float64(g.physics.KVTokens))
	emit(preemptionsDesc, prometheus.CounterValue, float64(stats.Evictions))
	emit(promptDesc, prometheus.CounterValue, float64(tokens.prompt))
	emit(queriesDesc, prometheus.CounterValue, float64(tokens.queried))
	emit(generationDesc, prometheus.CounterValue, float64(tokens.generated))
	emit(hitsDesc, prometheus.CounterValue, float64(tokens.cached))
	if g.config.Tier != nil {
		emit(tierQueriesDesc, prometheus.CounterValue, float64(tokens.prompt-tokens.cached))
		emit(tierHitsDesc, prometheus.CounterValue, float64(tokens.loaded))
		emit(reasonsDesc, prometheus.GaugeValue, float64(stats.Waiting-loading), "capacity")
		emit(reasonsDesc, prometheus.GaugeValue, float64(loading), "deferred")
	}
}
