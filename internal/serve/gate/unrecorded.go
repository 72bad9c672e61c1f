package gate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A directory may be new, or another gate may have run since it was written. So a gate trusts it only if it accounts for every prompt
// that the engine's own counters show to have been aborted. Otherwise the gate cannot know what fetches were lost, or from which workers,
// and serves nobody until it has fetched from every worker, which waits out any stall.
// A worker whose gate has left cannot be asked, so the directory also says when there was last no open fetch. One that left earlier does not matter.

// markS is the period at which a gate brings its directory's mark up to date.
const markS = 1.0

// mayFetch reports whether the engine is a decoder that could use workers.
func (in *instance) mayFetch() bool {
	return !in.gate.Machine.Engines[in.index].Prefills() && in.engine.HandsOver()
}

// awaitWorkers reports whether the gate comes to deal with prefill workers before ctx ends.
func (g *Gate) awaitWorkers(ctx context.Context) bool {
	if slices.ContainsFunc(g.Machine.Engines, func(e config.Engine) bool { return e.Prefills() || g.HasWorkers[e.Pool] }) {
		return true
	}
	select {
	case <-g.toldOfWorkers:
		return true
	case <-ctx.Done():
		return false
	}
}

// planHasWorkers waits for the gate's first plan, and reports whether that says that a pool has or had workers.
func (g *Gate) planHasWorkers(pool fleet.Pool) bool {
	for {
		if first := g.feed.View().Held.Plan; first != nil {
			return slices.Contains(first.WorkerPools, pool)
		}
		if !g.Clock.Sleep(g.life, core.TickS) {
			return false
		}
	}
}

// noteRefusal takes the outcome of a probe.
func (in *instance) noteRefusal(err error) {
	if errors.Is(err, syscall.ECONNREFUSED) && !in.pastSeen.Load() {
		in.update(func(core.Now) { in.fetches.refusedUnix = cmp.Or(in.fetches.refusedUnix, in.gate.Clock.UTC().Unix()) })
	}
}

// judgePast is called when the engine first answers, before the gate's own calls have moved its counters.
func (in *instance) judgePast(ctx context.Context, model string) {
	if !in.mayFetch() || in.pastSeen.Swap(true) {
		return
	}
	process, _ := in.engine.Process(ctx) // an engine that says nothing rules out nothing
	unmarked := process.UnreadTokens - in.fetches.disk.mark(process.StartedUnix).UnreadTokens
	in.mu.Lock()
	accounted := process.CountsUnread && (process.UnreadTokens == 0 || unmarked == 0 || unmarked == in.fetches.inheritedTokens)
	in.mu.Unlock()
	judge := func() {
		if !accounted {
			in.loseFetch(&fetchRecord{EngineStartedUnix: process.StartedUnix})
		}
		in.pastJudged.Store(in.gate.life.Err() == nil) // a gate that has stopped takes up no lost fetch, and must not mark it as ended
	}
	g, pool := in.gate, in.gate.Machine.Engines[in.index].Pool
	judgeByPlan := func() { // the config may have lost a worker whose engine runs on
		if g.planHasWorkers(pool) {
			g.tellOfWorkers()
			judge()
		}
	}
	switch {
	case g.HasWorkers[pool]:
		judge()
	case g.feed.View().Held.Plan != nil:
		judgeByPlan()
	case accounted || errors.Is(testConnector(ctx, in.engine, model, nil), chat.ErrNoConnector): // it has lost no fetch
		go judgeByPlan()
	default: // With no controller a plan may never come, so a router's roster can clear the engine too.
		g.tellOfWorkers()
		judge()
		go func() {
			if !g.planHasWorkers(pool) && g.life.Err() == nil {
				close(in.neverHadWorkers)
			}
		}()
	}
}

// markFetches records the time, if no fetch is open. It adds the engine's count of unread tokens, if no other prompt of the gate's is in that either.
func (in *instance) markFetches(ctx context.Context) {
	look := func() (noFetch, settled, awaits bool) {
		in.mu.Lock()
		defer in.mu.Unlock()
		has := func(state core.State) bool {
			return slices.ContainsFunc(in.state.Runs(), func(r *core.Run) bool { return r.State() == state })
		}
		noFetch = len(in.fetches.open) == 0
		return noFetch, noFetch && !has(core.Prefilling), has(core.Awaiting)
	}
	if !in.pastJudged.Load() || !in.mayFetch() {
		return
	}
	siteMS := in.gate.siteTimeMS()
	noFetch, wasSettled, awaits := look()
	if !noFetch {
		return
	}
	ctx, cancel := in.gate.Strain.WithTimeout(ctx, markS) // a hung engine must not hold up the gate's exit
	defer cancel()
	process, err := in.engine.Process(ctx)
	if err != nil {
		return
	}
	mark := in.fetches.disk.mark(process.StartedUnix)
	if siteMS != 0 && (awaits || !wasSettled) { // such a run may yet fetch from a worker whose gate has just gone
		siteMS -= in.gate.Clock.Real(core.FetchS).Milliseconds()
	}
	mark.NoFetchAtMS = cmp.Or(siteMS, mark.NoFetchAtMS)
	if _, settled, _ := look(); process.CountsUnread && wasSettled && settled {
		mark.UnreadTokens = process.UnreadTokens
	}
	in.fetches.disk.saveMark(mark)
}

// siteTimeMS is never later than the site's time, by which the ledger dates a worker's leaving. It is 0 with no plan.
func (g *Gate) siteTimeMS() int64 {
	if held := g.feed.View().Held; held.Plan != nil {
		return held.Plan.MadeAtMS
	}
	return 0
}

