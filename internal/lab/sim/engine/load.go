package engine

// Tier is an engine's connection to a cache of blocks outside its KV memory. The engine calls it in the middle of a
// change, so none of its methods may call the engine.
type Tier interface {
	// Load asks for the request's blocks between haveTokens and wantTokens. It returns false if the tier has none of them.
	// After true, the engine holds the request's KV memory until it is told Loaded, or until it calls Cancel.
	Load(atS float64, r *Request, haveTokens, wantTokens int) bool
	Cancel(atS float64, r *Request)
	// LoadsW is the power that the engine's loads draw now.
	LoadsW() float64
	// Write gives the tier the request's blocks up to toTokens. Those up to fromTokens were given to it before.
	Write(r *Request, fromTokens, toTokens int)
}

// Connect gives a new engine a tier, which keeps the blocks of its prefix cache outside KV memory too.
func (e *Engine) Connect(tier Tier) { e.tier = tier }

// loadStage is how far a waiting request has come with the tier. It holds KV memory at the last two stages.
type loadStage uint8

const (
	unasked loadStage = iota
	nothingToLoad
	loading
	loaded
)

// startLoads asks the tier about each waiting request that KV memory has room for, after all that wait before it.
// A load needs no step, so it can begin while earlier prompts are still being read.
func (e *Engine) startLoads() {
	if e.tier == nil || e.paused {
		return
	}
	truth := &e.config.Physics
	kvTokens, requests := e.kvAt(e.step()+1), e.running.length+e.prefilling.length
	for r := e.waiting.front; r != nil; r = r.next {
		if requests++; r.load >= loading {
			continue
		}
		if kvTokens += r.contextTokens(); kvTokens >= truth.KVTokens || requests > truth.MaxRunning {
			return
		}
		if r.load == unasked {
			e.askTier(r)
		}
	}
}

// askTier starts a load of whatever the tier can add to the request's blocks in KV memory.
func (e *Engine) askTier(r *Request) {
	r.load, r.foundTokens = nothingToLoad, e.cache.lookUp(r, r.contextTokens())
	wantTokens := len(r.wholeBlocks(r.contextTokens())) * r.BlockTokens
	if r.foundTokens == wantTokens || r.Received && r.Evictions == 0 || !e.tier.Load(e.nowS, r, r.foundTokens, wantTokens) {
		e.cache.release(r, 0)
		return
	}
	r.load = loading
	e.holdMemory(r.contextTokens())
	e.cache.shrinkTo(e.config.Physics.KVTokens - e.kvAt(e.step()))
}

// holdMemory takes KV memory that no step reads, or gives it back if tokens is negative.
func (e *Engine) holdMemory(tokens int) {
	e.kvOffset, e.heldTokens = e.kvOffset+tokens, e.heldTokens+tokens
}

// nextToStart is the first waiting request whose prompt can be read now, or nil. A request is passed by later ones while
// it loads. While it waits for KV memory, it is passed only by those that hold theirs already.
func (e *Engine) nextToStart(step int) *Request {
	truth, full := &e.config.Physics, false
	if e.running.length+e.prefilling.length >= truth.MaxRunning {
		return nil
	}
	for r := e.waiting.front; r != nil; r = r.next {
		switch {
		case r.load == loaded:
			return r
		case r.load == loading:
		case full || e.kvAt(step+1)+r.contextTokens() >= truth.KVTokens:
			if full = true; e.heldTokens == 0 {
				return nil
			}
		case r.load == nothingToLoad && !e.cache.holds(r, r.foundTokens): // its blocks were pushed out while it waited
			if e.askTier(r); r.load != loading {
				return r
			}
		default:
			return r
		}
	}
	return nil
}

// endLoad gives back the memory that a request held for its load, and cancels the load if it is still under way.
func (e *Engine) endLoad(r *Request) {
	if r.load == loading {
		e.tier.Cancel(e.nowS, r)
		e.drawForLoads()
	}
	if r.load >= loading {
		e.holdMemory(-r.contextTokens())
	}
	r.load = unasked
}

// Loaded ends a request's load, which has brought its blocks up to tokens. A load that failed brings none, and the engine then reads the prompt.
func (e *Engine) Loaded(nowS float64, r *Request, tokens int) {
	e.AdvanceTo(nowS)
	if r.engine != e || r.load != loading {
		return
	}
	r.load = loaded
	if tokens <= r.foundTokens {
		e.endLoad(r)
		e.cache.release(r, 0)
		r.load = nothingToLoad
	} else if e.cache.store(r, tokens); r.Evictions == 0 {
		r.LoadedTokens = min(tokens, r.contextTokens()-1) - r.foundTokens
	}
	e.replan()
}

// LoadsChanged tells the engine that its tier's LoadsW has changed.
func (e *Engine) LoadsChanged(nowS float64) {
	e.AdvanceTo(nowS)
	e.drawForLoads()
}

func (e *Engine) drawForLoads() {
	e.loadW = e.tier.LoadsW()
	e.draw(e.nowS, e.ownW)
}

// writeToTier passes on the blocks that a request has computed.
func (e *Engine) writeToTier(r *Request, tokens int) {
	if e.tier != nil && r.BlockTokens > 0 && tokens >= r.BlockTokens {
		e.tier.Write(r, r.writtenTokens, tokens)
		r.writtenTokens = max(r.writtenTokens, tokens)
	}
}
