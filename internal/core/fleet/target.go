package fleet

// Target is a class's latency promise. Token k (from 0) is due
// FirstTokenS(prompt) + k*PerTokenMs after the client sends the request.
type Target struct {
	FirstS           float64 `yaml:"first_s" json:"first_s"`
	PerPromptTokenMs float64 `yaml:"per_prompt_token_ms" json:"per_prompt_token_ms"`
	PerTokenMs       float64 `yaml:"per_token_ms" json:"per_token_ms"`
	MaxGapS          float64 `yaml:"max_gap_s" json:"max_gap_s"`
}

// FirstTokenS is the time allowed until the first token.
func (t Target) FirstTokenS(promptTokens int) float64 {
	return t.FirstS + t.PerPromptTokenMs*float64(promptTokens)/1000
}

// PerTokenS is the time allowed for each token after the first.
func (t Target) PerTokenS() float64 { return t.PerTokenMs / 1000 }

// RecoveryGapS is the longest pause that a client sees when a node fails under its answer.
const RecoveryGapS = 3.0

// Allowances are the latency that a site spends on being ready, as multiples of the time a token under plain spreading.
type Allowances struct {
	// Median is for the median request, Long for the median of answers over LongTokens, and Tail for the 99th percentile.
	Median float64 `yaml:"median" json:"median"`
	Long   float64 `yaml:"long" json:"long"`
	Tail   float64 `yaml:"tail" json:"tail"`
}

// LongTokens is the length over which an answer counts for Allowances.Long.
const LongTokens = 500

// DefaultAllowances apply where a site states none.
func DefaultAllowances() Allowances { return Allowances{Median: 1.1, Long: 1.5, Tail: 1.5} }