// noFetchAtMS is gatelink.Fence's.
func (in *instance) noFetchAtMS() int64 {
	const loadsS = 60 // an engine that began so shortly before it refused this gate was still loading, and no proxy's death was the cause
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	process, _ := in.engine.Process(ctx) // it may have no metrics
	in.mu.Lock()
	startedUnix, refusedUnix := process.StartedUnix, in.fetches.refusedUnix
	in.mu.Unlock()
	atMS := in.fetches.disk.mark(startedUnix).NoFetchAtMS
	switch siteMS := in.gate.siteTimeMS(); {
	case refusedUnix != 0 && (startedUnix == 0 || startedUnix > refusedUnix-loadsS):
		return math.MaxInt64 // no other gate has used it
	case startedUnix != 0 && siteMS != 0:
		return max(atMS, siteMS-in.gate.Clock.UTC().Sub(time.Unix(startedUnix, 0)).Milliseconds())
	}
	return atMS
}

// unrecorded reports whether the engine is out for such fetches.
func (f *fetches) unrecorded() bool {
	_, open := f.open[""]
	return open
}

func (in *instance) awaitsRouter() bool { return in.fenceErrand.Load() != nil }

// fenceEveryWorker waits for a router to bring a context from each worker, and reports whether the engine has fetched them all.
func (in *instance) fenceEveryWorker() (fenced bool) {
	outcome := make(chan bool, 1)
	in.fenceErrand.Store(&outcome)
	select {
	case fenced = <-outcome:
	case <-in.neverHadWorkers:
		if !in.fenceErrand.CompareAndSwap(&outcome, nil) { // a router has the errand, whose fetches must not meet clients' work
			<-outcome
		}
	case <-in.gate.life.Done():
	}
	if fenced { // a worker may yet ask for a release under a lost fetch's id
		in.update(func(now core.Now) { in.fetches.noReleasesUntilS = now.AwakeS + 2*core.HoldS + releaseS })
	}
	return fenced
}

// offerFence gives a collecting router the errand of one such decoder, and reports whether there was any.
func (g *Gate) offerFence(router *gatelink.Stream) bool {
	for _, in := range g.instances {
		if outcome := in.fenceErrand.Swap(nil); outcome != nil {
			*outcome <- in.fetchOffered(router)
			return true
		}
	}
	return false
}

// fetchOffered fetches each context twice. One block can overtake a long context on a path that has just come back,
// so the path must still work after the time that the longest takes.
func (in *instance) fetchOffered(router *gatelink.Stream) bool {
	const longestTransferS = 2.0
	in.mu.Lock()
	model := wire.Model{Pool: in.spec.Pool, Name: in.spec.Model, Revision: in.spec.Revision}
	ranks, fetch := in.spec.Profile.RankCount(), in.fetchOnEachRank
	if in.spec.Profile.EnginePicksRank {
		fetch = in.fetchUntilEachRankHas
	}
	in.mu.Unlock()
	decoder := wire.Decoder{Gate: in.gate.Identity.Name, Index: in.index}
	if router.Send(&gatelink.Fence{Model: model, Decoder: decoder, NoFetchAtMS: in.noFetchAtMS()}) != nil {
		return false
	}
	var fetched []*gatelink.Release
	for {
		message, err := router.Receive()
		if _, last := message.(*gatelink.Fetched); last && err == nil {
			break
		}
		offered, is := message.(*gatelink.Release)
		if err != nil || !is || !fetch(offered, ranks) || router.Send(new(gatelink.Fetched)) != nil {
			return false
		}
		fetched = append(fetched, offered)
	}
	works := in.gate.Clock.Sleep(in.gate.life, longestTransferS)
	for _, offered := range fetched {
		offered.CallID = rand.Text()
		works = works && fetch(offered, ranks)
	}
	return works
}

func (in *instance) fetchOnEachRank(offered *gatelink.Release, ranks int) bool {
	call := upstream.Call{Endpoint: offered.Endpoint, RequestID: offered.CallID, SharedID: true}
	for rank := range ranks {
		if ranks > 1 {
			call.Rank = &rank
		}
		if !in.fetchUnrecorded(call, offered.Model.Name, offered.Params) {
			return false
		}
		call.RequestID = rand.Text()
	}
	return true
}

// fetchUntilEachRankHas is for an engine that picks its own ranks. Fetches that come together are spread over those,
// and its counters show which had any. A round counts only if the engine has finished nothing else meanwhile, such as a canary.
func (in *instance) fetchUntilEachRankHas(offered *gatelink.Release, ranks int) bool {
	const mostRounds = 8
	reached, fetches, next := map[string]bool{}, 2*ranks, *offered
	for round := 0; round < mostRounds && len(reached) < ranks; round++ {
		before := in.finishedByRank()
		var fetching sync.WaitGroup
		var failed atomic.Bool
		for range fetches {
			one := next
			next.CallID = rand.Text()
			fetching.Go(func() {
				if !in.fetchOnEachRank(&one, 1) {
					failed.Store(true)
				}
			})
		}
		if fetching.Wait(); failed.Load() || len(before) < ranks {
			return false
		}
		after, finished := in.finishedByRank(), 0
		for rank := range after {
			finished += after[rank] - before[rank]
		}
		for rank := range after {
			if finished == fetches && after[rank] > before[rank] {
				reached[rank] = true
			}
		}
	}
	return len(reached) >= ranks
}

func (in *instance) finishedByRank() map[string]int {
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	return in.engine.FinishedByRank(ctx)
}
