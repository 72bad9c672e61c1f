package estimate

import (
	"cmp"
	"math"
	"slices"
)

// Profile is what is known of one kind of request.
type Profile struct {
	_     struct{} `cbor:",toarray"`
	Tier  Tier
	Curve Curve
	Means Means
	// UsualTokens is the mean final length of the answers running at any moment. 0 is unknown.
	UsualTokens uint32
	// The engine counts from Least to Most tokens for each that a router estimates from a prompt's size. 0 is unknown.
	Least, Mean, Most float32
	// CachedShare is how much of a prompt that an engine has lately seen comes from its cache. 0 is unknown.
	CachedShare float32
	// Returned is the share of its last Prompts' tokens that had lately been sent to some instance.
	Returned, Prompts float32
}

// Prediction is a request's Profile, with what a gate needs to report on it. The zero value trusts the router's estimate of the prompt.
type Prediction struct {
	_       struct{} `cbor:",toarray"`
	Profile Profile
	Lineage Lineage
	// ReturnedTokens of its prompt had lately been sent to some instance.
	ReturnedTokens uint32
}

// Usual is UsualTokens, or a stranger's.
func (p *Profile) Usual() int { return int(cmp.Or(p.UsualTokens, StrangerTokens)) }

// Changed reports whether the kind's answers have just turned longer, and are not yet known again.
func (p *Profile) Changed() bool { return p.UsualTokens > 0 && p.Curve.Seen == 0 }

// PromptTokens gives the least, the likely and the most that an engine will count for a router's estimate.
func (p *Profile) PromptTokens(estimate int) (least, likely, most int) {
	scaled := func(factor float32) int { return int(math.Round(float64(estimate) * float64(cmp.Or(factor, 1)))) }
	return scaled(p.Least), scaled(p.Mean), scaled(p.Most)
}

// ReturnShare is how much of a prompt is likely to be sent again soon.
// Until its kind is known, one that holds earlier turns is taken to return.
func (p *Profile) ReturnShare(returning bool) float32 {
	const guessPrompts = 8
	returned := p.Returned * p.Prompts
	if returning {
		returned += guessPrompts
	}
	return returned / (p.Prompts + guessPrompts)
}

// DenseFactor is how many tokens dense text, of 2 bytes a token, has for each that a router estimates.
const DenseFactor = 2

// stranger allows for text from 2 to 6.7 bytes a token.
var stranger = Profile{Tier: StrangerTier, Means: strangerMeans, Least: 0.6, Mean: 1, Most: DenseFactor}

// SizeUnsure reports whether the sender's prompts are too few, or too varied, for Most to be a bound.
func (p *Profile) SizeUnsure() bool {
	const sureFactor = 4.0 / 3 // of the mean. Ordinary text is within it after about ten prompts.
	return p.Most > sureFactor*p.Mean
}

// Entry is one kind in a Table.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Kind    uint32
	Profile Profile
}

// Table is what the leader has learned. A published table is never modified. A nil one knows nothing.
type Table struct {
	// Entries are in order of Kind.
	Entries []Entry
	// QuickTokens is, by class, the longest answer that ends within a cut's deadline.
	QuickTokens []float32
	// Classes names the class of each of those.
	Classes []string
	// Round counts the leader's tables. It varies which signal like requests put on trial.
	Round uint32
}

func (t *Table) find(kind uint32) (*Profile, bool) {
	if t == nil {
		return nil, false
	}
	at, found := slices.BinarySearchFunc(t.Entries, kind, func(e Entry, kind uint32) int { return cmp.Compare(e.Kind, kind) })
	if !found {
		return nil, false
	}
	return &t.Entries[at].Profile, true
}

// Predict goes by the most specific of the request's kinds that is known.
func (t *Table) Predict(class string, traits *Traits, promptTokens int) Prediction {
	p := Prediction{Lineage: lineageOf(class, traits, promptTokens)}
	signals, lineage := signalsOf(traits, promptTokens), p.Lineage
	for level, kind := range lineage[:senderLevels] {
		if p.Profile.UsualTokens > 0 {
			t.fill(&p.Profile, kind, true)
			break
		}
		narrowest, used := t.narrowest(kind, &signals)
		t.fill(&p.Profile, narrowest, true)
		t.fill(&p.Profile, kind, true)
		if p.Profile.UsualTokens == 0 {
			continue
		}
		// More general kinds learn only from requests that had to fall back on them, so they describe newcomers.
		p.Lineage = Lineage{lineage[0], ownerPlace: ownerOf(traits.Key), basisPlace: kind}
		draw := mix(uint64(promptTokens), uint64(t.Round)) >> 1
		if set := signals.challenger(used, draw>>1); set != 0 {
			p.Lineage[trialPlace] = signals.narrow(kind, set)
		}
		if used == 0 {
			continue
		}
		t.widen(&p.Profile, kind)
		p.Lineage[0], p.Lineage[ownerPlace] = narrowest, p.Lineage[ownerPlace]|narrowedBit
		if level > 0 && draw&1 == 0 { // the kind of its system prompt has no other place left
			p.Lineage[trialPlace] = lineage[0]
		}
	}
	for level := senderLevels; level < levels; level++ {
		unknown := p.Profile.UsualTokens == 0
		// How dense a text is says little about another sender's.
		t.fill(&p.Profile, lineage[level], level == senderLevels && traits.SystemHash != 0)
		if unknown && p.Profile.UsualTokens > 0 {
			clear(p.Lineage[level+1:])
		}
	}
	p.Profile.fill(&stranger, true)
	if traits.MaxTokens > 0 && t != nil {
		if id := slices.Index(t.Classes, class); id >= 0 && id < len(t.QuickTokens) {
			p.Profile.Tier = min(p.Profile.Tier, tierOf(float64(traits.MaxTokens)-float64(t.QuickTokens[id])))
			p.Profile.Means = p.Profile.Means.capped(float32(traits.MaxTokens), t.QuickTokens[id])
		}
	}
	return p
}

// fill gives a profile what it lacks from a kind's, unless both its answers and its prompts are known.
func (t *Table) fill(p *Profile, kind uint32, sameSender bool) {
	if p.UsualTokens > 0 && p.Mean > 0 {
		return
	}
	if known, found := t.find(kind); found {
		p.fill(known, sameSender)
	}
}

// widen allows for any prompt of a wider kind. A few tenants may make up most of a narrow one, and then another's denser text comes.
func (t *Table) widen(p *Profile, kind uint32) {
	if wider, found := t.find(kind); found && wider.Mean > 0 {
		p.Least, p.Most = min(p.Least, wider.Least), max(p.Most, wider.Most)
	}
}

func (p *Profile) fill(from *Profile, sameSender bool) {
	if sameSender && p.Mean == 0 {
		p.Least, p.Mean, p.Most = from.Least, from.Mean, from.Most
	}
	if sameSender && p.Prompts == 0 {
		p.CachedShare, p.Returned, p.Prompts = from.CachedShare, from.Returned, from.Prompts
	}
	if p.UsualTokens == 0 {
		p.Tier, p.Curve, p.UsualTokens, p.Means = from.Tier, from.Curve, from.UsualTokens, from.Means
	}
}

// tierRank is the tier, with a fraction, of answers that make so many tokens past the deadline.
func tierRank(pastTokens float64) float64 { return min(math.Log2(1+max(pastTokens, 0)), TierCount-1) }

func tierOf(pastTokens float64) Tier { return Tier(tierRank(pastTokens)) }
