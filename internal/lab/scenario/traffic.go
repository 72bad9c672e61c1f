package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// MaxTokens is the longest prompt or answer that a scenario or trace may name.
const MaxTokens = 10_000_000

// MaxBytesPerToken is the most text that a token may stand for.
const MaxBytesPerToken = 100

// MaxWaitS is the longest may_wait_s.
const MaxWaitS = 24 * 3600

// Traffic describes generated arrivals.
type Traffic struct {
	// Name starts the names of its keys and sessions, to keep them apart from those of other traffic.
	Name string `yaml:"name,omitempty"`
	// Rate is the mean number of arrivals a second.
	Rate float64 `yaml:"rate"`
	Mix  `yaml:",inline"`
	// MaxTokens is sent as every request's max_tokens. 0 sends none.
	MaxTokens int `yaml:"max_tokens,omitempty"`
	// RouterSkew is the Zipf exponent over routers. Router 0 is the busiest.
	RouterSkew float64   `yaml:"router_skew,omitempty"`
	Drift      *Drift    `yaml:"drift,omitempty"`
	Sessions   *Sessions `yaml:"sessions,omitempty"`
	Agents     *Agents   `yaml:"agents,omitempty"`
	Keys       *Keys     `yaml:"keys,omitempty"`
	// BytesPerToken is the size of prompts' text. Ebbgate's first estimate is 4, which is also the default.
	BytesPerToken float64    `yaml:"bytes_per_token,omitempty"`
	ToolCalls     *ToolCalls `yaml:"tool_calls,omitempty"`
	// ReasoningShare of requests set reasoning_effort.
	ReasoningShare float64      `yaml:"reasoning_share,omitempty"`
	LongPrompts    *LongPrompts `yaml:"long_prompts,omitempty"`
	// Clients takes the place of lengths, sessions, keys and the four fields above.
	Clients *Clients `yaml:"clients,omitempty"`
	// SystemPrompts gives each request, or conversation, one of a few. Its tokens come before those of PromptTokens.
	SystemPrompts *SystemPrompts `yaml:"system_prompts,omitempty"`
	// MayRunIn and MayWaitS are its keys' settings of those names. By default all stay at their site, and none may wait.
	MayRunIn *Residencies `yaml:"may_run_in,omitempty"`
	MayWaitS float64      `yaml:"may_wait_s,omitempty"`
}

// Residencies holds the share of traffic with each may_run_in. Keys are dealt whole, so the shares are met only roughly.
type Residencies struct {
	Site float64 `yaml:"site"`
	Area float64 `yaml:"area"`
	Any  float64 `yaml:"any"`
}

// SystemPrompts are all of one length. Weights has one for each, and says how often it is used.
type SystemPrompts struct {
	Tokens  int       `yaml:"tokens"`
	Weights []float64 `yaml:"weights"`
}

// LongPrompts replaces a share of prompts by ones of a length drawn evenly between two bounds.
type LongPrompts struct {
	Share float64 `yaml:"share"`
	From  int     `yaml:"from"`
	To    int     `yaml:"to"`
}

// ToolCalls ends a share of answers in a call of so many tokens, which the engine withholds until it is whole.
type ToolCalls struct {
	Share  float64 `yaml:"share"`
	Tokens int     `yaml:"tokens"`
}

// Clients draws traffic from a table of measured clients.
type Clients struct {
	Table string `yaml:"table"`
	// Hour, if set, says that the table is of a whole day, and when in it the run starts. Rate is then that of its busiest hour.
	Hour *float64 `yaml:"hour,omitempty"`
	// ReasoningShare of large and flex requests come from the table's reasoning clients.
	ReasoningShare float64 `yaml:"reasoning_share"`
	// ToolCallShare of clients end their answers in a tool call.
	ToolCallShare float64 `yaml:"tool_call_share"`
	// Draw, unless 0, seeds another set of clients, sampled from the table.
	Draw uint64 `yaml:"draw,omitempty"`
	// KnownBy is what tells one client's requests from another's.
	KnownBy string `yaml:"known_by,omitempty"`
	// KeysEach, unless 0, divides each client's requests at random among so many keys, or end users if those tell clients apart.
	KeysEach int `yaml:"keys_each,omitempty"`
	// NewKeysAtS, unless 0, is when every client changes its key.
	NewKeysAtS float64   `yaml:"new_keys_at_s,omitempty"`
	Lengthen   *Lengthen `yaml:"lengthen,omitempty"`
}

// Lengthen multiplies one client's answers from a moment on.
type Lengthen struct {
	AtS float64 `yaml:"at_s"`
	// Client is a workload and a number, such as chat-61.
	Client string  `yaml:"client"`
	Factor float64 `yaml:"factor"`
}

// The values of Clients.KnownBy. The first is the default.
const (
	KnownByKey          = "key"
	KnownBySystemPrompt = "system_prompt"
	KnownByUser         = "user"
	KnownByNothing      = "nothing"
)

