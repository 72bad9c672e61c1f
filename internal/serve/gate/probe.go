package gate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// askEngines asks what each engine serves, so that the first declaration is likely to stand, and how busy it is, or the first reports
// would pass one with other work for idle. That wakes no accelerator. Once one has answered, the rest are awaited only briefly.
func (g *Gate) askEngines(ctx context.Context) {
	const stragglers = 500 * time.Millisecond // real, as their servers are
	waiting, goOn := context.WithCancel(ctx)
	defer goOn()
	var asked sync.WaitGroup
	for _, in := range g.instances {
		go func() {
			in.scrapeUntil(ctx)
			close(in.scraped)
		}()
		asked.Go(func() {
			answered := in.identify(waiting)
			select {
			case <-in.scraped:
				if answered {
					time.AfterFunc(stragglers, goOn)
				}
			case <-waiting.Done():
			}
		})
	}
	asked.Wait()
}

func (in *instance) identify(ctx context.Context) (answered bool) {
	ctx, cancel := in.checkContext(ctx)
	defer cancel()
	model, adapters, err := in.checkModel(ctx)
	if err == nil {
		in.update(func(core.Now) { in.describe(model, adapters) })
		in.recordWeights()
	}
	return err == nil
}

// unscraped reports whether the engine's first scrape is still under way.
func (in *instance) unscraped() bool {
	select {
	case <-in.scraped:
		return false
	default:
		return true
	}
}

// firstChecks takes the engines in turn, once reports can tell of their proofs, since a cut may be in force.
// A slow engine loses its turn, so that the last begins within staggerS. Those that are yet to answer go last.
func (g *Gate) firstChecks(ctx context.Context) {
	const contactS, staggerS = 1.0, 3.0
	for endS := g.Clock.NowS() + contactS; !g.seated() && g.Clock.NowS() < endS && ctx.Err() == nil; {
		g.Clock.Sleep(ctx, core.TickS)
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	var prompt, slow []*instance
	for _, in := range g.instances {
		if in.unscraped() {
			slow = append(slow, in)
		} else {
			prompt = append(prompt, in)
		}
	}
	for _, in := range slices.Concat(prompt, slow) {
		if ctx.Err() != nil {
			return
		}
		turn, pass := context.WithCancel(ctx)
		checks.Go(func() {
			defer pass()
			in.firstChecks()
		})
		g.Clock.Sleep(turn, staggerS/float64(len(g.instances)))
	}
}

// firstChecks learns of the engine's other work before the instance can take any.
func (in *instance) firstChecks() {
	if in.unscraped() {
		<-in.scraped
	} else {
		in.scrape()
	}
	in.probe(true)
	in.checked.Store(true)
}

// check makes a check that runs may be waiting for, and then judges them.
func (in *instance) check(do func()) {
	do()
	if in.gate.life.Err() == nil {
		in.tick()
	}
}

func (in *instance) checkContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return in.gate.Strain.WithTimeout(ctx, health.CheckTimeoutS)
}

// probe asks whether the engine can serve, and first what it serves if identify is set.
func (in *instance) probe(identify bool) {
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	var model upstream.Model
	var adapters []string
	var err error
	lists := in.engine.Listing() // with no work, only a probe can show that they are quick again
	identify = identify || lists.Hung || lists.Took >= upstream.SlowListing
	identify = in.classesChanged.Swap(false) || identify || in.gate.Observed == nil && in.proving()
	in.mu.Lock()
	joins, empty := !in.state.Up(), len(in.state.Runs()) == 0
	in.mu.Unlock()
	if identify && joins && in.gate.Observed == nil {
		model, adapters, err = in.checkNewcomer(ctx)
	} else if identify {
		model, adapters, err = in.checkModel(ctx)
	}
	if err == nil {
		err = in.engine.Health(ctx)
	}
	in.noteRefusal(err)
	if err != nil || identify && (model.Weights != in.weights || in.engine.ProofsAreVoid(ctx, model.Name)) {
		in.forgetProofs("")
		in.engine.MayHaveRestarted()
	}
	if err != nil && ctx.Err() == nil && in.gate.Machine.Engines[in.index].Prefills() { // one that is only slow still has its contexts
		in.loseContexts()
	}
	if err == nil {
		in.countRanks(ctx)
	}
	var postponed bool
	if err == nil && identify && in.gate.Observed == nil {
		if joins && empty {
			in.engine.CheckCache(ctx)
		}
		postponed, err = in.examine(ctx, model.Name, adapters, joins)
	}
	if in.gate.life.Err() != nil {
		return
	}
	if changed := in.probed(identify, postponed, model, adapters, err); changed {
		in.gate.declare()
		in.recordWeights()
	}
}

// examine finds out what the gate must know of an engine that has passed a probe. It reports whether the proofs were put off.
func (in *instance) examine(ctx context.Context, model string, adapters []string, joins bool) (postponed bool, err error) {
	if err := in.readPast(ctx); err != nil {
		return false, err
	}
	in.tryNamingRanks(ctx, model)
	if joins && in.gate.Machine.Engines[in.index].Prefills() {
		in.meetWorker(ctx)
	}
	if postponed = in.postponesProofs(adapters); postponed {
		in.forgetProofs(model) // moved answers' wait for them starts again
	} else {
		in.prove(ctx, model, adapters)
	}
	return postponed, nil
}

