package gate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// adapters is what an instance knows of its engine's LoRA adapters. Each is judged alone, as the engine is:
// a request that gives nothing puts it in doubt, and a canary with that adapter decides. The instance's mutex guards it.
type adapters struct {
	// listed are those of the site's that the engine listed at the last probe, in order.
	listed []string
	// paths are where the engine loaded the versions that are on offer.
	paths map[string]string
	// doubted are for the next canary to try. failing have failed it, for these reasons, and have not passed one since.
	doubted []string
	failing map[string]error
	// rechecking is set while the failing ones are being tried again.
	rechecking bool
}

func (a *adapters) doubt(names ...string) {
	for _, name := range names {
		if name != "" && !slices.Contains(a.doubted, name) {
			a.doubted = append(a.doubted, name)
		}
	}
}

// offerAdapters brings the declaration up to date, and reports whether it has changed. The caller holds mu.
func (in *instance) offerAdapters() (changed bool) {
	a := &in.adapters
	maps.DeleteFunc(a.failing, func(name string, _ error) bool { return !slices.Contains(a.listed, name) })
	a.paths = in.engine.AdapterPaths()
	var offered []string
	var versions map[string]string
	for _, name := range a.listed {
		if a.failing[name] != nil || !in.proved.Load().adaptersKnown && in.gate.Observed == nil {
			continue
		}
		if offered = append(offered, name); a.paths[name] != "" {
			if versions == nil {
				versions = map[string]string{}
			}
			versions[name] = in.adapterVersion(a.paths[name])
		}
	}
	changed = !slices.Equal(offered, in.spec.Adapters) || !maps.Equal(versions, in.spec.AdapterVersions)
	in.spec.Adapters, in.spec.AdapterVersions = offered, versions
	return changed
}

// adapterVersion is a short digest of an adapter's path. A gate is given a revision where directories differ between hosts,
// so only the last name counts there.
func (in *instance) adapterVersion(loadedFrom string) string {
	if in.gate.Revision != "" {
		loadedFrom = path.Base(loadedFrom)
	}
	return fmt.Sprintf("%.4x", sha256.Sum256([]byte(path.Clean(loadedFrom))))
}

// lacksPlaceFor reports whether a request for an adapter, or for none, would wait in the engine until another adapter's requests had all ended.
// The caller holds mu.
func (in *instance) lacksPlaceFor(adapter string) bool {
	places := in.engine.AdapterPlaces()
	needsPlace := func(name string) bool { return name != "" || places.BaseTakesOne && len(in.adapters.listed) > 0 }
	if places.Count == 0 || !needsPlace(adapter) {
		return false
	}
	taken, unnamed := map[string]bool{}, 0
	for _, state := range in.state.Runs() {
		if name := state.Owner.(*run).adapter; needsPlace(name) && state.State() != core.Holding {
			taken[name] = true
		}
	}
	if in.state.HasForeignWork() { // or else the engine's word is of the gate's own runs, and may be old
		for _, name := range places.Wanted {
			taken[name] = true
		}
		unnamed = places.Used
	}
	return !taken[adapter] && max(len(taken), unnamed) >= places.Count
}

// wantsAdapter is also true of one that an edit has taken out of its class, since its answers may still have to move.
func (in *instance) wantsAdapter(name string) bool {
	lists := func(class fleet.Class) bool { return slices.Contains(class.Adapters, name) }
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Contains(in.adapters.listed, name) || slices.ContainsFunc(*in.gate.classes.Load(), lists)
}

// tryAdapters sends a canary with each adapter, to an engine whose base model serves. A timeout or a refusal decides nothing.
func (in *instance) tryAdapters(ctx context.Context, model string, names []string) {
	for _, name := range names {
		canary := upstream.Canary{Model: model, Adapter: name, Naming: in.proved.Load().adapters, Strict: true}
		err := in.engine.Canary(ctx, canary)
		if err != nil { // any request can meet a closing connection
			err = in.engine.Canary(ctx, canary)
		}
		if told, answered := errors.AsType[*chat.Error](err); ctx.Err() != nil || answered && told.Refusal() {
			continue
		}
		var changed bool
		in.update(func(core.Now) {
			if delete(in.adapters.failing, name); err != nil {
				in.adapters.failing[name] = err
			}
			changed = in.offerAdapters()
		})
		if changed && err != nil {
			in.gate.Log.Warn("an adapter fails, so its requests go to other engines", "engine", in.name(), "adapter", name, "reason", err)
		}
		if changed {
			in.gate.declare()
		}
	}
}

// recheckAdapters starts to try the failing adapters again, unless that is under way. The caller holds mu.
func (in *instance) recheckAdapters() {
	if len(in.adapters.failing) == 0 || in.adapters.rechecking {
		return
	}
	in.adapters.rechecking = true
	model, names := in.spec.Model, slices.Collect(maps.Keys(in.adapters.failing))
	go func() {
		ctx, cancel := in.checkContext(in.gate.life)
		defer cancel()
		in.tryAdapters(ctx, model, names)
		in.update(func(core.Now) { in.adapters.rechecking = false })
	}()
}

// proveAdapters finds how the engine wants its adapters named. Any one that works will show it, and one that does not shows nothing,
// so a failure is never final. Each costs the engine some work, so they are tried less and less often.
func (in *instance) proveAdapters(ctx context.Context, known *proofs, listed []string) {
	const mostAtATry, firstWaitS, longestWaitS = 4, 2.0, 300.0
	for _, at := range rand.Perm(len(listed))[:min(len(listed), mostAtATry)] {
		if naming, _ := in.engine.AdapterNaming(ctx, known.model, listed[at]); naming != chat.AdapterUnproved {
			known.adapters, known.adaptersKnown = naming, true
			return
		}
	}
	known.adaptersWaitS = min(max(2*known.adaptersWaitS, firstWaitS), longestWaitS)
	known.adaptersTriedS, known.adaptersTried = in.gate.Strain.AwakeS(), listed
}

// adaptersDue reports whether proveAdapters should run now.
func (p *proofs) adaptersDue(nowS float64, listed []string) bool {
	return len(listed) > 0 && !p.adaptersKnown && (nowS >= p.adaptersTriedS+p.adaptersWaitS || !slices.Equal(listed, p.adaptersTried))
}
