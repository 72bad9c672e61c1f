package health

// Gauges is an engine's own count of its work, whoever sent it.
type Gauges struct {
	Running, Waiting int
	// KVShare is the share of KV memory in use, from 0 to 1, if HasKV is set. llama.cpp has no such gauge.
	KVShare float64
	HasKV   bool
	// Ranks counts a group's data-parallel ranks, and is 0 for an engine that shows only one. FirstRank is the lowest of their numbers.
	Ranks, FirstRank int
	// A group's KVShare is that of its fullest rank, and MeanKVShare that of all together. It is 0 for any other engine.
	MeanKVShare float64
	// Progress is some figure that changes only when the engine works, or 0.
	Progress float64
	// Generated counts tokens as they are made, sent or not, if Counted is set.
	Generated int
	Counted   bool
	// Decoded is SGLang's running count of the tokens after each answer's first, or 0. It shows speed, but is too inexact to show hidden tokens.
	Decoded int
	// Advance is how many tokens each of llama.cpp's answers has gained since the scrape before, or 0 if that is unknown. It shows speed too.
	Advance int
	// Lagging gauges may keep their last values for long after the work has ended.
	Lagging bool
	// MemoryShare is the share of each accelerator's memory that the engine has taken, or 0 if it does not say.
	MemoryShare float64
}

// counters compares an engine's gauges with each other, and with what the gate has sent and read.
type counters struct {
	// streamed counts the tokens read since the last scrape. unseen sums what the engine made beyond those.
	streamed, unseen int
	last             Gauges
	// foreign counts the requests in last that the gate did not send.
	foreign int
	// own counts the gate's sequences on the engine. Gauges trail it, so they are compared with its peak over two scrapes.
	own, peak, earlierPeak int
}

// Streamed records tokens that were read as the engine made them.
func (c *counters) Streamed(tokens int) { c.streamed += tokens }

// AddOwn records sequences that the gate has started on the engine, or with a minus sign, that have left it.
func (c *counters) AddOwn(sequences int) {
	c.own += sequences
	c.peak = max(c.peak, c.own)
}

// Unseen is a running total of the tokens that the engine made and no stream showed.
// Unless the engine counts them, it grows only while every stream is silent, and by too little.
func (c *counters) Unseen() (tokens int, counted bool) { return c.unseen, c.last.Counted }

// ShowsPrompts reports whether the engine's gauges move while it reads a prompt.
func (c *counters) ShowsPrompts() bool { return c.last.HasKV && !c.last.Lagging }

// Gauged reports whether the engine gave any gauges when it was last asked.
func (c *counters) Gauged() bool { return c.last != Gauges{} }

// Counts reports whether the engine has a counter that moves with each step.
func (c *counters) Counts() bool {
	return (c.last.Counted || c.last.Progress != 0) && !c.last.Lagging
}

// HoldsUnder reports whether the engine's gauges show less than a share of its KV memory in use.
func (c *counters) HoldsUnder(kvShare float64) bool {
	return c.ShowsPrompts() && c.last.KVShare < kvShare
}

// Holds reports whether the engine's gauges, current or not, show at least a share of its KV memory in use.
func (c *counters) Holds(kvShare float64) bool { return c.last.HasKV && c.last.KVShare >= kvShare }

// Queues reports whether requests are waiting inside the engine, as evicted ones do.
func (c *counters) Queues() bool { return c.last.Waiting > 0 }

// OwnWaiting counts the gate's sequences among those.
func (c *counters) OwnWaiting() int { return max(c.last.Waiting-c.foreign, 0) }

// Foreign is the work that the gate did not send: another balancer's, or what a previous gate left behind.
func (c *counters) Foreign() (running, waiting int, kvShare float64) {
	waiting = min(c.foreign, c.last.Waiting)
	return c.foreign - waiting, waiting, c.last.KVShare * float64(c.foreign) / float64(max(c.last.Running+c.last.Waiting, 1))
}

// read takes new gauges, and reports whether the engine has worked since the last.
func (c *counters) read(now Gauges) (worked bool) {
	last := c.last
	// A long prompt moves no counter until its end, but takes memory as it goes.
	worked = last != Gauges{} && now != Gauges{} &&
		(now.Generated != last.Generated || now.Progress != last.Progress || now.KVShare > last.KVShare)
	switch {
	case last.Counted && now.Counted && now.Generated >= last.Generated: // a restart resets it
		c.unseen += now.Generated - last.Generated - c.streamed
	case worked && c.streamed == 0:
		c.unseen++
	}
	foreign := max(now.Running+now.Waiting-max(c.peak, c.earlierPeak), 0)
	if now.Lagging && now == last {
		foreign = min(foreign, c.foreign)
	}
	c.last, c.foreign, c.streamed, c.earlierPeak, c.peak = now, foreign, 0, c.peak, c.own
	return worked
}
