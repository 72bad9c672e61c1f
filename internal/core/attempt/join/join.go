// Package join asks a gate of the router's own site for the rest of a run that another stream started.
// It decides how long to wait for that gate, and what its silence means. What the run's fate means is for others to say.
package join

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// maxRedials connections in a row that break at once show that the gate cannot be reached, as when a proxy is in front of it.
const maxRedials = 3

// Ask describes one try to join the request's Source.
type Ask struct {
	job.JoinTerms
	// Reconnects says that the request was reading the run until its stream broke.
	Reconnects bool
	// OnlyRun says that no other run could finish the answer, and that this one may outlive its link.
	OnlyRun bool
	// Guess says that the gate may well not have the run, so that it is worth only the shortest wait.
	Guess bool
}

// Next is what follows a gate's silence.
type Next uint8

// What follows.
const (
	// Redial is for a connection that broke at once. A new one shows whether the gate has failed.
	Redial Next = iota
	// AskLater is for a gate that must be waited for. A silent one may only be paused.
	AskLater
	// HandBack is for a client that should reach the gate through another router, before the gate stops the run.
	HandBack
	// Unreached is for a gate that the request does without. Its run may still be alive: a firewall or a proxy can refuse
	// one router while the gate serves the others.
	Unreached
)

// Dialer is a request's wait for one run's gate.
type Dialer struct {
	job *job.Job
	// askedS is when the gate was first asked, before any redials.
	askedS  float64
	redials int
}

// New returns a request's Dialer.
func New(j *job.Job) Dialer { return Dialer{job: j} }

// Attach sets the awaited action.
func (d *Dialer) Attach(ask Ask) {
	j := d.job
	if d.redials == 0 {
		d.askedS = j.NowS
	}
	j.Awaited = &action.Attach{Gate: j.Source.Gate, Wait: d.wait(&ask), Attach: wire.Attach{
		Run: j.Source.Run, Key: j.Key, Digest: j.Digest,
		Yields: ask.Yields, GraceS: ask.GraceS, Reader: ask.Reader, Again: ask.Reconnects && ask.Reader != 0,
	}}
	j.Opened(action.CloseAttach)
}

// wait is as long as any stream waits for its gate: until the link would be given up.
func (d *Dialer) wait(ask *Ask) reach.Wait {
	j, gates, gate := d.job, d.job.Site.Reach, d.job.Source.Gate
	if ask.Guess {
		return reach.Wait{MostS: gates.PatienceS(gate, 0)}
	}
	waitS := reach.SilenceS - max(j.NowS-d.askedS, gates.DownS(gate))
	switch leftS := fleet.RecoveryGapS - j.WaitedS - (j.NowS - j.ProgressS); {
	case !j.Keyed(): // the run ended with its link, and the reply only shows whose fault that was
		waitS = 0
	case leftS > 0: // most of the recovery gap is kept for running again, and more if the context is long
		readS := j.Class.FirstTokenS(j.PromptTokens+j.Progress.Tokens) - j.Class.FirstS
		waitS = min(waitS, (leftS-readS)/2)
	}
	wait := reach.Wait{MostS: gates.PatienceS(gate, waitS)}
	if j.ClientRetries && ask.OnlyRun && j.Site.Vouched(gate) { // another router must reach the run before its gate stops it
		wait.MostS = min(wait.MostS, gates.PatienceS(gate, 0))
	} else if j.Progress.CannotContinue {
		wait.LeastS = job.OnlyRunWaitS
	}
	return wait
}

// Answered says that the gate has replied.
func (d *Dialer) Answered() { d.redials = 0 }

// Unanswered says that it has not. onlyRun is as in Ask.
func (d *Dialer) Unanswered(found reach.Symptom, onlyRun bool) Next {
	j := d.job
	if found == reach.LinkBroken && d.redials < maxRedials {
		d.redials++
		return Redial
	}
	d.redials = 0
	j.Site.Avoid(j.NowS, j.Source.Gate, found)
	switch atWork := j.Site.Vouched(j.Source.Gate); {
	case !onlyRun:
	case atWork && j.ClientRetries && j.NowS > j.ProgressS+job.HandBackS:
		return HandBack
	case (atWork || found == reach.NoReply) && j.NowS < j.ProgressS+job.RefusedS:
		return AskLater
	}
	return Unreached
}