// probed takes what a probe has found, and reports whether that changes the gate's declaration.
func (in *instance) probed(identify, postponed bool, model upstream.Model, adapters []string, err error) (changed bool) {
	in.update(func(core.Now) {
		if err == nil {
			changed, err = in.regroup()
		}
		in.state.Probed(err == nil)
		in.probeErr = err
		if !postponed {
			in.postponed = postponement{}
		}
		if err != nil || identify && int64(model.ContextTokens) != in.engineContextTokens.Load() {
			in.shortage.forget()
		}
		if err == nil && identify {
			changed = in.describe(model, adapters) || changed
			in.recheckAdapters()
		}
	})
	return changed
}

// describe notes what the engine serves. The caller holds mu.
func (in *instance) describe(model upstream.Model, adapters []string) (changed bool) {
	in.engineContextTokens.Store(int64(model.ContextTokens))
	limit := min(in.profile.ContextTokens, cmp.Or(model.ContextTokens, in.profile.ContextTokens))
	changed = model.Name != in.spec.Model || limit != in.spec.Profile.ContextTokens
	in.spec.Model, in.spec.Profile.ContextTokens = model.Name, limit
	in.weights, in.adapters.listed = model.Weights, adapters
	changed = in.nameRevision() || changed
	return in.offerAdapters() || changed
}

func (in *instance) scrape() { in.scrapeUntil(in.gate.life) }

func (in *instance) scrapeUntil(ctx context.Context) {
	ctx, cancel := in.checkContext(ctx)
	defer cancel()
	var gauges health.Gauges
	var err error
	in.marking(func() bool {
		gauges, err = in.engine.Gauges(ctx) // an engine without any still serves
		return err == nil
	})
	in.update(func(now core.Now) {
		in.state.Scraped(now, gauges)
		in.symptoms.scraped(err)
		if err == nil {
			in.noteRanks(gauges)
		}
		if in.gate.Observed == nil && in.engine.Restarted() {
			in.state.ProbeSoon()
		}
	})
}

// canary asks the base model, and then each adapter and rank that is in doubt, since runs wait for all of them.
func (in *instance) canary(strict bool) {
	ctx, cancel := in.checkContext(in.gate.life)
	defer cancel()
	in.mu.Lock()
	model, doubted, ranks := in.spec.Model, in.adapters.doubted, in.group.blank
	in.adapters.doubted, in.group.blank = nil, nil
	in.mu.Unlock()
	err := in.engine.Canary(ctx, upstream.Canary{Model: model, Strict: strict})
	if err == nil {
		in.tryAdapters(ctx, model, doubted)
		for _, rank := range ranks {
			in.tryRank(ctx, model, rank)
		}
	}
	told, answered := errors.AsType[*chat.Error](err)
	answer := health.Error
	switch {
	case in.passesCanary(err):
		answer = health.Token
	case ctx.Err() != nil:
		answer = health.NoAnswer
	case answered && told.Refusal():
		answer = health.Refused
	}
	in.update(func(now core.Now) {
		if answer == health.Error { // another follows
			in.adapters.doubt(doubted...)
		}
		in.canaryErr = cmp.Or(err, in.canaryErr)
		in.state.Answered(now, answer)
	})
}

// passesCanary judges a canary's result. A model that wants other prompts must not stay out for good. One whose proofs took such prompts has no such excuse.
func (in *instance) passesCanary(err error) bool {
	told, answered := errors.AsType[*chat.Error](err)
	return err == nil || answered && told.ClientFault() && !told.InDoubt() && !in.engine.TookChat()
}

// checkNewcomer is checkModel for an engine that takes no work yet. It also looks for signs that its address leads to others too.
func (in *instance) checkNewcomer(ctx context.Context) (base upstream.Model, adapters []string, err error) {
	in.engine.Survey(ctx)
	if base, adapters, err = in.checkModel(ctx); err == nil && !in.gate.TrustsProxy {
		err = in.engine.CheckUnproxied(ctx)
	}
	return base, adapters, err
}

// checkModel returns what the engine serves, if the site counts that model in the engine's pool, and
// those of the site's adapters that it has loaded.
func (in *instance) checkModel(ctx context.Context) (base upstream.Model, adapters []string, err error) {
	models, err := in.engine.Models(ctx)
	if err != nil {
		return base, nil, err
	}
	base, want := models[0], in.gate.Machine.Engines[in.index].Pool
	pool, listed := in.gate.Models.PoolOf(base.Name)
	switch {
	case !listed:
		return base, nil, fmt.Errorf("it serves %q, which the config does not list under models", base.Name)
	case in.gate.Machine.Engines[in.index].Prefills() && !in.engine.HandsOver():
		return base, nil, errors.New("the config gives it the role prefill, which only vLLM can have")
	case pool != want:
		return base, nil, fmt.Errorf("the config puts it in the %s pool, but it serves the %s model %q", want, pool, base.Name)
	}
	for _, model := range models {
		if model.Adapter && in.wantsAdapter(model.Name) {
			adapters = append(adapters, model.Name)
		}
	}
	slices.Sort(adapters)
	return base, adapters, nil
}
