// Package health judges an engine, and only on evidence about the engine: its
// health endpoint, its counters, the tokens on any of its streams, and a canary,
// which is a request of the gate's own for a token or two. A client's request that gives nothing only asks for a canary.
// It has no clock and does no I/O: Tick says which checks to start, and the caller brings back their results.
// Times are on the gate's awake clock.
package health

import "math"

// State is what is known of an engine. Only one that is Up takes work.
type State uint8

// The states.
const (
	Unknown State = iota // not probed yet
	Up
	Down   // its last probe failed
	Hung   // it owes tokens and shows no sign of work, until it shows one
	Broken // it passes its probe and fails canaries, until it answers one
)

func (s State) String() string { return [...]string{"unknown", "up", "down", "hung", "broken"}[s] }

const (
	// CheckTimeoutS ends a check. A busy engine may be slow to answer one, and a hang is found sooner by its silence.
	CheckTimeoutS = 5.0
	// periodS spaces routine checks. One probe in identifyEvery also asks for the engine's model.
	periodS       = 5.0
	identifyEvery = 5
	// As the silence that an engine is allowed runs out, its counters are read each quickScrapeS, and then a
	// canary is sent. These are the shares of it that are left at each step, and that the canary must have had.
	quickScrapeS                          = 0.15
	scrapeShare, canaryShare, answerShare = 0.8, 0.5, 0.4
	// canariesToBreak is more than one, since any request can meet a closing connection.
	canariesToBreak = 2
	// refusalsToBreak are canaries, a period apart, that an engine has refused with nothing to do. One that is only full has work.
	refusalsToBreak = 5
	// lateTokenS is the longest that a token from before an engine's death may take to be read.
	lateTokenS = 0.3
	// An engine's server that takes over promptScrapeS for a scrape is taken to be short of CPU for hardPressedS.
	promptScrapeS, hardPressedS = 0.25, 10.0
	// A lull is quietS with no sign of work, and then a canary that is answered in quickCanaryS. The counters must be seen to stand
	// still for as long as that canary takes, since a step takes no longer, and for at least stillS.
	quietS, quickCanaryS, stillS = 0.5, 0.25, 0.1
)

// Checks are those that the caller must start now. Each ends in one call of Probed, Scraped or Answered.
type Checks struct {
	// Probe asks for the engine's health, and with Identify for its model too.
	Probe, Identify bool
	Scrape          bool
	// A Canary that is Strict passes only with output.
	Canary, Strict bool
}

// Need is what an engine's runs are waiting to know.
type Need struct {
	// DueS is when the engine's silence, which will have lasted SilenceS by then, can no longer be explained. It is +Inf if it owes nothing.
	DueS, SilenceS float64
	// ProbeS and WorkS are the latest moments after which a run needs a probe, and a sign of work. They are -Inf if none does.
	ProbeS, WorkS float64
	// CanaryS is the same for a strict canary. Tokens of older answers do not show that an engine still takes new ones.
	CanaryS float64
	// Gauges is set while a run lags, and only fresh gauges can show whether unforeseen work is why.
	Gauges bool
}

// NoNeed is the Need of an engine without runs.
func NoNeed() Need {
	return Need{DueS: math.Inf(1), ProbeS: math.Inf(-1), WorkS: math.Inf(-1), CanaryS: math.Inf(-1)}
}

// check is one kind of check, of which one is under way at a time.
type check struct {
	open bool
	// begunS is when the latest began, and answeredS when the latest that has ended began.
	begunS, answeredS float64
}

func (c *check) begin(nowS float64, wanted bool) bool {
	if c.open || !wanted {
		return false
	}
	c.open, c.begunS = true, nowS
	return true
}

func (c *check) end() { c.open, c.answeredS = false, c.begunS }

// Engine is one engine's health.
type Engine struct {
	counters
	state State
	// workedS is the last time at which the engine is known to have worked.
	workedS float64
	// askedS is when the first canary since then was sent, or +Inf.
	askedS float64
	silent bool

	probe, scrape, canary check
	probeWanted           bool
	probes                int
	// failures counts the canaries in a row that met an error. The next is not sent before canaryS.
	failures int
	canaryS  float64
	// refusals counts those in a row that it refused while idle. clearedS is when the latest that met no error began.
	refusals int
	clearedS float64
	// doubtedS is the time of the last Doubt.
	doubtedS float64
	// Until pressedUntilS its server has lately been slow to give its gauges.
	pressedUntilS float64
	// countedS is when the first scrape that gave the present counters ended.
	countedS float64
	lulls    int
}

// New returns an engine that is Unknown.
func New() Engine {
	never := check{begunS: math.Inf(-1), answeredS: math.Inf(-1)}
	return Engine{askedS: math.Inf(1), clearedS: math.Inf(-1), doubtedS: math.Inf(-1), probe: never, scrape: never, canary: never}
}

// State returns what is known of the engine.
func (e *Engine) State() State { return e.state }

// WorkedS is the last time at which the engine is known to have worked.
func (e *Engine) WorkedS() float64 { return e.workedS }

// Silent reports whether the last Tick found that the engine has stopped working.
func (e *Engine) Silent() bool { return e.silent }

// Pressed reports whether the engine's server has lately been slow to answer a scrape, be it only to say that it has no metrics.
func (e *Engine) Pressed(nowS float64) bool { return nowS < e.pressedUntilS }

// Lulls counts the canaries that have found the engine able to work, while its counters showed none.
func (e *Engine) Lulls() int { return e.lulls }

// CanarySentS is when the latest canary was sent.
func (e *Engine) CanarySentS() float64 { return e.canary.begunS }

