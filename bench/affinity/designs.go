package main

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// design lists the instances that a conversation's turn tries before ordinary placement.
type design func(p *placer, nowS float64, r place.Request) []place.Candidate

// designs are the alternatives to the shipped affinity.
var designs = map[string]design{
	"none": func(*placer, float64, place.Request) []place.Candidate { return nil },
	// pure hashes over every instance, whatever the plan says.
	"pure": hashed(0, anyRole),
	// long does so only for long prompts.
	"long": hashed(1024, anyRole),
	// open hashes over the instances that stay open.
	"open": hashed(0, isOpen),
	// directory knows, at no cost, where the last turn ran, and returns there if it takes work.
	"directory": func(p *placer, nowS float64, r place.Request) []place.Candidate {
		if last, known := p.directory[r.Conversation]; known && p.role(nowS, last) > plan.Closed {
			last.Overflow = false
			return []place.Candidate{last}
		}
		return nil
	},
}

func anyRole(role plan.Role) bool { return role >= plan.Closed }
func isOpen(role plan.Role) bool  { return role == plan.Open }

// hashed gives prompts of at least leastTokens the first two instances, in rendezvous order, whose role is eligible.
func hashed(leastTokens int, eligible func(plan.Role) bool) design {
	return func(p *placer, nowS float64, r place.Request) (best []place.Candidate) {
		if r.PromptTokens < leastTokens {
			return nil
		}
		rank := func(c place.Candidate) uint64 {
			return rand.NewPCG(r.Conversation, r.Conversation^uint64(c.Slot)*0x9e3779b97f4a7c15).Uint64()
		}
		bar := ^uint64(0)
		for _, c := range p.pools[larkspur.PoolNamed(r.Class.Pools[0])] {
			if rank(c) < bar && eligible(p.role(nowS, c)) {
				c.Overflow = p.role(nowS, c) <= plan.Closed || p.role(nowS, c) == plan.Solo
				best = append(best, c)
				slices.SortFunc(best, func(a, b place.Candidate) int { return cmp.Compare(rank(a), rank(b)) })
				best = best[:min(len(best), 2)]
				if len(best) == 2 {
					bar = rank(best[1])
				}
			}
		}
		return best
	}
}

// placer puts a design in front of the shipped placer, which it tells nothing of conversations.
type placer struct {
	*place.Placer
	design    design
	directory map[uint64]place.Candidate
	numbering uint64
	pools     [larkspur.PoolCount][]place.Candidate
	held      plan.Held
	kinds     *estimate.Table
}

func (d design) policy(name string) virtual.Policy {
	directory := map[uint64]place.Candidate{}
	return virtual.Policy{Name: name, NewPlacer: func(seed uint64, _, _ int) virtual.Placer {
		return &placer{Placer: place.New(seed), design: d, directory: directory}
	}}
}

func (p *placer) SetRoster(roster plan.Roster) {
	p.Placer.SetRoster(roster)
	p.numbering, p.pools = roster.Numbering, [larkspur.PoolCount][]place.Candidate{}
	for _, member := range p.Members() {
		for index, spec := range member.Instances {
			pool := larkspur.PoolNamed(spec.Pool)
			p.pools[pool] = append(p.pools[pool], place.Candidate{Slot: member.FirstSlot + plan.Slot(index), Member: member, Index: index})
		}
	}
}

func (p *placer) SetPlan(held plan.Held) {
	p.Placer.SetPlan(held)
	p.held = held
}

func (p *placer) SetKinds(kinds *estimate.Table) {
	p.Placer.SetKinds(kinds)
	p.kinds = kinds
}

func (p *placer) role(nowS float64, c place.Candidate) plan.Role {
	return p.held.Role(nowS, p.numbering, c.Slot)
}

// Follows keeps the shipped directory out of it.
func (*placer) Follows(float64, *fleet.Class, int, bool) (asks, tells bool) { return false, false }

// Begin drops the design during a cut.
func (p *placer) Begin(nowS float64, r place.Request) virtual.Search {
	s := &search{placer: p, conversation: r.Conversation}
	if p.held.Plan == nil || p.held.Plan.Cut == nil {
		s.first = p.design(p, nowS, r)
	}
	for at := range s.first {
		s.first[at].Expect = p.kinds.Predict(r.Class.Name, &r.Traits, r.PromptTokens)
	}
	r.Conversation, r.Opening = 0, 0
	s.Search = p.Placer.Begin(nowS, r)
	return s
}

type search struct {
	*place.Search
	placer       *placer
	conversation uint64
	first        []place.Candidate
}

func (s *search) Next(nowS float64) (place.Candidate, bool) {
	if len(s.first) > 0 {
		return s.first[0], true
	}
	return s.Search.Next(nowS)
}

// Also adds nothing, so that the last gate to accept is the one that runs the turn.
func (*search) Also(float64) (place.Candidate, bool) { return place.Candidate{}, false }
func (*search) Unheard(float64, place.Candidate)     {}

func (s *search) Heard(nowS float64, c place.Candidate, refusal fleet.Refusal, load plan.Load) {
	if refusal == fleet.Admitted {
		s.placer.directory[s.conversation] = c
	}
	if len(s.first) > 0 {
		s.first = s.first[1:]
		return
	}
	s.Search.Heard(nowS, c, refusal, load)
}
