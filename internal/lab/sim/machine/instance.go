package machine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// Steps keep an absolute schedule, so a late timer delays delivery but not the
// physics. A process that did not run for this long was paused, and made nothing meanwhile.
const pausedAfter = time.Second

var (
	errDead     = errors.New("the engine is dead")
	errRefusing = errors.New("the engine takes no new requests")
)

// instance is one engine or group, and the answers that it is making.
type instance struct {
	id               record.Instance
	config           *Config
	physics          *physics.Engine
	firstAccelerator int
	idleW            float64
	startedUnix      int64
	// worker is set if it only reads prompts.
	worker bool
	// nudge tells run that the next step's time may have changed.
	nudge chan struct{}

	mu sync.Mutex
	// engine is the first of ranks. Whatever moves it in time moves them all.
	engine *engine.Engine
	ranks  engine.Ranks
	sensor facility.Sensor
	jobs   []*job
	// dead is set by a fault, and rests while the machine's power is in any state but on.
	dead, rests bool
	// held has a worker's contexts, by their requests' ids.
	held map[string]heldContext
	// fetchedAhead has the numbers of the requests whose contexts have been fetched, and whose own calls are yet to come.
	fetchedAhead map[uint64]bool
	// refusesWith, unless 0, is the status that new requests get.
	refusesWith int
	// past counts, by rank, the work of jobs that have stopped.
	past []tokenCounts
	// prompts and answers have the lengths of the sequences that ran to their end.
	prompts, answers prometheus.Histogram
}

// tokenCounts are an engine's counters. They include tokens that no stream has shown.
// A prompt is in queried from its start, and in prompt from its first token.
// Of the prompts that have had their first token, cached were in KV memory and loaded came from the tier.
type tokenCounts struct{ queried, prompt, cached, loaded, generated int }

func (c *tokenCounts) add(j *job) {
	for n := range j.sequences {
		request := &j.sequences[n].request
		if c.queried += request.PromptTokens; request.Tokens() > 0 {
			c.prompt += request.PromptTokens
			c.cached, c.loaded = c.cached+request.CachedTokens-request.LoadedTokens, c.loaded+request.LoadedTokens
			c.generated += request.Tokens()
		}
	}
}

// job is one request inside the engine, with a sequence for each choice.
type job struct {
	rank      int
	sequences []sequence
	// progress is signalled when there are new tokens, or killed is set.
	progress chan struct{}
	killed   atomic.Bool
	// held is set if its context is to outlast it.
	held bool
}

type sequence struct {
	// The request is the engine's, under its lock, except for what is fixed once there is a token.
	request    engine.Request
	made       atomic.Int64
	publishedS float64
}

func newInstance(config *Config, id record.Instance, ranks, firstAccelerator int) *instance {
	nowS, truth := config.Clock.NowS(), &config.Physics[id.Pool]
	key := uint64(id.Pool)<<32 | uint64(id.Index)
	worker := config.prefills(id)
	configs := make([]engine.Config, ranks)
	for rank := range configs {
		configs[rank] = engine.Config{Physics: *truth, Error: engine.SeededError(config.Seed, key+uint64(rank)).And(config.Error), PrefillOnly: worker}
	}
	group := engine.Ranks(engine.NewGroup(nowS, configs...))
	idleW := group.PowerW(nowS)
	return &instance{
		id: id, config: config, physics: truth, firstAccelerator: firstAccelerator, idleW: idleW, past: make([]tokenCounts, ranks),
		startedUnix: time.Now().Unix(), worker: worker, held: map[string]heldContext{}, fetchedAhead: map[uint64]bool{},
		nudge: make(chan struct{}, 1), engine: group[0], ranks: group, sensor: facility.NewSensor(nowS, config.Seed, key, idleW),
		prompts: lengthHistogram(truth, "vllm:request_prompt_tokens", "Prompt lengths of finished requests."),
		answers: lengthHistogram(truth, "vllm:request_generation_tokens", "Answer lengths of finished requests."),
	}
}

func (i *instance) accelerators() int { return len(i.ranks) * i.physics.Accelerators }

