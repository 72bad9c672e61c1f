package virtual

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// areaOperator sends one area's commands to one of its sites, one at a time. That site divides each, and delivers the parts.
type areaOperator struct {
	site *member
	// members are the area's, and known is what the site has heard from each.
	members []*member
	known   []area.Site
	queue   []*areaCall
	last    *areaCall
	calls   map[string]*areaCall
	watch   area.Watch
	cover   area.Cover
	// reviewedS is when the site last began a review.
	reviewedS float64
}

// areaCall is a command, or the release of one if command is nil. Its fields never change, so other sites may read them.
type areaCall struct {
	id, replaces string
	command      *scenario.Command
	atS          float64
}

// startAreaOperator starts this site's, if its area is ever called. Only one site's takes the calls.
func (m *member) startAreaOperator() {
	name := m.plan.Sites[m.index].Area
	o := &areaOperator{site: m, calls: map[string]*areaCall{}}
	for at, site := range m.plan.Sites {
		if site.Area == name {
			o.members, o.known = append(o.members, m.members[at]), append(o.known, area.Site{Name: site.Name})
		}
	}
	events, taker := m.plan.AreaEvents(name)
	if events == nil {
		return
	}
	m.calledBy = o
	m.every(0.17, area.UrgentWatchS, o.review)
	if taker != m.index {
		return
	}
	for _, event := range events {
		m.at(event.AtS, func() { o.enqueue(event.Curtail) })
	}
	m.every(0.07, area.RetryS, o.deliver)
}

func (o *areaOperator) enqueue(c *scenario.Command) {
	call := &areaCall{command: c, atS: o.site.nowS}
	switch {
	case c != nil:
		call.id = fmt.Sprint("drill-", len(o.calls)+1)
		if o.last != nil && !call.recorded().Follows(o.last.recorded(), call.atS) {
			call.replaces = o.last.id
		}
		o.last, o.calls[call.id] = call, call
	case o.last != nil:
		call.id = o.last.id
	default:
		return
	}
	if o.queue = append(o.queue, call); len(o.queue) == 1 {
		o.try()
	}
}

func (c *areaCall) recorded() record.Call { return record.PlannedCall(c.command, c.atS) }

// try repeats the first call in the queue until it is recorded, and then goes on to the next.
func (o *areaOperator) try() {
	m, call := o.site, o.queue[0]
	recordCall := func(sites []area.Site) {
		m.after(commitS, func() {
			if m.serving() == nil {
				m.after(callRetryS, o.try)
				return
			}
			if err := o.commit(call, sites); err != nil {
				m.err = fmt.Errorf("the area's %s at %.1f s: %w", call.id, m.nowS, err)
			}
			o.deliver()
			if o.queue = o.queue[1:]; len(o.queue) > 0 {
				o.try()
			}
		})
	}
	if call.command == nil || m.serving() == nil {
		recordCall(o.known)
	} else {
		o.ask(recordCall)
	}
}

func (o *areaOperator) commit(call *areaCall, sites []area.Site) error {
	if call.command == nil {
		return o.site.commit(command.Entry{By: "operator", Release: &call.id})
	}
	m, whole, offerKW := o.site, *call.command, 0.0
	for _, site := range sites {
		if site.Summary != nil && site.Trouble == "" {
			offerKW += site.Summary.AvailableKW
		}
	}
	cutKW, err := whole.AskedKW(offerKW)
	if err != nil {
		return err
	}
	sent := call.recorded()
	sent.CommandID, sent.CutKW, sent.LimitKW = call.id, cutKW, whole.LimitKW
	if m.control.log.Replaceable(call.replaces, m.siteTime()) {
		sent.Replaces = call.replaces
	}
	request := requestOf(sent)
	request.Area = m.plan.Sites[m.index].Area
	earlier, _ := m.control.log.Superseded(*request, m.siteTime())
	triedAt := m.siteTime().Add(-min(seconds(m.nowS-call.atS), time.Minute)) // the API counts no more than that
	return m.commit(command.Entry{By: "operator", Submit: request, Parts: area.Divide(*request, sites, earlier.Parts), ClockScale: 1, TriedAt: triedAt})
}

// send has arrive called at a site, which may be the sender's own.
func (m *member) send(to *member, arrive func()) {
	if to == m {
		arrive()
	} else {
		m.port.Send(m.nowS, to.index, arrive)
	}
}

