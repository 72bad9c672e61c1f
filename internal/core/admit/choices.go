package admit

// An engine runs each of a request's choices as a request of its own. Only its prefix cache saves it from reading and holding
// the prompt once for each, so every copy is booked until that cache has been seen to hit.

// addCopies books the prompt for the choices after the first.
func (a *Account) addCopies(t *Ticket, proposal *Proposal, likelyTokens int) {
	t.copies = max(t.sequences/max(narrow(proposal.Prompts), 1), 1)
	cached := t.reuse != nil && max(a.prefixes.share(), proposal.Expect.Profile.CachedShare) >= sureShare
	if cached || proposal.Batch && proposal.Prompts == 0 {
		t.copies = 1
	}
	if t.copies == 1 || t.resumedAt > 0 { // a moved answer goes on with its first choice alone
		return
	}
	more := int(t.copies - 1)
	each := prefillOf(&a.profile, 0, int(t.densestTokens))
	t.owed = t.owed.plus(prefill{more * each.tokens, float64(more) * each.s})
	t.copiesS = float32(float64(more) * a.profile.PrefillSpanS(0, float64(likelyTokens)))
	t.likelyS += t.copiesS
}

// readsCopies reports whether the engine is still reading the prompt for later choices. A token shows only that it has read the first.
func (a *Account) readsCopies(nowS float64, t *Ticket) bool {
	if t.copiesS == 0 {
		return false
	}
	copiesS := float64(t.copiesS)
	readingS := a.observer.slowdown*copiesS + copiesS/a.fullStepS()*a.observer.slowedStepS()
	return t.tokens == 0 || nowS < t.firstS+readingS
}

// ChoicesBegun records that each of a request's choices has had a token. If that came too soon for the copies
// to have been read, the engine's cache works. Requests that share no prefix with each other can show it in no other way.
func (a *Account) ChoicesBegun(nowS float64, t *Ticket) {
	if t.copiesS == 0 || t.reuse == nil {
		return
	}
	eachS := a.profile.PrefillS(float64(min(int32(t.started.PromptTokens), t.promptTokens)))
	// The first copy is read in any case, which is half of the work for two. It can be left out only if its length is known.
	firstS := 0.0
	if t.counted {
		firstS = eachS * min(a.observer.slowdown, 1)
	}
	a.prefixes.noteWait(nowS-t.proposedS-firstS, float64(t.copies)*eachS-firstS)
}
