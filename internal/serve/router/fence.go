package router

import (
	"crypto/rand"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// fence has a decoder fetch a small context from every worker of its model. It closes the stream.
func (rt *Router) fence(decoder *gatelink.Stream, asked *gatelink.Fence) {
	defer decoder.Close()
	var roster *plan.Roster
	var workerless map[string]bool
	var confirmed bool
	rt.decide(func(float64) {
		roster, confirmed, workerless = rt.view.Roster, rt.view.RosterConfirmed(), rt.workerless
	})
	if roster == nil || !slices.ContainsFunc(roster.Members, func(member plan.Member) bool { return member.Name == asked.Decoder.Gate }) {
		return // so old a roster may lack workers too
	}
	pool := asked.Model.Pool
	if !confirmed && rt.Config != nil && rt.Config().PoolsWithWorkers()[pool] {
		return // a worker may have joined since the roster was saved
	}
	if slices.ContainsFunc(roster.Absent, func(gate string) bool { return !workerless[gate] && rt.mayHaveWorker(roster, gate, pool) }) {
		return // its engine may run on, with a transfer that has stalled
	}
	if slices.ContainsFunc(roster.Departed, func(worker plan.DepartedWorker) bool {
		return serves(&asked.Model, worker.Pool, worker.Model, worker.Revision) && worker.LeftAtMS >= asked.NoFetchAtMS &&
			!becameDecoder(roster, &worker, asked.Decoder)
	}) {
		return // only the decoder's restart, or that gate's return, can rule out such a transfer
	}
	for at := range roster.Members {
		member := &roster.Members[at]
		for index := range member.Instances {
			worker := &member.Instances[index]
			if !serves(&asked.Model, worker.Pool, worker.Model, worker.Revision) {
				continue
			}
			errand := &fenceErrand{rt: rt, asked: asked, decoder: decoder, worker: member, index: index, sources: map[string]bool{}}
			if !errand.reachRanks(worker.Profile.RankCount()) {
				return
			}
		}
	}
	_ = decoder.Send(new(gatelink.Fetched)) // it then asks again
}

// serves reports whether an instance may have been a worker for a decoder.
func serves(decoder *wire.Model, pool fleet.Pool, model, revision string) bool {
	// A gate that has not heard from its engine does not know its revision.
	sameWeights := fleet.Continues(revision, decoder.Revision) || fleet.Continues(decoder.Revision, revision)
	return pool == decoder.Pool.Workers() && model == decoder.Name && sameWeights
}

// becameDecoder reports whether a departed worker is surely the decoder's own engine, which has not fetched from itself.
func becameDecoder(roster *plan.Roster, worker *plan.DepartedWorker, decoder wire.Decoder) bool {
	return worker.Engines != 0 && slices.ContainsFunc(roster.Members, func(member plan.Member) bool {
		return member.Name == decoder.Gate && member.Engines == worker.Engines && len(member.Instances) == 1
	})
}

// noteWorkerless replaces the map, so that a fence can read the old one. The caller holds mu.
func (rt *Router) noteWorkerless(before, now *plan.Roster) {
	workerless := map[string]bool{}
	for _, gate := range now.Absent {
		workerless[gate] = rt.workerless[gate]
	}
	if before != nil {
		for _, member := range before.Members {
			if _, absent := workerless[member.Name]; absent {
				workerless[member.Name] = !slices.ContainsFunc(member.Instances, func(i plan.Instance) bool { return i.Pool != i.Pool.Served() })
			}
		}
	}
	rt.workerless = workerless
}

// mayHaveWorker is also true of a gate whose engines the config does not give, unless nothing shows that the pool has had workers.
func (rt *Router) mayHaveWorker(roster *plan.Roster, gate string, pool fleet.Pool) bool {
	if rt.Config == nil {
		return true
	}
	machine, err := rt.Config().Gate(gate, "")
	if err != nil {
		return rt.Config().PoolsWithWorkers()[pool] || slices.Contains(roster.WorkerPools(), pool)
	}
	return slices.ContainsFunc(machine.Engines, func(e config.Engine) bool { return e.Prefills() && e.Pool == pool })
}

// fenceErrand is the part of a fence that concerns one worker.
type fenceErrand struct {
	rt     *Router
	asked  *gatelink.Fence
	worker *plan.Member
	index  int

	mu      sync.Mutex
	decoder *gatelink.Stream
	// sources has the worker's ranks from which the decoder has fetched.
	sources map[string]bool
	// noConnector is set if the worker has read the prompt and offered no context, so that no transfer can come from it.
	noConnector bool
}

// reachRanks asks for several contexts at once, since only that spreads them over an idle worker's ranks.
func (e *fenceErrand) reachRanks(ranks int) bool {
	const mostRounds = 4
	reached := func() bool { return len(e.sources) >= ranks || e.noConnector && len(e.sources) == 0 }
	for round := 0; round < min(ranks, mostRounds) && !reached(); round++ {
		var asking sync.WaitGroup
		for range ranks {
			asking.Go(e.carryContext)
		}
		asking.Wait()
	}
	return reached()
}

func (e *fenceErrand) carryContext() {
	body := chat.ConnectorTestBody(e.asked.Model.Name)
	proposal := &wire.Proposal{
		// As a recovery it may have any class, and a worker that a cut has closed takes it.
		Proposal: admit.Proposal{Prefill: true, Recovery: true, LastResort: true, PromptTokens: 2, MaxTokens: 1, FirstLeftS: run.FetchS},
		Index:    e.index, BodyBytes: len(body), Fence: true,
	}
	if len(e.worker.Classes) == 0 {
		return
	}
	proposal.Class = e.worker.Classes[0]
	var reply wire.Reply
	worker, err := e.rt.ask(e.rt.life, wire.GateOf(e.worker), reach.Wait{LeastS: reach.PromptS, MostS: run.FetchS}, proposal, &reply)
	if err != nil {
		return
	}
	defer worker.Close()
	call := &gatelink.Prefill{Endpoint: chat.Completions, CallID: rand.Text(), Body: body, Decoder: e.asked.Decoder, Fence: true}
	if reply.Refusal != fleet.Admitted || worker.Send(call) != nil {
		return
	}
	outcome, err := worker.Receive()
	if err != nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	held, offered := outcome.(*gatelink.Prefilled)
	if !offered {
		failure, failed := outcome.(*gatelink.Failure)
		e.noConnector = e.noConnector || failed && failure.ShowsNoConnector()
		return
	}
	offer := &gatelink.Release{Model: e.asked.Model, Endpoint: call.Endpoint, CallID: call.CallID, Params: held.Params}
	if e.decoder.Send(offer) == nil && e.decoder.Expect(new(gatelink.Fetched)) == nil {
		e.sources[held.Source()] = true
		_ = worker.Send(new(gatelink.Fetched)) // without this, the worker has it fetched once more
	}
}
