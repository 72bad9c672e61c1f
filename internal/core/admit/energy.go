package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/energy"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// This file tells an energy.Meter what the account learns of each request. Nothing here bears on admission.

// MeterEnergy has the requests that are committed from now on charged to the meter that it returns.
func (a *Account) MeterEnergy(nowS float64) *energy.Meter {
	a.meter = energy.NewMeter(nowS, &a.profile)
	return a.meter
}

// share is a ticket's part of that. A nil one does nothing.
type share struct {
	*energy.Share
	meter *energy.Meter
	// slowdown is the engine's as the request began. wakeS is added to its prompt's time if it has woken the accelerators.
	slowdown, wakeS float64
	// promptTokens and cachedTokens are the likely counts, until the engine gives its own.
	promptTokens, cachedTokens int
}

func (a *Account) beginShare(nowS float64, t *Ticket) {
	if a.meter == nil {
		return
	}
	s := &share{meter: a.meter, slowdown: a.observer.slowdown, promptTokens: int(t.started.PromptTokens), cachedTokens: int(t.started.CachedTokens)}
	if a.observer.wokenS == nowS && a.observer.running == int(t.sequences) {
		s.wakeS = a.profile.WakeMs / 1000
	}
	s.Share = a.meter.Begin(nowS, int(t.sequences), s.promptS(a, t), 1-numeric.Clamp(numeric.Ratio(float64(t.coveredS), float64(t.likelyS)), 0, 1))
	t.share = s
}

func (s *share) promptS(a *Account, t *Ticket) float64 {
	if t.handed {
		return 0
	}
	tokens := s.promptTokens + int(t.resumedAt)
	return s.wakeS + s.slowdown*(a.profile.PrefillSpanS(float64(min(s.cachedTokens, tokens)), float64(tokens))+float64(t.copiesS))
}

// counted keeps the share of the prompt that was thought to be cached.
func (s *share) counted(a *Account, t *Ticket) {
	if s != nil && s.promptTokens != int(t.promptTokens) {
		s.cachedTokens, s.promptTokens = s.cachedTokens*int(t.promptTokens)/max(s.promptTokens, 1), int(t.promptTokens)
		s.meter.Correct(a.observer.atS, s.Share, s.promptS(a, t))
	}
}

func (s *share) cached(a *Account, t *Ticket, tokens int) {
	if s != nil {
		s.cachedTokens = int(narrow(tokens))
		s.meter.Correct(a.observer.atS, s.Share, s.promptS(a, t))
	}
}

func (s *share) read(nowS float64) {
	if s != nil {
		s.meter.Read(nowS, s.Share)
	}
}

func (s *share) end(nowS float64) {
	if s != nil {
		s.meter.End(nowS, s.Share)
	}
}

// TakeJoules returns the request's energy since the last call, even after it has left the account.
func (t *Ticket) TakeJoules(nowS float64) float64 {
	if t.share == nil {
		return 0
	}
	return t.share.meter.Take(nowS, t.share.Share)
}

// Slowdown is the engine's step time over its profile's.
func (a *Account) Slowdown() float64 { return a.observer.slowdown }
