// Package record defines what a drill's witnesses write down: clients, the
// operator, simulated engines, the facility and whoever injects faults. The
// scorer judges a run from these records alone.
//
// Times are simulated seconds since the run's start.
package record

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// Sink takes a run's records in the order of the times at which they are
// complete: a Request at EndS, a Call at DoneS, the others at AtS.
type Sink interface {
	Request(Request)
	Engine(Engine)
	Power(Power)
	Call(Call)
	Status(Status)
	Fault(Fault)
	Switch(Switch)
	Host(HostSecond)
	Generator(Generator)
}

// Run is what the scorer must know beforehand.
type Run struct {
	Scenario   string  `json:"scenario"`
	Policy     string  `json:"policy,omitempty"`
	Seed       uint64  `json:"seed"`
	Virtual    bool    `json:"virtual"`
	ClockScale float64 `json:"clock_scale"`
	// Start is the run's time 0, in a drill on real processes.
	Start time.Time `json:"start,omitzero"`
	// FleetScale is the fleet's size as a share of Larkspur's; it sets the margin for traffic noise.
	FleetScale float64 `json:"fleet_scale"`
	// DurationS is when arrivals stop.
	DurationS float64                 `json:"duration_s"`
	Instances [larkspur.PoolCount]int `json:"instances"`
	Physics   physics.Engines         `json:"profiles"`
	Targets   Targets                 `json:"targets"`
	// Tier is set if the engines have a cache tier.
	Tier *physics.Tier `json:"cache_tier,omitempty"`
	// Group, if set, is how many consecutive large instances are the ranks of one group.
	Group int `json:"group,omitempty"`
	// Prefill is how many of the large instances, the last ones, are prefill workers.
	Prefill int `json:"prefill,omitempty"`
	// Machines is how many the instances are dealt to, or 0 if that is unknown.
	Machines int `json:"machines,omitempty"`
	// Controllers is 0 for three.
	Controllers int `json:"controllers,omitempty"`
	// Reference is set if the traffic is measured, or has the lengths of Larkspur's peak. Slow and long answers then have limits too.
	Reference bool `json:"reference,omitempty"`
	// FlexAheadShare of flexible requests may go to the small pool with no command.
	FlexAheadShare float64 `json:"flex_ahead_share,omitempty"`
	// Allowances is set for a site that saves power between cuts. It is held to these, in place of the usual limits on latency.
	Allowances *Allowances `json:"latency_allowance,omitempty"`
	// LimitKW is the site's standing ceiling, or 0.
	LimitKW float64 `json:"limit_kw,omitempty"`
	// RampUpKWPerS is its standing limit on how fast power may rise, or 0.
	RampUpKWPerS float64 `json:"ramp_up_kw_per_s,omitempty"`
	Feeds        []Feed  `json:"feeds,omitempty"`
	// Site is this one's name among Sites, if it is one of a fleet.
	Site  string              `json:"site,omitempty"`
	Sites []larkspur.Location `json:"sites,omitempty"`
	// MayWaitS is the longest that any of its requests may wait.
	MayWaitS float64 `json:"may_wait_s,omitempty"`
	// Hosts is how many played a part of their own, or 0 on one machine.
	Hosts int `json:"hosts,omitempty"`
	// Seats is set if Hosts is.
	Seats *Seats `json:"seats,omitempty"`

	// What the scenario called for. A run that did less fails.
	PlannedCommands int `json:"planned_commands"`
	PlannedFaults   int `json:"planned_faults"`
	// PlannedRequests is the expected number of arrivals that go by the clock, or 0 if it is unknown.
	PlannedRequests int `json:"planned_requests"`
	// PlannedFollowUps more may be sent, each some time after an answer.
	PlannedFollowUps int `json:"planned_follow_ups,omitempty"`
}

// Fleet is the site's layout, as far as the run tells it.
func (r *Run) Fleet() scenario.Fleet {
	return scenario.Fleet{Large: r.Instances[larkspur.Large], Small: r.Instances[larkspur.Small], Machines: r.Machines, Group: r.Group, Prefill: r.Prefill}
}

