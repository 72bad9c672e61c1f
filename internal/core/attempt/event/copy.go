package event

// Copy returns an equal event that shares no memory with e itself. Passing only copies to a hook lets shells keep their events on the stack.
func Copy(e Event) Event {
	switch e := e.(type) {
	case Arrived:
		return e
	case GuestArrived:
		return e
	case Cancelled:
		return e
	case Responded:
		return e
	case Located:
		return e
	case Replied:
		return e
	case Attached:
		return e
	case Forwarded:
		return e
	case Unanswered:
		return e
	case Consulted:
		return e
	case Copied:
		return e
	case Entered:
		return e
	case Woke:
		return e
	case ClientChecked:
		return e
	case Withdrawn:
		return e
	case Called:
		return e
	case NoSpaceYet:
		return e
	case NoSpace:
		return e
	case StillWaiting:
		return e
	case RecordSeen:
		return e
	case PromptRead:
		return e
	case Advanced:
		return e
	case Delivered:
		return e
	case Metered:
		return e
	case ClientWaited:
		return e
	case ReachedHold:
		return e
	case Finished:
		return e
	case Failed:
		return e
	case PeerEnded:
		return e
	}
	panic("event: Copy does not list this type")
}
