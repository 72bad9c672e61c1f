package score

import (
	"encoding/json"
	"math"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// ReportFormat is the version of report.json.
const ReportFormat = 1

// Report is a run's score, as report.json holds it.
type Report struct {
	Format int `json:"format"`
	// Passed is true when there are no Violations: every promise held, in a valid run.
	Passed     bool      `json:"passed"`
	Violations []Finding `json:"violations"`
	// Misses are targets that the run did not reach.
	Misses []Finding `json:"misses"`
	// FirmKW is the largest firm command, or 0 if the run failed or refused a request.
	FirmKW   float64   `json:"firm_kw"`
	Requests Requests  `json:"requests"`
	Commands []Command `json:"commands"`
	// Steps has one for each of Commands, at a site of a fleet.
	Steps []Step `json:"steps,omitempty"`
	// Guests counts the runs here of other sites' requests, by the site at which they arrived.
	Guests map[string]int `json:"guests,omitempty"`
	// Ceilings has the standing ones, and those of commands. A command on a feed is scored only here.
	Ceilings []Ceiling `json:"ceilings,omitempty"`
	// Offer is nil in a run of under 180 s.
	Offer *Offer `json:"offer,omitempty"`
	// Moves is nil if no answer moved.
	Moves *Moves `json:"moves,omitempty"`
	// Stalls is nil but on separate machines.
	Stalls *Stalls `json:"stalls,omitempty"`
	Phases *Phases `json:"phases,omitempty"`
	// Rests is nil if no machine was switched off.
	Rests *Rests `json:"rests,omitempty"`

	Classes map[larkspur.Class]Admissions `json:"classes"`
	// Prompts holds the large pool's own classes, by prompt length.
	Prompts []PromptBand `json:"prompts"`
	// TokensPerS is each pool's completed output, once the run has settled.
	TokensPerS map[larkspur.Pool]float64 `json:"tokens_per_s"`
	Latency    Latencies                 `json:"latency"`
	Lateness   *Lateness                 `json:"lateness,omitempty"`
	Cache      *Cache                    `json:"cache,omitempty"`
	Searches   *Searches                 `json:"searches,omitempty"`
	Normal     Normal                    `json:"normal"`
	Padding    *Padding                  `json:"padding,omitempty"`
	// ReadinessKW is how much less the site draws on the same traffic under between_cuts: save, with no commitment.
	ReadinessKW *float64 `json:"readiness_kw,omitempty"`
	// ReportedReadinessKW is the mean of what status said of that, over the same time.
	ReportedReadinessKW float64     `json:"reported_readiness_kw,omitempty"`
	Faults              []FaultSpan `json:"faults,omitempty"`
	Generators          Generators  `json:"generators,omitzero"`
	Run                 record.Run  `json:"run"`
	// PowerKW is mean true power in each second, for comparing runs.
	PowerKW []float64 `json:"power_kw"`

	paces []pace
}

// Requests counts what became of the run's requests. Each is completed, unfinished,
// refused, expired, stranded, failed or lost; the other counts overlap these.
type Requests struct {
	Sent      int `json:"sent"`
	Completed int `json:"completed"`
	// Unfinished answers were still running when a drill on separate hosts ended.
	Unfinished int `json:"unfinished,omitempty"`
	Refused    int `json:"refused"`
	Failed     int `json:"failed"`
	Lost       int `json:"lost"`
	Doubled    int `json:"doubled"`
	Misrouted  int `json:"misrouted"`
	Late       int `json:"late"`
	// LateAndBroken of the late ones never completed either.
	LateAndBroken int `json:"late_and_broken,omitempty"`
	// Recovered requests completed on a second router or engine.
	Recovered int `json:"recovered"`
	// Restarted requests began their reasoning again, with a mark, after their engine failed.
	Restarted int `json:"restarted,omitempty"`
	// OnFailed requests were on a component when it failed or was slowed, or came within 5 s of a slowing. They
	// are late only after a gap of over 3 s; OnFailedMaxGapS is their longest.
	OnFailed          int     `json:"on_failed"`
	OnFailedMaxGapS   float64 `json:"on_failed_max_gap_s"`
	RefusedNeedlessly int     `json:"refused_needlessly"`
	// SentAway requests ran at another site than the one at which they arrived, and OutOfPlace ones at a site that their key forbids.
	SentAway   int `json:"sent_away"`
	OutOfPlace int `json:"out_of_place"`
	// Waited requests may wait, and did. Expired ones were refused when their wait ran out.
	Waited       int     `json:"waited"`
	Expired      int     `json:"expired"`
	LongestWaitS float64 `json:"longest_wait_s,omitempty"`
	// LastWaitEndS is when the last wait ended.
	LastWaitEndS float64 `json:"last_wait_end_s,omitempty"`
	// Stranded requests ended in an error because their site lost power, and they could use no other.
	Stranded int `json:"stranded,omitempty"`
}

func (n *Requests) counts() []*int {
	return []*int{
		&n.Sent, &n.Completed, &n.Unfinished, &n.Refused, &n.Failed, &n.Lost, &n.Doubled, &n.Misrouted, &n.Late, &n.Recovered, &n.Restarted,
		&n.OnFailed, &n.RefusedNeedlessly, &n.SentAway, &n.OutOfPlace, &n.Waited, &n.Expired, &n.Stranded,
	}
}

func (n *Requests) add(other *Requests) {
	for i, count := range other.counts() {
		*n.counts()[i] += *count
	}
	n.OnFailedMaxGapS, n.LongestWaitS = max(n.OnFailedMaxGapS, other.OnFailedMaxGapS), max(n.LongestWaitS, other.LongestWaitS)
	n.LastWaitEndS = max(n.LastWaitEndS, other.LastWaitEndS)
}

// Admissions counts the refusals among some requests.
type Admissions struct {
	Sent    int `json:"sent"`
	Refused int `json:"refused"`
}

// AdmittedShare is the share that was not refused.
func (a Admissions) AdmittedShare() float64 { return 1 - share(a.Refused, a.Sent) }

// PromptBand is the requests whose prompts are shorter than UnderTokens, and at least half of it.
type PromptBand struct {
	UnderTokens int `json:"under_tokens"`
	Admissions
}

// Command is the score of one acknowledged command.
type Command struct {
	ID         string  `json:"id"`
	AtS        float64 `json:"at_s"`
	AckS       float64 `json:"ack_s"`
	EndS       float64 `json:"end_s"`
	ReleaseS   float64 `json:"release_s"`
	CutKW      float64 `json:"cut_kw"`
	BaselineKW float64 `json:"baseline_kw"`
	// AheadS is how long before its start a scheduled command began to shed.
	AheadS float64 `json:"ahead_s,omitempty"`
	T90S   Seconds `json:"t90_s"`
	At10KW float64 `json:"at_10s_kw"`
	At30KW float64 `json:"at_30s_kw"`
	// PeakKW is the deepest 1 s mean. MeanKW and LeastKW are taken from MeanFromS on,
	// which is 30 unless the command ends by then.
	PeakKW    float64 `json:"peak_kw"`
	MeanKW    float64 `json:"mean_kw"`
	LeastKW   float64 `json:"least_kw"`
	MeanFromS int     `json:"mean_from_s"`
	// DipKW is the least cut from 10 s on, in samples of 0.1 s, and LongestDipS the longest that it then stayed under 90%.
	DipKW       float64 `json:"dip_kw"`
	LongestDipS float64 `json:"longest_dip_s"`
	// SupportedKW is the largest command for which this same power curve would be firm.
	SupportedKW float64 `json:"supported_kw"`
	Firm        bool    `json:"firm"`
	Steady      bool    `json:"steady"`
	Honest      bool    `json:"honest"`
	// TooDeep is set past the bounds of a steady cut or, for a small command, the wider ones that put firm first.
	TooDeep bool `json:"too_deep"`
	// ReportedShortfallKW is what status said at 10 s; AvailableKW, what it offered just before the command.
	ReportedShortfallKW float64 `json:"reported_shortfall_kw"`
	AvailableKW         float64 `json:"available_kw"`
	// FlexMovedShare is the share of flexible requests that the small pool served.
	FlexMovedShare float64 `json:"flex_moved_share"`

	Floor *Floor `json:"floor,omitempty"`
	// ReleaseOverShare is the most by which the release's power passed that of the run with no command.
	ReleaseOverShare *float64 `json:"release_over_share,omitempty"`
}

// Floor is a command's result in the same run when nothing is admitted after it.
type Floor struct {
	T90S   Seconds `json:"t90_s"`
	At10KW float64 `json:"at_10s_kw"`
}

// Normal is mean true power from when the run settled until its first command.
type Normal struct {
	TrueKW float64                   `json:"true_kw"`
	PoolKW map[larkspur.Pool]float64 `json:"pool_kw"`
	// FlexMovedShare of flexible requests were served by the small pool. MovedKW is what they would draw, each alone on an idle instance.
	FlexMovedShare float64 `json:"flex_moved_share"`
	MovedKW        float64 `json:"moved_kw,omitempty"`
}

// Latencies holds each pool's latency in each part of the run.
type Latencies struct {
	Before map[larkspur.Pool]Latency `json:"before"`
	During map[larkspur.Pool]Latency `json:"during"`
	// AroundFaults covers requests under way in the 10 s after a fault fired, whatever they were on.
	AroundFaults map[larkspur.Pool]Latency `json:"around_faults,omitempty"`
	RefusalS     Quantiles                 `json:"refusal_s"`
}

// Latency describes completed requests. A request's time a token is its mean after the first.
type Latency struct {
	Requests    int       `json:"requests"`
	FirstTokenS Quantiles `json:"first_token_s"`
	PerTokenS   Quantiles `json:"per_token_s"`
	MaxGapS     Quantiles `json:"max_gap_s"`
	// LongPerTokenS is PerTokenS for answers of over 500 tokens.
	LongPerTokenS Quantiles `json:"long_per_token_s"`
}

// Quantiles are within 0.05% of the truth.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99_9"`
}

// Generators says how well the load generators kept up.
type Generators struct {
	Count      int     `json:"count"`
	SentBehind int     `json:"sent_behind"`
	MaxStallS  float64 `json:"max_stall_s"`
}

// Seconds is the time until something that may never happen: then it is +Inf, and null in JSON.
type Seconds float64

var never = Seconds(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == never {
		return []byte("null"), nil
	}
	return json.Marshal(float64(s))
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(data []byte) error {
	*s = never
	return json.Unmarshal(data, (*float64)(s)) // null leaves it as it is
}

func share(part, whole int) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
