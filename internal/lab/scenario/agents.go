package scenario

import (
	"cmp"
	"errors"
)

// MaxPauseS is the longest pause between an agent's turns. A longer one would differ only in holding the agent back, since no cache lasts so long.
const MaxPauseS = 3600

// Agents makes traffic the turns of coding agents. The traffic's PromptTokens are then those of an agent's first turn.
// An agent keeps its class, key and size of token, and sets reasoning_effort in all of its turns or in none.
type Agents struct {
	// Turns is the mean number of an agent's turns. Any of them may be its last.
	Turns float64 `yaml:"turns"`
	// AddedTokens join the context at each turn, beside the last answer: a tool's result or a user's message.
	AddedTokens *Lognormal `yaml:"added_tokens"`
	// A context that passes CompactAtTokens starts again from CompactToTokens, and misses every cache.
	CompactAtTokens int `yaml:"compact_at_tokens"`
	CompactToTokens int `yaml:"compact_to_tokens"`
	// NewContextShare of turns start a new context for another reason. It is as long as a first turn's.
	NewContextShare float64 `yaml:"new_context_share,omitempty"`
	// ToolCallShare of answers end in a tool call, and are followed by a ToolPauseS. The others wait for a user.
	ToolCallShare float64     `yaml:"tool_call_share"`
	ToolPauseS    Percentiles `yaml:"tool_pause_s"`
	UserPauseS    Percentiles `yaml:"user_pause_s"`
	// WarmUpS spreads the first turns of the agents that are under way at the start, since all of those find the caches cold.
	WarmUpS float64 `yaml:"warm_up_s,omitempty"`
	// ClosedLoop counts each pause from the end of the last answer. By default turns go by the clock, as if answers came at an ordinary speed.
	ClosedLoop bool `yaml:"closed_loop,omitempty"`
}

// Percentiles describe a skewed distribution, which is lognormal from each to the next.
type Percentiles struct {
	P10 float64 `yaml:"p10"`
	P50 float64 `yaml:"p50"`
	P75 float64 `yaml:"p75"`
	P90 float64 `yaml:"p90"`
	P99 float64 `yaml:"p99"`
}

// AgentsEvent does one of three things to the scenario's agents.
type AgentsEvent struct {
	// Start so many new agents of Key within ForS. Nobody attends them, so each ends at its first answer that calls no tool.
	Start int `yaml:"start,omitempty"`
	// HangShare of the tool calls that would return within ForS all return at its end.
	HangShare float64 `yaml:"hang_share,omitempty"`
	// NewContexts changes the start of the next turn of each of Key's agents, and of all their turns within ForS, so that those miss every cache.
	NewContexts bool `yaml:"new_contexts,omitempty"`
	// Key is the rank of a key among the traffic's. 0 is the busiest.
	Key  int     `yaml:"key,omitempty"`
	ForS float64 `yaml:"for_s,omitempty"`
}

func (t *Traffic) validateAgents() error {
	a := t.Agents
	switch {
	case a == nil:
		return nil
	case *t != Traffic{
		Name: t.Name, Rate: t.Rate, Mix: Mix{Classes: t.Classes, PromptTokens: t.PromptTokens, OutputTokens: t.OutputTokens}, Agents: a,
		RouterSkew: t.RouterSkew, Keys: t.Keys, ReasoningShare: t.ReasoningShare, MayRunIn: t.MayRunIn,
	} || t.Keys != nil && *t.Keys != Keys{Count: t.Keys.Count, Skew: t.Keys.Skew}:
		return errors.New("agents: goes only with name, rate, classes, prompt_tokens, output_tokens, router_skew, reasoning_share, may_run_in, " +
			"and the count and skew of keys")
	case a.AddedTokens == nil:
		return errors.New("agents.added_tokens: is missing")
	}
	const mostContextTokens = 130_000
	return prefixed("agents.", cmp.Or(
		within("turns", a.Turns, 1, 1000), prefixed("added_tokens.", a.AddedTokens.validate()),
		within("compact_at_tokens", a.CompactAtTokens, 2, mostContextTokens), within("compact_to_tokens", a.CompactToTokens, 1, a.CompactAtTokens-1),
		within("new_context_share", a.NewContextShare, 0, 1), within("tool_call_share", a.ToolCallShare, 0, 1),
		prefixed("tool_pause_s.", a.ToolPauseS.validate()), prefixed("user_pause_s.", a.UserPauseS.validate()),
		within("warm_up_s", a.WarmUpS, 0, MaxPauseS),
	))
}

func (p Percentiles) validate() error {
	const most = 1e6
	return cmp.Or(within("p10", p.P10, 0.001, most), within("p50", p.P50, p.P10, most), within("p75", p.P75, p.P50, most),
		within("p90", p.P90, p.P75, most), within("p99", p.P99, p.P90, most))
}

func (e *AgentsEvent) validate(t *Traffic) error {
	actions := 0
	for _, given := range []bool{e.Start != 0, e.HangShare != 0, e.NewContexts} {
		if given {
			actions++
		}
	}
	switch {
	case t == nil || t.Agents == nil:
		return errors.New("agents: needs traffic.agents")
	case actions != 1:
		return errors.New("agents: give one of start, hang_share and new_contexts")
	case e.HangShare != 0 && (e.Key != 0 || e.ForS == 0):
		return errors.New("agents.hang_share: needs for_s, and takes no key")
	}
	return prefixed("agents.", cmp.Or(within("start", e.Start, 0, MaxRate), within("hang_share", e.HangShare, 0, 1),
		within("key", e.Key, 0, cmp.Or(t.Keys, &Keys{Count: 1}).Count-1), within("for_s", e.ForS, 0, MaxDurationS)))
}