// ask calls done once every site of the area has given its figures, or the time for that is up.
func (o *areaOperator) ask(done func([]area.Site)) {
	m, sites, waiting := o.site, slices.Clone(o.known), len(o.known)
	over := false
	finish := func() {
		if !over {
			over, o.known = true, sites
			done(sites)
		}
	}
	m.after(area.AskS, finish)
	for at := range sites {
		sites[at].Trouble = "it does not answer"
	}
	for at, there := range o.members {
		m.send(there, func() {
			leader := there.serving()
			if leader == nil {
				return
			}
			summary := area.Summarize(new(leader.account.Shown()), &there.control.log, there.siteTime())
			there.send(m, func() {
				if over {
					return
				}
				sites[at].Summary, sites[at].Trouble = &summary, ""
				if waiting--; waiting == 0 {
					finish()
				}
			})
		})
	}
}

// review asks the area's sites, divides again the calls that need it, and covers for a silent giver.
func (o *areaOperator) review() {
	m, here, log := o.site, o.site.plan.Sites[o.site.index].Name, &o.site.control.log
	if m.nowS < o.reviewedS+area.WatchS-area.UrgentWatchS/2 && !area.Urgent(log, here) {
		return
	}
	o.reviewedS = m.nowS
	calls, parts := slices.Clone(log.AreaCommands), area.Covered(log, here)
	o.ask(func(sites []area.Site) {
		if m.serving() == nil {
			o.watch, o.cover = area.Watch{}, area.Cover{}
			return
		}
		for _, entry := range o.cover.Review(here, parts, sites, m.siteTime()) {
			m.after(commitS, func() { m.takePart(entry, o.calls[entry.Origin.ID]) })
		}
		for _, change := range o.watch.Review(here, calls, sites, m.siteTime()) {
			m.after(commitS, func() {
				if m.serving() != nil {
					_ = m.commit(command.Entry{Redivide: &change}) // It cannot be refused.
				}
			})
		}
	})
}

// deliver sends all that the ledger owes. What is lost on the way is still owed at the next round.
func (o *areaOperator) deliver() {
	m := o.site
	if m.serving() == nil {
		return
	}
	giver := m.plan.Sites[m.index].Name
	for _, delivery := range m.control.log.Owed(m.siteTime()) {
		there, call := m.members[m.linkTo(delivery.Site).to], o.calls[delivery.Request.ID]
		acknowledge := func() {
			if m.serving() != nil {
				_ = m.commit(command.Entry{Ack: new(delivery.Ack())}) // It cannot be refused.
			}
		}
		entry, err := delivery.Entry(giver, delivery.Request.Area)
		if err != nil {
			m.err = cmp.Or(m.err, err)
			return
		}
		m.send(there, func() {
			there.after(commitS, func() {
				if there.takePart(entry, call) {
					there.send(m, acknowledge)
				}
			})
		})
	}
}

// takePart records a part or its withdrawal, and tells the scorer of any change. It reports whether the ledger has it.
func (m *member) takePart(entry command.Entry, call *areaCall) bool {
	leader := m.serving()
	if leader == nil {
		return false
	}
	m.calledBy.calls[call.id] = call
	part, giver, withdraws, now := entry.Submit, entry.Origin.Giver, entry.Origin.Withdrawn, m.siteTime()
	before, held := m.control.log.HeldPart(giver, call.id)
	entry.ClockScale, entry.Vetted = 1, true
	entry.Baseline = leader.loop.Baseline(m.nowS-now.Sub(entry.AskedAt(now)).Seconds(), part.WindowS())
	if m.commit(entry) != nil { // Its end passed on the way.
		return false
	}
	switch after, _ := m.control.log.HeldPart(giver, call.id); {
	case withdraws && before.Open():
		m.sink.Call(record.Call{Op: record.Release, CommandID: before.ID, SentS: m.nowS - commitS, DoneS: m.nowS, Code: http.StatusOK})
	case !withdraws && after.ID != before.ID:
		told := call.recorded()
		told.CommandID, told.DoneS = part.ID, m.nowS
		if held {
			told = told.Revised(m.nowS - commitS)
		}
		if part.CutKW != nil {
			told.CutKW = *part.CutKW
		} else {
			told.LimitKW = *part.LimitKW
		}
		m.sink.Call(told)
	}
	return true
}