// CanariesOpen counts the canaries that the engine has, which is at most one.
func (e *Engine) CanariesOpen() int {
	if e.canary.open {
		return 1
	}
	return 0
}

// ProbeSentS is when the latest probe was sent.
func (e *Engine) ProbeSentS() float64 { return e.probe.begunS }

// ProbedSince reports whether a probe that began at atS or later has ended.
func (e *Engine) ProbedSince(atS float64) bool { return e.probe.answeredS >= atS }

// ClearedSince reports whether a canary that began at atS or later has found no fault.
func (e *Engine) ClearedSince(atS float64) bool { return e.clearedS >= atS }

// Survived reports whether the engine has shown that it still worked after atS.
func (e *Engine) Survived(atS float64) bool {
	return e.workedS > atS+lateTokenS || e.workedS > atS && e.ProbedSince(atS) && e.state == Up
}

// Worked records a sign of work.
func (e *Engine) Worked(atS float64) {
	e.workedS = max(e.workedS, atS)
	if atS < e.askedS {
		return
	}
	e.askedS = math.Inf(1)
	if e.state == Hung {
		e.state = Up
	}
}

// Tick judges the engine's silence, and returns the checks that are due.
func (e *Engine) Tick(nowS float64, need Need) (due Checks) {
	within := func(share float64) bool { return nowS > need.DueS-share*need.SilenceS }
	if !within(canaryShare) && e.state != Hung {
		e.askedS = math.Inf(1) // a canary that nobody waits for any more is no evidence against the next run
	}
	e.silent = within(0) && nowS-e.askedS > answerShare*need.SilenceS
	if e.silent && e.state == Up {
		e.state = Hung
	}
	requested := e.probeWanted || need.ProbeS > e.probe.answeredS
	due.Probe = e.probe.begin(nowS, requested || nowS >= e.probe.begunS+periodS)
	if due.Probe {
		e.probes, e.probeWanted = e.probes+1, false
		due.Identify = requested || e.state != Up || e.probes%identifyEvery == 0
	}
	sinceScrapeS := nowS - e.scrape.begunS
	if e.scrape.open && sinceScrapeS > promptScrapeS {
		e.pressedUntilS = nowS + hardPressedS
	}
	due.Scrape = e.scrape.begin(nowS, sinceScrapeS >= periodS || sinceScrapeS >= quickScrapeS && (need.Gauges || within(scrapeShare)))
	if within(canaryShare) {
		e.askedS = min(e.askedS, nowS)
	}
	doubted := need.CanaryS > e.clearedS || e.doubtedS > e.clearedS && e.state == Up || e.refusals > 0 || e.state == Broken
	wanted := doubted || within(canaryShare) || need.WorkS >= e.workedS || e.state == Hung
	due.Canary = e.canary.begin(nowS, wanted && nowS >= e.canaryS)
	if due.Canary {
		due.Strict = doubted
		e.AddOwn(1)
	}
	return due
}

// ProbeSoon has the next Tick that can start a probe do so.
func (e *Engine) ProbeSoon() { e.probeWanted = true }

// Doubt asks for a strict canary for which no run waits.
func (e *Engine) Doubt(nowS float64) { e.doubtedS = nowS }

// Probed ends a probe.
func (e *Engine) Probed(healthy bool) {
	e.probe.end()
	switch {
	case !healthy:
		e.state, e.failures, e.refusals = Down, 0, 0
	case e.state == Unknown || e.state == Down:
		e.state = Up
	}
}

// Scraped ends a scrape, and returns when it began. The zero Gauges stand for a failed one, or for an engine that has none.
func (e *Engine) Scraped(nowS float64, gauges Gauges) (begunS float64) {
	counts := e.Counts()
	// Counters that have moved did so at some time since the scrape before, and perhaps no later.
	worked := e.read(gauges)
	if worked {
		e.Worked(e.scrape.answeredS)
	}
	if worked || !counts {
		e.countedS = nowS
	}
	e.scrape.end()
	return e.scrape.answeredS
}

// Answer is how an engine met a canary.
type Answer uint8

// The answers.
const (
	Token    Answer = iota
	NoAnswer        // it timed out
	Error
	Refused // the engine said that it was full
)

// inLull takes the time in which a canary has been answered.
func (e *Engine) inLull(tookS float64) bool {
	// Where tokens are counted there may be several ranks, and metrics that show no request may be another's.
	watched := e.Counts() && (!e.last.Counted || e.last.Running > 0)
	return watched && tookS <= quickCanaryS && e.canary.begunS-e.workedS >= quietS && e.scrape.answeredS-e.countedS >= max(tookS, stillS)
}

// Answered ends a canary.
func (e *Engine) Answered(nowS float64, answer Answer) {
	e.canary.end()
	e.AddOwn(-1)
	if answer != Error {
		e.clearedS = e.canary.begunS
	}
	if e.refusals++; answer != Refused || e.own > 0 || e.last.Running+e.last.Waiting > 0 {
		e.refusals = 0
	}
	switch answer {
	case Token:
		if e.inLull(nowS - e.canary.begunS) {
			e.lulls++
		}
		e.Streamed(1)
		e.Worked(nowS)
		e.failures = 0
		if e.state == Broken {
			e.state = Up
		}
		return
	case Error:
		e.failures++
		if e.failures < canariesToBreak {
			return
		}
		if e.state == Up {
			e.state = Broken
		}
	case Refused:
		if e.refusals >= refusalsToBreak && e.state == Up {
			e.state = Broken
		}
	case NoAnswer:
	}
	e.canaryS = nowS + periodS
}
