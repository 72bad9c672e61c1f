package reach

// One stall of a router's path has all its gates found down. Pings to each of them, twice a second, can then fill a narrow path by
// themselves, and are all too late to bring any back. So a router that has lost many gates, and hears none in good time, goes on
// as TCP does after a timeout: it sends a few pings, and each reply that met no queue earns more. See journal/a-flood-of-pings.md.
const (
	// Pacing begins when over mostUnpaced gates are silent or lag, and nothing sent in the last unprovenTicks has been answered in good time.
	mostUnpaced, unprovenTicks = 128, 10
	// It ends once the path has had no queue for calmTicks.
	calmTicks = 20
	// Each tick has leastPaced pings, and pingsPerReply for each such reply since the last.
	leastPaced, pingsPerReply = 4, 2
)

// pace is how many of the gates that are down or lag may be pinged.
type pace struct {
	// leftTicks is 0 while there is no limit.
	leftTicks, earned int
}

// ponged takes the part of a ping's round trip that it waited in a queue.
func (p *pace) ponged(waited Queue) {
	if waited < fullQueue {
		p.earned += pingsPerReply
	}
}

// tick returns this tick's limit, if there is one. suspects counts the gates that are silent or lag.
func (p *pace) tick(suspects, unansweredTicks int, queue Queue) (most int, paced bool) {
	most, p.earned = leastPaced+p.earned, 0
	unproven := unansweredTicks >= unprovenTicks
	if unproven && suspects > mostUnpaced || p.leftTicks > 0 && (unproven || queue > calmQueue) {
		p.leftTicks = calmTicks
	} else {
		p.leftTicks = max(p.leftTicks-1, 0)
	}
	return most, p.leftTicks > 0
}
