package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

// MaxTokens is the longest prompt or answer that a scenario or trace may name.
const MaxTokens = 10_000_000

// Traffic describes generated arrivals.
type Traffic struct {
	// Rate is the mean number of arrivals a second.
	Rate float64 `yaml:"rate"`
	Mix  `yaml:",inline"`
	// MaxTokens is sent as every request's max_tokens. 0 sends none.
	MaxTokens int `yaml:"max_tokens,omitempty"`
	// RouterSkew is the Zipf exponent over routers. Router 0 is the busiest.
	RouterSkew float64   `yaml:"router_skew,omitempty"`
	Drift      *Drift    `yaml:"drift,omitempty"`
	Sessions   *Sessions `yaml:"sessions,omitempty"`
	Keys       *Keys     `yaml:"keys,omitempty"`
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
	// GapS is the least time from one turn's start to the next.
	GapS float64 `yaml:"gap_s"`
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
	if t.Lengths == "" && (t.PromptTokens == nil || t.OutputTokens == nil) {
		return errors.New("prompt_tokens, output_tokens: give both, or a lengths file")
	}
	err := cmp.Or(within("rate", t.Rate, 1e-6, MaxRate), t.Mix.validate(),
		within("max_tokens", t.MaxTokens, 0, MaxTokens), within("router_skew", t.RouterSkew, 0, 10))
	if d := t.Drift; d != nil {
		err = cmp.Or(err, within("drift.share", d.Share, 0, 1), within("drift.period_s", d.PeriodS, 1, MaxDurationS))
	}
	if s := t.Sessions; s != nil {
		err = cmp.Or(err, within("sessions.turns", s.Turns, 1, 1000), within("sessions.gap_s", s.GapS, 0, 3600))
	}
	if k := t.Keys; k != nil {
		err = cmp.Or(err, within("keys.count", k.Count, 1, 1_000_000), within("keys.skew", k.Skew, 0, 10),
			within("keys.burst", cmp.Or(k.Burst, 1), 1, 10_000), within("keys.length_sigma", k.LengthSigma, 0, 3))
	}
	return err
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
		if sum := c.Large + c.Small + c.Flex; !(min(c.Large, c.Small, c.Flex) >= 0 && math.Abs(sum-1) <= 0.011) {
			return fmt.Errorf("classes: the shares add up to %.4g, but must be 0 or more and add up to 1", sum)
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
