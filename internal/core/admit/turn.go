package admit

const (
	// turnS is the longest that an instance saves slack for one prompt, the pause
	// before it does so again, and how long it keeps to short prompts when they lack room.
	turnS = 7.0
	// A prompt gets a turn if it prefills in over turnShare of a first token's time.
	turnShare = 2 * fairShare
	// A prompt of likeShare of the awaited one's length may take its turn.
	likeShare = 0.85
	// An instance saves up only while it has leastSaving requests. With fewer it would soon stand empty.
	leastSaving = 5
	// A turn ends once over mostBreaks short prompts have had nowhere else to go.
	mostBreaks = 3
	// The overload is taken to be over once overloadS have passed since a turn could have been given.
	overloadS = 30.0
)

// turn gives very long prompts their share of an overloaded pool. They need seconds of slack, which
// shorter ones never leave. So a busy instance that turns one away as a last resort saves up for
// the next of that length. Short prompts then go to the other instances; when they run out
// of room there, the instances that they come to serve them alone for a while.
type turn struct {
	// A prompt of awaitedTokens is awaited until untilS. The next turn can start at nextS, which is 0 before the first.
	awaitedTokens int
	untilS, nextS float64
	breaks        int
	// Until shortOnlyUntilS no turn starts, and no long prompt is taken outside one.
	shortOnlyUntilS float64
}

func (t *turn) awaits(nowS float64, candidate *Ticket) bool {
	return nowS < t.untilS && float64(candidate.owed.tokens) >= likeShare*float64(t.awaitedTokens)
}

// firstShare is how much of the fixed time for a first token a request's prompt takes.
func (a *Account) firstShare(t *Ticket) float64 {
	return t.owed.s / a.classes[t.flow.Class()].FirstS
}

// outOfTurn reports whether the instance keeps its slack for prompts of another length.
func (a *Account) outOfTurn(nowS float64, candidate *Ticket, lastResort bool) bool {
	turn := &a.turn
	if turn.nextS == 0 || nowS > turn.nextS+overloadS || candidate.recovery || len(a.tickets) < leastSaving || !a.up {
		return false
	}
	// One that only might be longer counts as short: the instance would be half empty with it.
	short := float64(candidate.likelyS) <= fairShare*a.classes[candidate.flow.Class()].FirstS
	if short && lastResort { // Nobody is turned away from an engine that is resting.
		turn.shortOnlyUntilS = nowS + turnS
		turn.breaks++
		if turn.breaks > mostBreaks {
			turn.untilS = min(turn.untilS, nowS)
		}
		return false
	}
	if nowS >= turn.untilS {
		return !short && nowS < turn.shortOnlyUntilS
	}
	return !turn.awaits(nowS, candidate)
}

// considerTurn is told of a request that was refused as a last resort in an overload, for lack of slack or memory.
func (a *Account) considerTurn(nowS float64, refused *Ticket) {
	free := nowS > max(a.turn.nextS, a.turn.shortOnlyUntilS)
	if free && !refused.recovery && a.firstShare(refused) > turnShare && a.promptLoad() > busyPromptLoad {
		a.turn = turn{awaitedTokens: refused.owed.tokens, untilS: nowS + turnS, nextS: nowS + 2*turnS}
	}
}

// take ends the turn if it was for the admitted request.
func (t *turn) take(nowS float64, admitted *Ticket) {
	if t.awaits(nowS, admitted) {
		t.untilS, t.nextS = nowS, nowS+turnS
	}
}
