package admit

// In a pool with prefill workers, a decoder is asked first. It reads a prompt itself only if that hardly holds up its answers.
// Otherwise it keeps a place and memory for the answer, and says how much of the first token's time it needs once a worker has read the prompt.

const (
	// A decoder reads a prompt that costs all its ranks together at most ownPromptSteps of an empty step, while prompts have under ownPromptsShare of its time.
	ownPromptSteps, ownPromptsShare = 0.5, 0.05
	// A context that has been fetched waits for the step in progress, for one that reads its last token, and for one that gives the first.
	handoverSteps = 3
)

// HandoverS is the time from a worker's reply to the request's first token here. It is 0 if this instance reads the prompt itself.
func (t *Ticket) HandoverS() float64 {
	if !t.handed {
		return 0
	}
	return float64(t.fetchS) + handoverSteps*t.perTokenS
}

// Await says that the request has been committed, and waits for its worker. Its reservation no longer expires.
func (t *Ticket) Await() { t.awaited = true }

// considerWorkers leaves a candidate's prompt to a prefill worker, unless it is too little work to be worth the handover.
func (a *Account) considerWorkers(t *Ticket) {
	heldUpS := float64(a.profile.RankCount()) * (t.owed.s + float64(t.riskS))
	if !t.media && heldUpS <= ownPromptSteps*a.profile.DecodeS(0) && a.observer.prefillShare < ownPromptsShare {
		return
	}
	t.handed, t.doubtful, t.media, t.reuse = true, false, false, nil
	t.copies = t.sequences // a fetched context does not enter the prefix cache, so each choice has its own
	t.fetchS = float32(a.profile.FetchS(float64(t.kvTokens())))
	t.owed = prefillOf(&a.profile, 0, int(t.sequences))
	t.likelyS, t.copiesS, t.missS, t.riskS = float32(t.owed.s), 0, 0, 0
	// The worker is taken to have what the router expects it to have.
	t.started.CachedTokens, t.started.MissedTokens = min(t.started.CachedTokens+t.started.MissedTokens, t.started.PromptTokens), 0
}

// beginFetch is told that the engine has been sent a request whose prompt a worker has read.
// The wait for its first token is then partly the network's, and says nothing of the engine's speed.
func (t *Ticket) beginFetch(nowS float64) {
	t.holdS, t.spansPause = float32(nowS-t.proposedS), true
}
