package virtual

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

const (
	// commitS is the time from an operator's call until a quorum has it on disk.
	commitS    = 0.01
	callRetryS = 0.1
)

// operator sends the scenario's commands, one at a time, and watches status.
type operator struct {
	queue    []record.Call
	commands int
	// last is the latest command on each feed, and under no name on the site.
	last    map[string]record.Call
	offerKW float64
	// triedAtS is when the first call in the queue was first tried.
	triedAtS float64
}

func (w *world) startOperator() {
	w.operator.last = map[string]record.Call{}
	w.every(0.04, record.StatusPeriodS, w.readStatus)
}

// origin is the true time at the start of a drill.
var origin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// wallTime is the median of the controllers' wall clocks.
func (w *world) wallTime() time.Time {
	var skewsS []float64
	for _, member := range w.control.members {
		skewsS = append(skewsS, member.skewS)
	}
	slices.Sort(skewsS)
	return origin.Add(seconds(w.nowS + skewsS[(len(skewsS)-1)/2]))
}

func (w *world) siteTime() time.Time {
	return w.control.clock.Now(seconds(w.nowS), w.wallTime(), seconds(2*leaseS))
}

func (w *world) followClockStep() {
	w.control.clock.FollowStep(seconds(w.nowS), w.wallTime(), &w.control.log)
}

// serving is the leader, if it plans and has a quorum.
func (w *world) serving() *controller {
	if leader := w.control.leader; leader != nil && leader.account != nil && w.hasQuorum(leader) {
		return leader
	}
	return nil
}

// commit records an entry, and sends the plan that follows from it.
func (w *world) commit(entry command.Entry) error {
	c := &w.control
	entry.At, entry.Started = w.siteTime(), c.leader.account.Started
	entry.Baseline.PowerKW = c.leader.account.PowerKW
	_, err := c.log.Apply(entry)
	c.leader.agenda = c.log.Agenda()
	w.replan(c.leader)
	return err
}

func (w *world) curtail(c *scenario.Command, feed string) {
	o := &w.operator
	o.commands++
	call := record.Call{Op: record.Curtail, CommandID: fmt.Sprint("drill-", o.commands), LimitKW: c.LimitKW, ForS: c.ForS, Feed: feed}
	var err error
	if call.CutKW, err = c.AskedKW(o.offerKW); err != nil {
		w.err = fmt.Errorf("at %.1f s, %w", w.nowS, err)
		return
	}
	if c.StartInS > 0 {
		call.StartS = w.nowS + c.StartInS
	}
	if c.DueInS > 0 {
		call.DueS = w.nowS + c.StartInS + c.DueInS
	}
	if !call.Follows(o.last[feed], w.nowS) {
		call.Replaces = o.last[feed].CommandID
	}
	o.last[feed] = call
	w.enqueue(call)
}

func (w *world) release(feed string) {
	if id := w.operator.last[feed].CommandID; id != "" {
		w.enqueue(record.Call{Op: record.Release, CommandID: id})
	}
}

func (w *world) enqueue(call record.Call) {
	w.operator.queue = append(w.operator.queue, call)
	if len(w.operator.queue) == 1 {
		w.callNext()
	}
}

func (w *world) callNext() {
	w.operator.triedAtS = w.nowS
	w.call()
}

// call tries the first call in the queue until it is acknowledged, and then the next.
func (w *world) call() {
	call := w.operator.queue[0]
	call.SentS = w.nowS
	waitS := commitS
	var early *command.Baseline
	leader := w.serving()
	switch {
	case leader == nil:
	case w.successor(leader) != nil:
		waitS += slowWriteS + tickS
	case w.diskWaitS(leader) > 0: // it fixes the baseline before it writes
		waitS += w.diskWaitS(leader)
		early = new(w.baseline(leader, requestOf(call)))
	}
	w.after(waitS, func() {
		if call.Replaces != "" && !w.control.log.Replaceable(call.Replaces, w.siteTime()) {
			call.Replaces = ""
		}
		call.Code, call.DoneS = w.serve(call, early), w.nowS
		w.sink.Call(call)
		if !call.Acknowledged() {
			w.after(callRetryS, w.call)
			return
		}
		w.operator.queue = w.operator.queue[1:]
		if len(w.operator.queue) > 0 {
			w.callNext()
		}
	})
}

func requestOf(call record.Call) *command.Request {
	request := &command.Request{ID: call.CommandID, Feed: call.Feed, Replaces: call.Replaces, ForS: call.ForS, CutKW: &call.CutKW}
	if call.LimitKW > 0 {
		request.CutKW, request.LimitKW = nil, &call.LimitKW
	}
	if call.StartS > 0 {
		request.StartAt = origin.Add(seconds(call.StartS))
	}
	return request
}

func (w *world) triedAt() time.Time { return w.siteTime().Add(-seconds(w.nowS - w.operator.triedAtS)) }

func (w *world) baseline(leader *controller, request *command.Request) command.Baseline {
	now := w.siteTime()
	return leader.loop.Baseline(w.nowS-now.Sub(command.Entry{Submit: request, TriedAt: w.triedAt()}.AskedAt(now)).Seconds(), plan.DefaultBaselineS)
}

func (w *world) serve(call record.Call, early *command.Baseline) int {
	leader := w.serving()
	if leader == nil {
		return http.StatusServiceUnavailable
	}
	entry, code := command.Entry{Release: &call.CommandID}, http.StatusOK
	if call.Op == record.Curtail {
		request := requestOf(call)
		entry, code = command.Entry{Submit: request, ClockScale: 1, Vetted: true, TriedAt: w.triedAt()}, http.StatusCreated
		entry.Baseline = *cmp.Or(early, new(w.baseline(leader, request)))
	}
	if err := w.commit(entry); err != nil {
		w.err = fmt.Errorf("%s %s at %.1f s: %w", call.Op, call.CommandID, w.nowS, err)
		return http.StatusConflict
	}
	return code
}

func (w *world) readStatus() {
	var leader string
	from := w.serving()
	standsIn := func(m *controller) bool { return m.running() && m.account != nil && m.account.Leaderless }
	if from != nil {
		leader = from.name
	} else if at := slices.IndexFunc(w.control.members, standsIn); at >= 0 {
		from = w.control.members[at]
	}
	if from == nil || w.nowS > w.run.DurationS && w.member == nil { // a fleet's backlog may still use its leases
		return
	}
	s := from.account
	w.operator.offerKW = s.AvailableKW
	w.sink.Status(record.Status{
		AtS: w.nowS, Leader: leader, State: string(s.State), CommandID: s.CommandID, Reason: s.Reason,
		PowerKW: s.PowerKW, BaselineKW: s.BaselineKW, TargetKW: s.TargetKW, DeliveredKW: s.DeliveredKW,
		DeliverableKW: s.DeliverableKW, ShortfallKW: s.ShortfallKW, AvailableKW: s.AvailableKW,
		CommitmentKW: s.CommitmentKW, ReadinessKW: s.ReadinessKW, Limits: recordedLimits(s.InForce), Ramp: recordedRamp(s.Ramp),
		Meter: string(s.Meter), UncertaintyKW: s.UncertaintyKW, Warnings: s.PowerWarnings, Peers: recordedPeers(s.Peers),
	})
}