// Burst is extra requests of one kind, on top of any traffic or trace.
type Burst struct {
	Requests     int             `yaml:"requests"`
	OverS        float64         `yaml:"over_s"`
	Class        *larkspur.Class `yaml:"class"`
	PromptTokens Lognormal       `yaml:"prompt_tokens"`
	OutputTokens Lognormal       `yaml:"output_tokens"`
	MaxTokens    int             `yaml:"max_tokens,omitempty"`
	Key          string          `yaml:"key,omitempty"`
	// PromptBytes, unless 0, is the size of every prompt, however many tokens it proves to be.
	PromptBytes int `yaml:"prompt_bytes,omitempty"`
}

// Mix says what requests are like.
type Mix struct {
	Classes      *Classes   `yaml:"classes,omitempty"`
	PromptTokens *Lognormal `yaml:"prompt_tokens,omitempty"`
	OutputTokens *Lognormal `yaml:"output_tokens,omitempty"`
	// Lengths names a file whose rows are drawn from, in place of the two distributions.
	Lengths string `yaml:"lengths,omitempty"`
}

// Classes holds each class's share of arrivals.
type Classes struct {
	Large float64 `yaml:"large"`
	Small float64 `yaml:"small"`
	Flex  float64 `yaml:"flex"`
}

// Lognormal is a distribution of token counts. Mean is its mean before Max clips it.
type Lognormal struct {
	Mean  float64 `yaml:"mean"`
	Sigma float64 `yaml:"sigma"`
	// Max of 0 leaves the tail in.
	Max int `yaml:"max,omitempty"`
}

// Drift swings the rate by Share either way, as a sine wave.
type Drift struct {
	Share   float64 `yaml:"share"`
	PeriodS float64 `yaml:"period_s"`
}

// Sessions makes arrivals the turns of conversations, whose prompts grow.
type Sessions struct {
	// Turns is the mean number of turns.
	Turns float64 `yaml:"turns"`
	// TurnsSpread, unless 0, draws that number evenly from so many fewer to so many more. By default any turn may be the last.
	TurnsSpread int `yaml:"turns_spread,omitempty"`
	// GapS is the least time from one turn's start to the next, and ThinkS the mean of a random time on top of it.
	GapS   float64 `yaml:"gap_s"`
	ThinkS float64 `yaml:"think_s,omitempty"`
	// LaterTokens, if set, is the length of each message after the first.
	LaterTokens *Lognormal `yaml:"later_tokens,omitempty"`
}

// Keys divides traffic among tenants.
type Keys struct {
	Count int `yaml:"count"`
	// Skew is the Zipf exponent over keys.
	Skew float64 `yaml:"skew,omitempty"`
	// Burst is the mean number of requests that a key sends at once, in one class and through one router.
	Burst float64 `yaml:"burst,omitempty"`
	// LengthSigma is the lognormal spread of the keys' typical answer lengths.
	LengthSigma float64 `yaml:"length_sigma,omitempty"`
}

// TrafficChange alters the fields that it names and leaves the others.
type TrafficChange struct {
	Rate *float64 `yaml:"rate,omitempty"`
	// OverS is how long the rate takes to move, in a straight line.
	OverS float64 `yaml:"over_s,omitempty"`
	Mix   `yaml:",inline"`
}

func (t *Traffic) validate() error {
	if t.Classes == nil {
		return errors.New("classes: is missing")
	}
	if t.Clients == nil && t.Lengths == "" && (t.PromptTokens == nil || t.OutputTokens == nil) {
		return errors.New("prompt_tokens, output_tokens: give both, or a lengths file, or clients")
	}
	err := cmp.Or(within("rate", t.Rate, 1e-6, MaxRate), t.Mix.validate(),
		within("max_tokens", t.MaxTokens, 0, MaxTokens), within("router_skew", t.RouterSkew, 0, 10),
		within("bytes_per_token", cmp.Or(t.BytesPerToken, 4), 0.1, MaxBytesPerToken), within("reasoning_share", t.ReasoningShare, 0, 1),
		t.validateClients(), t.validateAgents(), t.validateKeySettings(), prefixed("system_prompts.", t.SystemPrompts.validate()))
	if c := t.ToolCalls; c != nil {
		err = cmp.Or(err, within("tool_calls.share", c.Share, 0, 1), within("tool_calls.tokens", c.Tokens, 1, MaxTokens))
	}
	if l := t.LongPrompts; l != nil {
		err = cmp.Or(err, within("long_prompts.share", l.Share, 0, 1),
			within("long_prompts.from", l.From, 1, MaxTokens), within("long_prompts.to", l.To, l.From, MaxTokens))
	}
	if d := t.Drift; d != nil {
		err = cmp.Or(err, within("drift.share", d.Share, 0, 1), within("drift.period_s", d.PeriodS, 1, MaxDurationS))
	}
	if s := t.Sessions; s != nil {
		err = cmp.Or(err, within("sessions.turns", s.Turns, 1, 1000), within("sessions.gap_s", s.GapS, 0, 3600),
			within("sessions.turns_spread", s.TurnsSpread, 0, int(s.Turns)-1), within("sessions.think_s", s.ThinkS, 0, 3600),
			prefixed("sessions.later_tokens.", s.LaterTokens.validate()))
	}
	if k := t.Keys; k != nil {
		err = cmp.Or(err, within("keys.count", k.Count, 1, 1_000_000), within("keys.skew", k.Skew, 0, 10),
			within("keys.burst", cmp.Or(k.Burst, 1), 1, 10_000), within("keys.length_sigma", k.LengthSigma, 0, 3))
	}
	return err
}

