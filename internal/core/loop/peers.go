package loop

import "github.com/ebbgate/ebbgate/internal/core/lease"

// Asks gives what to send to other sites' leaders. Call it each lease.RenewS. It is empty unless the loop plans.
func (l *Loop) Asks(nowS float64) []lease.Ask {
	if l.spell == nil || l.spell.outOfDate {
		return nil
	}
	return l.spell.planner.Asks(nowS)
}

// Asked answers the site that a link's certificate names. It reports false, and the shell must give no grant, unless the loop leads.
// A stand-in cannot know what a leader beyond its reach has granted, and a leader that was paused may have been replaced.
func (l *Loop) Asked(nowS float64, from string, ask *lease.Ask) (lease.Grant, bool) {
	if l.state != Leading || nowS-l.spell.sentAtS > StalledS {
		return lease.Grant{}, false
	}
	if l.spell.outOfDate { // With no plan sent, its routers would never hear of the lease.
		return lease.Grant{SentS: ask.SentS, ForS: lease.TermS, Reason: "its controllers were restored, and wait for a recovery"}, true
	}
	return l.spell.planner.Asked(nowS, from, ask)
}

// Granted takes the answer to an ask of this process's.
func (l *Loop) Granted(nowS float64, from string, grant *lease.Grant) {
	if l.spell != nil {
		l.spell.planner.Granted(nowS, from, grant)
	}
}
