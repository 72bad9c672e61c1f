package forecast

import (
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Estimate is what the leader knows of the site at one moment. Those who are given it only read it, but for Pool.CapLast.
type Estimate struct {
	// Parallel is nil unless the site is large enough to gain from it.
	Parallel numeric.Parallel

	// ElapsedS is the time since the last estimate, or 0 if no node has been heard in it.
	NowS, ElapsedS float64
	// Renewed is set when the answers' lengths have been worked out again, about once a second.
	Renewed bool
	// WatchedS is how much traffic the rates rest on, and Learned whether enough answers have ended to offer anything.
	WatchedS float64
	Learned  bool
	// TrafficAgeS is how long ago traffic began, or was first seen.
	TrafficAgeS float64
	// Obeyed is set while plans reach most gates.
	Obeyed bool
	// UnheardS, unless 0, is how long it is since any node's report arrived. The fleet is then given as it last was.
	UnheardS float64

	// Routers counts those that report. BacklogFromCut is set while any has work that has waited since a cut.
	Routers        int
	BacklogFromCut bool

	Site  Site
	Pools []*Pool
	// Classes lists each class's pools, in order of preference.
	Classes [][]int
	// Flows has an entry for each report.Flow, which is nil if it has never been seen.
	Flows []*Flow
	// FeedsOf has, for each slot, the places in Feeds of those that it is on. It is nil if the site has none.
	Feeds   []Feed
	FeedsOf [][]int
	// SideGroups is empty at a site with no feeds.
	SideGroups []SideGroup
}

// Feed is the power of one.
type Feed struct {
	// UnsteeredKW is what it draws besides the accelerators of the instances that are ranked, and MarginKW how much too low that may be.
	UnsteeredKW, MarginKW float64
	// IdleKW is what it would draw with no work at all, and OpenW what having every instance open would add to that.
	IdleKW, OpenW float64
	// SideShare of its instances belong to a SideGroup.
	SideShare float64
}

// SideGroup is a set of instances that are not ranked with their pool's: its prefill workers, or the instances of one canary.
// The forecast takes their power as it finds it. The allocator decides only which of them their feeds have power for.
type SideGroup struct {
	Pool int
	// Members are those that may take work, in the order in which to open them. Wanted of them should be open.
	Members []SideInstance
	Wanted  int
}

// SideInstance is one member of a SideGroup.
type SideInstance struct {
	Slot plan.Slot
	// Open is set if the last plan let it take work. OpenW is what it then draws above idle.
	Open  bool
	OpenW float64
}

// Site is the facility's power, and how it follows the accelerators'.
type Site struct {
	// KW is where it is heading for the present load, before cooling moves. NowKW is where it is.
	KW, NowKW float64
	// SettledGain is its change for each kW of the accelerators', once cooling has followed.
	SettledGain float64
	// UnconfirmedKW is how much deeper than a cut to aim while no meter confirms it, and Credit the share of a cut that then counts.
	UnconfirmedKW, Credit float64
	// NeighboursKW is what it draws for other sites of its area, or drew before the cut in force. Shedding that is no cut.
	NeighboursKW float64
	// StoppingKW is what the machines that are on their way to rest will shed. RestedKW is what limits have taken from
	// the facility's power by resting others.
	StoppingKW, RestedKW float64
	// MeterNoiseKW is the standard deviation of one of the meter's readings.
	MeterNoiseKW float64
	// AddCooling adds the cooling plant's slow response to a curve of power. horizonsS starts at 0.
	AddCooling func(horizonsS, curveKW []float64)
}

// Pool is one pool's instances, and the traffic that may come to them.
type Pool struct {
	ID int
	// Instances are those that may take work, the one that will be busy longest first.
	// Any number from the front is the best set to keep awake.
	Instances []*Instance
	// Pinned counts those at the front that would be busy even if they were closed, and Busy all that have work.
	Pinned, Busy int
	// Capped counts those at the end that a feed has no power for.
	Capped int
	Rest   Rest
	// PackedDraw and LightDraw are the mean power of those in a packed lane and in a light one, over their power with one request.
	// They are known only at a site with feeds.
	PackedDraw, LightDraw float64
	// DeclinesPerAdmission is how many proposals its gates have lately had no room for, for each request that they began.
	DeclinesPerAdmission float64
	// Vacant is how many instances are open and wait for a request, on average lately.
	Vacant float64
	// NowW is what Instances draw, RecentW their mean between their last two reports, and MeanW what one draws.
	NowW, RecentW, MeanW float64
	// AsideW is the change to expect in the power of the pool's other instances, which are not steered.
	AsideW Normal
	// AsideS is how long their draw takes to forget where it was.
	AsideS float64
	// LongPrompts is how many prompts would have an instance to themselves if no work were moved, on average lately.
	// It leaves out those of long contexts that are likely to return, which LongContexts counts as they are.
	LongPrompts, LongContexts float64
	// LongWindowS is the length of a plain average that would be as sure as those two. They are taken as exact if it is 0.
	LongWindowS float64
	Contexts
	// CanaryShare of its traffic goes to canaries, whose instances are among those others.
	CanaryShare float64
	// Nearby is Away for the sites of the same area, and has no contexts.
	Away, Nearby Away

	// Typical is the most common profile, and Profile the same at the observed speed: Slowdown times as slow.
	Typical, Profile   model.Profile
	Slowdown           float64
	IdleGain, BusyGain float64
	// Overlap is how many ranks of a group read prompts at once, on average, or 0 for one. Both profiles have a prompt's time divided by it.
	Overlap float64
	// Workers read most of the prompts, if there are any. Both profiles then have only the rest of a prompt's time.
	Workers Workers
	// PerTokenS and FirstS are the strictest targets of the classes that it serves.
	PerTokenS, FirstS float64

	// Flows are those whose class lists this pool.
	Flows []*Flow
	// Paces are those of its recent answers, and SpreadPaces what plain spreading would have given the same answers.
	Paces, SpreadPaces Paces
}

// Away is what other sites can do for a pool. It is zero at a site alone.
type Away struct {
	// LeasedShare of the work that may leave the area has room at other sites. They take TakenShare of what is sent to them.
	LeasedShare, TakenShare float64
	// MovableContexts of the work for long contexts may leave, and GoneContexts lately has.
	MovableContexts, GoneContexts float64
}

// Leaving is how much of the work that may leave does so, if routers are told to send a share of it.
func (a *Away) Leaving(share float64) float64 { return min(share, a.LeasedShare) * a.TakenShare }

// Paces are times a token: the median, the median of long answers, and the 99th percentile. 0 is unknown.
type Paces struct{ MedianS, LongS, TailS float64 }

// Instance is a power unit: what goes idle together, and so is ranked, drained, woken and given a role as one.
// It is one engine, as its gate last reported it.
type Instance struct {
	Slot plan.Slot
	// Role is the one that the last plan gave it.
	Role plan.Role
	Load plan.Load
	// Rack numbers its rack from 1, or is 0 if it has none.
	Rack uint16
	// Foreign counts the requests that reached it around its gate.
	Foreign  int32
	KVTokens uint32
	Answers  []report.Answer
	// ChangedAtS is when it last went from idle to busy, or back.
	ChangedAtS float64
	// Slowdown is its step time over its profile's, or 0 until it has been busy.
	Slowdown float32
	// ReadingS is the prompt work that it has yet to do, with any time for which it only waits for loads. Its answers hardly advance until then.
	ReadingS float32
	Hardware *Hardware
}

// Running counts its sequences.
func (i *Instance) Running() int { return len(i.Answers) + int(i.Foreign) }

// Hardware is what instances with one profile share.
type Hardware struct {
	Profile model.Profile
	// AloneW is its power with one request.
	AloneW float64
	// WorkRatio is its time for the pool's work over the typical profile's.
	WorkRatio float64
}

// Flow is the traffic of one class and tier.
type Flow struct {
	ID report.Flow
	// FirstPool is where its class goes unless it is moved. FixedShare of it never is.
	FirstPool  int
	FixedShare float64
	// MovableShare of its work may leave the area, whether or not it does. InAreaShare may leave only the site. GuestShare comes from other sites.
	MovableShare, InAreaShare, GuestShare float64
	// ContextShare of its work that may leave the area is for long contexts that are likely to return.
	ContextShare float64
	// Arriving has its requests and prompts each second, and the tokens that its running answers make.
	Arriving Load
	// ExtraSequences counts, each second, the choices that its requests have beyond their first.
	ExtraSequences float64
	// PromptTokens counts whole prompts each second. HomeTokens of them are cached only because conversations
	// return to their instances, and MissedTokens are prefilled only because some do not.
	PromptTokens, HomeTokens, MissedTokens float64
	// TiedTokens of the HomeTokens would stay cached in any cut.
	TiedTokens float64
	// PrefillVariance is its share of the variance of one second's prefill tokens, and RequestsVariance of one second's requests.
	PrefillVariance, RequestsVariance float64
	// ContextsVariance is the part of PrefillVariance that comes from long contexts which are likely to return.
	ContextsVariance float64
	// Running is the distribution of the answers that it has, and Coming of those to come. They differ once a kind has changed its tier.
	Running, Coming *lengths.Survival
	// LengthenedShare of its running answers are of a kind that has just turned longer, and are taken to outlast the deadline.
	LengthenedShare float64
	// Demand is zero unless ID.Waits.
	Demand Demand
	// Sample has some of its recent requests.
	Sample []Sampled
}

// Sampled is a recent request.
type Sampled struct {
	plan.Job
	// Weight is how many requests it stands for, relative to the others of its flow.
	Weight float32
	// ExtraSequences counts its choices beyond the first.
	ExtraSequences float32
	// Home is the role of the instance that it returned to for its cached context, or Out if it went by its lane.
	Home plan.Role
	// Gathered is set for a long context in a pool that Gathers. It may run alone, but takes no room in a packed lane.
	Gathered bool
}