func (t *Traffic) validateKeySettings() error {
	err := cmp.Or(validateName("name", cmp.Or(t.Name, "none")), within("may_wait_s", t.MayWaitS, 0, MaxWaitS))
	if r := t.MayRunIn; r != nil {
		err = cmp.Or(err, validateShares("may_run_in", r.Site, r.Area, r.Any))
	}
	return err
}

func validateShares(name string, a, b, c float64) error {
	if sum := a + b + c; !(min(a, b, c) >= 0 && math.Abs(sum-1) <= 0.011) {
		return fmt.Errorf("%s: the shares add up to %.4g, but must be 0 or more and add up to 1", name, sum)
	}
	return nil
}

func (p *SystemPrompts) validate() error {
	if p == nil {
		return nil
	}
	err := cmp.Or(within("tokens", p.Tokens, 1, MaxTokens), within("weights, in number", len(p.Weights), 1, 1_000_000))
	for _, weight := range p.Weights {
		err = cmp.Or(err, within("weights", weight, 1e-9, 1e9))
	}
	return err
}

func (s *Scenario) validateExtraTraffic() error {
	for i := range s.ExtraTraffic {
		extra := &s.ExtraTraffic[i]
		err := extra.validate()
		taken := slices.ContainsFunc(s.Generated(), func(other *Traffic) bool { return other != extra && other.Name == extra.Name })
		if extra.Name == "" || taken {
			err = errors.New("name: give one that no other traffic has")
		}
		if err != nil {
			return fmt.Errorf("extra_traffic[%d].%w", i, err)
		}
	}
	return nil
}

func (t *Traffic) validateClients() error {
	c := t.Clients
	if c == nil {
		return nil
	}
	if err := within("clients.keys_each", c.KeysEach, 0, 1_000_000); err != nil {
		return err
	}
	if c.Lengthen != nil && !(c.Lengthen.Factor > 0) {
		return errors.New("clients.lengthen.factor: must be above 0")
	}
	if *t != (Traffic{
		Rate: t.Rate, Mix: Mix{Classes: t.Classes}, MaxTokens: t.MaxTokens, RouterSkew: t.RouterSkew, Drift: t.Drift, Clients: c,
		Name: t.Name, MayRunIn: t.MayRunIn, MayWaitS: t.MayWaitS,
	}) {
		return errors.New("clients: goes only with rate, classes, max_tokens, router_skew, drift, name, may_run_in and may_wait_s, " +
			"since the table gives the rest")
	}
	if c.Hour != nil && (!(*c.Hour >= 0 && *c.Hour < 24) || c.Draw != 0) {
		return errors.New("clients.hour: must be from 0 to under 24, and cannot be used with draw")
	}
	if c.Table == "" {
		return errors.New("clients.table: is missing")
	}
	return cmp.Or(within("clients.reasoning_share", c.ReasoningShare, 0, 1), within("clients.tool_call_share", c.ToolCallShare, 0, 1),
		oneOf("clients.known_by", cmp.Or(c.KnownBy, KnownByKey), KnownByKey, KnownBySystemPrompt, KnownByUser, KnownByNothing))
}

func (b *Burst) validate() error {
	if b.Class == nil {
		return errors.New("class: is missing")
	}
	return cmp.Or(within("requests", b.Requests, 1, MaxRate*100),
		within("over_s", b.OverS, 0, MaxDurationS), within("max_tokens", b.MaxTokens, 0, MaxTokens),
		within("prompt_bytes", b.PromptBytes, 0, MaxTokens),
		prefixed("prompt_tokens.", b.PromptTokens.validate()), prefixed("output_tokens.", b.OutputTokens.validate()))
}

func (c *TrafficChange) validate() error {
	if c.Rate == nil {
		if c.OverS != 0 || c.Mix == (Mix{}) {
			return errors.New("rate: is missing")
		}
		return c.Mix.validate()
	}
	return cmp.Or(within("rate", *c.Rate, 0, MaxRate), within("over_s", c.OverS, 0, MaxDurationS), c.Mix.validate())
}

func (m Mix) validate() error {
	if m.Lengths != "" && (m.PromptTokens != nil || m.OutputTokens != nil) {
		return errors.New("lengths: cannot be used with prompt_tokens or output_tokens")
	}
	if c := m.Classes; c != nil {
		if err := validateShares("classes", c.Large, c.Small, c.Flex); err != nil {
			return err
		}
	}
	return cmp.Or(prefixed("prompt_tokens.", m.PromptTokens.validate()), prefixed("output_tokens.", m.OutputTokens.validate()))
}

func (l *Lognormal) validate() error {
	if l == nil {
		return nil
	}
	return cmp.Or(within("mean", l.Mean, 1, MaxTokens), within("sigma", l.Sigma, 0, 5), within("max", l.Max, 0, MaxTokens))
}