// rankFor is where a request runs. Like vLLM, it ignores a header that is no number. The caller holds the lock.
func (i *instance) rankFor(header http.Header) (int, error) {
	rank, err := strconv.Atoi(header.Get("X-Data-Parallel-Rank"))
	if named := err == nil && !i.config.PicksRank; !named {
		return i.ranks.Balance(), nil
	}
	if rank < 0 || rank >= len(i.ranks) {
		return 0, fmt.Errorf("data_parallel_rank %d is out of range [0, %d)", rank, len(i.ranks))
	}
	return rank, nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// with runs do under the lock, with the engine brought up to now.
func (i *instance) with(do func(nowS float64)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	nowS := i.config.Clock.NowS()
	if dueS := i.engine.NextStepS(); nowS-dueS > i.config.Clock.Seconds(pausedAfter) {
		i.engine.Pause(dueS)
		i.engine.Resume(nowS)
	}
	i.engine.AdvanceTo(nowS)
	do(nowS)
}

// run publishes each step's tokens. It never waits for a client: a slow one
// finds several tokens when it next looks.
func (i *instance) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-i.nudge:
		case <-ctx.Done():
			i.inject(Fault{Kind: Kill})
			return
		}
		i.with(func(nowS float64) {
			for _, j := range i.jobs {
				j.publish(nowS, i.config.StreamIntervalMs/1000)
			}
			if nextS := i.engine.NextStepS(); !math.IsInf(nextS, 1) {
				timer.Reset(i.config.Clock.Real(nextS - nowS))
			}
		})
	}
}

func (j *job) publish(nowS, intervalS float64) {
	for n := range j.sequences {
		s := &j.sequences[n]
		made, published := s.request.Tokens(), int(s.made.Load())
		if made > published && (published == 0 || made == s.request.OutputTokens || nowS >= s.publishedS+intervalS) {
			s.made.Store(int64(made))
			s.publishedS = nowS
			signal(j.progress)
		}
	}
}

func (i *instance) start(a *answer, header http.Header) (j *job, status int, err error) {
	j = &job{sequences: make([]sequence, len(a.choices)), progress: make(chan struct{}, 1)}
	status = http.StatusServiceUnavailable
	i.with(func(nowS float64) {
		if i.down() {
			err = errDead
			return
		}
		if i.refusesWith != 0 {
			status, err = i.refusesWith, errRefusing
			return
		}
		if j.rank, err = i.rankFor(header); err != nil {
			status = http.StatusBadRequest
			return
		}
		if math.IsInf(i.engine.NextStepS(), 1) {
			signal(i.nudge)
		}
		for n := range j.sequences {
			request := &j.sequences[n].request
			*request = engine.Request{
				PromptTokens: a.promptTokens, OutputTokens: a.tokensOf(n), Blocks: a.blocks, BlockTokens: a.blockTokens, Received: a.received,
			}
			err = i.ranks[j.rank].Submit(nowS, request)
			if err != nil {
				return // the first fails if any does
			}
		}
		i.jobs = append(i.jobs, j)
		i.log(nowS, a, j, record.Engine{Step: record.Start, PromptTokens: a.promptTokens, PrefixTokens: a.prefixTokens, OutputTokens: a.tokens, Handed: i.handed(a)})
	})
	return j, status, err
}

// stop takes a job out of the engine, finished or not. Only the first call counts.
func (i *instance) stop(a *answer, j *job, step record.EngineStep) {
	i.with(func(nowS float64) {
		at := slices.Index(i.jobs, j)
		if at < 0 {
			return
		}
		i.jobs = slices.Delete(i.jobs, at, at+1)
		line := record.Engine{Step: step}
		for n := range j.sequences {
			request := &j.sequences[n].request
			if !j.held {
				i.ranks[j.rank].Abort(nowS, request)
			}
			if step == record.End {
				i.observePrompt(a, request.PromptTokens)
				i.answers.Observe(float64(request.Tokens()))
			} else if request.Evicted() {
				line.Evicted = true
			}
		}
		i.past[j.rank].add(j)
		signal(i.nudge) // a load that was given up may have kept another request waiting
		if step == record.End {
			line.CachedTokens, line.LoadedTokens = j.sequences[0].request.CachedTokens, j.sequences[0].request.LoadedTokens
		}
		i.log(nowS, a, j, line)
	})
}

func (i *instance) log(nowS float64, a *answer, j *job, line record.Engine) {
	if i.config.Record != nil && a.requestID != 0 && !a.onlyFetches {
		line.AtS, line.RequestID, line.Instance = nowS, a.requestID, i.id
		line.Index, line.Worker = line.Index+j.rank, i.worker
		i.config.Record(line)
	}
}

func (i *instance) sense() {
	i.with(func(nowS float64) {
		i.sensor.Observe(nowS, i.ranks.EnergyJ(nowS))
		i.expireContexts(nowS)
	})
}