// Allowances are multiples of the time a token under plain spreading: at the median, at the median of long answers, and at p99.
type Allowances struct {
	Median float64 `json:"median"`
	Long   float64 `json:"long"`
	Tail   float64 `json:"tail"`
}

// Feed is a set of machines whose power is recorded. LimitKW is its standing ceiling, or 0.
type Feed struct {
	Name    string  `json:"name"`
	LimitKW float64 `json:"limit_kw,omitempty"`
}

// Instance names an engine as scenarios do: instance/large/12.
type Instance struct {
	Pool  larkspur.Pool `json:"pool"`
	Index int           `json:"index"`
	// Site is set only for an engine at another site of the fleet.
	Site string `json:"site,omitempty"`
}

// EngineStep is what happened to a request on an engine.
type EngineStep string

// The steps.
const (
	Start EngineStep = "start"
	End   EngineStep = "end"
	Abort EngineStep = "abort"
	// Free follows a prefill worker's End, once the context has been fetched or given up.
	Free EngineStep = "free"
)

// RequestIDField is the request body's field in which clients give simulated
// engines the Request.ID. Only the simulator may read it.
const RequestIDField = "sim_request_id"

// Engine is one line of a simulated engine's log. An eviction is not a step: the run's Abort tells of it.
type Engine struct {
	AtS       float64    `json:"at_s"`
	Step      EngineStep `json:"step"`
	RequestID uint64     `json:"id"`
	Instance
	// Worker is set on each line of a run that only reads the prompt, and keeps its context for a decoder.
	Worker bool `json:"worker,omitempty"`
	// CachedTokens is set at End only. It is how much of the prompt the engine did not have to read. LoadedTokens of that came from a cache tier.
	CachedTokens int `json:"cached_tokens,omitempty"`
	LoadedTokens int `json:"loaded_tokens,omitempty"`
	// Evicted is set at Abort only, if the engine had taken this run's KV memory from it, and made no token for it since.
	Evicted bool `json:"evicted,omitempty"`
	// The rest is set at Start only. PromptTokens includes PrefixTokens, the
	// part of the answer that a continuation was given; OutputTokens is what this run will add.
	PromptTokens int `json:"prompt_tokens,omitempty"`
	PrefixTokens int `json:"prefix_tokens,omitempty"`
	OutputTokens int `json:"output_tokens,omitempty"`
	// Handed is set if a prefill worker has read the prompt.
	Handed bool `json:"handed,omitempty"`
	// Decoder is the index of the large instance for which a worker reads. Only virtual time knows it.
	Decoder *int `json:"decoder,omitempty"`
}

// Power is the facility's draw at one moment.
type Power struct {
	AtS     float64 `json:"at_s"`
	TrueKW  float64 `json:"true_kw"`
	MeterKW float64 `json:"meter_kw"`
	// PoolKW is the true power of each pool's accelerators.
	PoolKW [larkspur.PoolCount]float64 `json:"pool_kw"`
	// FeedKW is the true power of the accelerators and hosts on each of Run.Feeds.
	FeedKW []float64 `json:"feed_kw,omitempty"`
}

// Switch is a change in a machine's power.
type Switch struct {
	AtS     float64           `json:"at_s"`
	Machine int               `json:"machine"`
	State   switchboard.State `json:"state"`
	// GateKilled is set if the machine went off before its gate had finished stopping. Only real processes can tell.
	GateKilled bool `json:"gate_killed,omitempty"`
}

// Generator is a load generator's account of itself, written when it finishes.
type Generator struct {
	AtS   float64 `json:"at_s"`
	Shard int     `json:"shard"`
	// Shards is how many generators the run had.
	Shards int `json:"shards"`
	// Sent counts requests begun. Any without a Request record was lost.
	Sent int `json:"sent"`
	// SentBehind counts requests begun more than BehindS after they were due.
	SentBehind int `json:"sent_behind"`
	// Denied counts the connections that it did not open, for want of files.
	Denied int `json:"denied,omitempty"`
	// MaxStallS is the longest that the generator was kept from running.
	MaxStallS float64 `json:"max_stall_s"`
}

// BehindS is how late a request may be sent before its generator counts as behind.
const BehindS = 0.1
