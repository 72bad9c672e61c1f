package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/profiles"
)

// homeSlot is the large instance of gate-3.
const homeSlot = plan.Slot(6)

// cachingSite is a site of Larkspur's instances, all open but for the home.
func cachingSite(home plan.Role) (*Placer, *plan.Plan) {
	placer, current := site(1, 50, plan.Open)
	for _, member := range placer.roster.Members {
		for at := range member.Instances {
			member.Instances[at].Profile = profiles.Larkspur(member.Instances[at].Pool)
		}
	}
	placer.SetRoster(placer.roster)
	current.Roles[homeSlot] = home
	return placer, current
}

// turn is a request whose prompt was nearly all sent to the home.
func turn(tokens int) Request {
	found := prefix.Found{Place: prefix.Place{Gate: "gate-3"}, Tokens: tokens - 100, AgeS: 10}
	return Request{Class: large, PromptTokens: tokens, Conversation: 1, Returning: true, Found: found}
}

func TestATurnGoesHomeIfThePrefillSavedIsWorthIt(t *testing.T) {
	for _, c := range []struct {
		role        plan.Role
		short, long bool
	}{
		{plan.Open, true, true}, {plan.Out, false, false}, {plan.Barred, false, false},
		{plan.Closed, false, true},
	} {
		for tokens, want := range map[int]bool{1000: c.short, 130_000: c.long} {
			placer, _ := cachingSite(c.role)
			search := placer.Begin(nowS, turn(tokens))
			search.job.Answer.Tokens = 300
			candidate, _ := search.Next(nowS)
			assert.Equal(t, want, candidate.Home && candidate.Slot == homeSlot, "role %d, %d tokens", c.role, tokens)
		}
	}
}

func TestAHomeThatIsUnknownOrInAnotherPoolIsPassedOver(t *testing.T) {
	placer, _ := cachingSite(plan.Open)
	places := []prefix.Place{{Gate: "gone"}, {Gate: "gate-3", Index: 1}, {Gate: "gate-3", Index: 2}, {Gate: "gate-3", Index: -1}}
	for _, place := range places {
		request := turn(1000)
		request.Found.Place = place
		assert.False(t, first(t, placer, request).Home, place)
	}
}

func TestAPrefixThatManyShareSpillsFromACrowdedHome(t *testing.T) {
	placer, _ := cachingSite(plan.Open)
	home := 0
	for range 400 {
		if first(t, placer, turn(1000)).Home {
			home++
		}
	}
	assert.InDelta(t, crowdedSlack, home, 10)
}

func TestATurnWaitsForAFullHomeWhileItHasTheTime(t *testing.T) {
	for _, c := range []struct {
		tokens         int
		refusal        fleet.Refusal
		hasTime, waits bool
	}{
		{60_000, fleet.RefusedPrefill, true, true}, {60_000, fleet.RefusedMemory, true, true},
		{60_000, fleet.RefusedPrefill, false, false}, {60_000, fleet.RefusedClosed, true, false},
		{60_000, fleet.RefusedDown, true, false}, {4000, fleet.RefusedPrefill, true, true},
	} {
		placer, _ := cachingSite(plan.Quick)
		request := turn(c.tokens)
		request.WaitsForHome = c.hasTime
		proposals, _ := exhaust(placer, request, c.refusal)
		assert.Equal(t, c.waits, len(proposals) == 1, "%+v", c)
	}
}

func TestLoneRequestsUseTheDirectoryOnlyIfLongOrAmongConversations(t *testing.T) {
	placer, _ := cachingSite(plan.Open)
	follows := func(tokens int, returning bool) [2]bool {
		asks, tells := placer.Follows(nowS, large, tokens, returning)
		return [2]bool{asks, tells}
	}
	assert.Equal(t, [2]bool{false, false}, follows(500, false))
	assert.Equal(t, [2]bool{true, true}, follows(2000, true))
	assert.Equal(t, [2]bool{false, true}, follows(500, false))
	assert.Equal(t, [2]bool{true, true}, follows(20_000, false))

	for _, member := range placer.roster.Members {
		member.Instances[0].Profile.NoPrefixCache = true
	}
	placer.SetRoster(placer.roster)
	assert.Equal(t, [2]bool{false, false}, follows(20_000, true))
}

func TestATurnReachesAHomeOutsideItsRoutersWindow(t *testing.T) {
	placer, _ := site(1, 3*campus.WindowGates, plan.Open)
	for _, member := range placer.roster.Members {
		member.Instances[0].Profile = profiles.Larkspur(fleet.Large)
	}
	placer.SetRoster(placer.roster)
	homes := map[int]int{}
	for _, member := range placer.roster.Members[:300] {
		for _, tokens := range []int{1000, 60_000} {
			request := turn(tokens)
			request.Found.Place.Gate = member.Name
			if candidate := first(t, placer, request); candidate.Home && candidate.Slot == member.FirstSlot {
				homes[tokens]++
			}
		}
	}
	assert.Equal(t, 300, homes[60_000])
	assert.Equal(t, 300, homes[1000])
}

func TestAHomeIsNotCrowdedIfItsLaneIsAsFull(t *testing.T) {
	placer, current := cachingSite(plan.Quick)
	loads := make(plan.Loads, len(current.Roles))
	for slot := 2; slot < len(loads); slot++ { // the first stays Open, and empty
		current.Roles[slot], loads[slot] = plan.Quick, plan.FullLoad/4*3
	}
	placer.SetLoads(nowS, loads)
	assert.True(t, first(t, placer, turn(4000)).Home)
}
