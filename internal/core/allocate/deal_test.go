package allocate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// withFeeds puts the slots from 0 to 59 on one feed, and those from 40 to 99 on another. Further slots are on the first.
func (r *rig) withFeeds() *rig {
	p := r.e.Pools[large]
	p.PackedDraw, p.LightDraw = 1, 1
	r.e.Feeds = make([]forecast.Feed, 2)
	for slot := range 110 {
		var feeds []int
		if slot < 60 || slot >= 100 {
			feeds = append(feeds, 0)
		}
		if 40 <= slot && slot < 100 {
			feeds = append(feeds, 1)
		}
		r.e.FeedsOf = append(r.e.FeedsOf, feeds)
	}
	for _, i := range p.Instances { // with no work left to drain, a cap acts at once
		i.Answers = nil
	}
	for id := range r.e.Feeds {
		r.e.Feeds[id].IdleKW = r.feedKW(0)
	}
	return r
}

// feedKW is what a feed draws with so many of its ranked instances busy.
func (r *rig) feedKW(busy float64) float64 {
	p := r.e.Pools[large]
	return (60*p.Profile.IdleW + busy*p.WakeW()) / 1000
}

func (r *rig) uncappedOn(feed int) (count int) {
	p := r.e.Pools[large]
	for _, i := range p.Instances[:p.Uncapped()] {
		if feed == 0 && i.Slot < 60 || feed == 1 && i.Slot >= 40 {
			count++
		}
	}
	return count
}

func TestOverlappingFeedsEachKeepTheirLowestCeiling(t *testing.T) {
	r := newRig().withFeeds()
	order := plan.FeedOrder{CommandID: "low", LimitKW: r.feedKW(30), EndS: 1000, ReleaseS: 60}
	r.feedLimits = []Limit{FeedLimit(0, r.feedKW(55)), FeedLimit(1, r.feedKW(50)), FeedOrderLimit(1, &order, r.e.NowS)}
	r.run(1, nil)
	assert.InDelta(t, 52, r.uncappedOn(0), 3)
	assert.InDelta(t, 27, r.uncappedOn(1), 3)
	assert.True(t, r.Limits[CommandLimit("low")].Binds)
	assert.Less(t, r.Limits[CommandLimit("low")].AimKW, order.LimitKW)
	assert.LessOrEqual(t, r.chosen.Busy[large], r.e.Pools[large].Uncapped())

	r.feedLimits = []Limit{FeedOrderLimit(1, &order, order.EndS+order.ReleaseS/2)}
	r.run(1, nil)
	assert.InDelta(t, 44, r.uncappedOn(1), 3, "half of the release has passed")
}

func TestLeversArePulledWhenTheWorkDoesNotFitOnTheUncappedInstances(t *testing.T) {
	r := newRig(shedding("mild", 1, 0.8, Traits{})).withFeeds()
	r.feedLimits = []Limit{FeedLimit(0, r.feedKW(20)), FeedLimit(1, r.feedKW(20))}
	r.run(1, nil)
	uncapped := r.e.Pools[large].Uncapped()
	require.Greater(t, r.ladder.fewest(nil).Busy[large], uncapped)
	assert.Positive(t, r.chosen.uses["mild"])
	assert.LessOrEqual(t, r.chosen.Busy[large], uncapped)
}

func TestSideGroupsGetTheirFairPartOfAFeedAndAScheduledCeilingCapsThemToo(t *testing.T) {
	r := newRig().withFeeds()
	group := forecast.SideGroup{Pool: large, Wanted: 10}
	for slot := range plan.Slot(10) {
		group.Members = append(group.Members, forecast.SideInstance{Slot: 100 + slot, Open: true, OpenW: r.e.Pools[large].WakeW()})
	}
	r.e.SideGroups, r.e.Feeds[0].SideShare = []forecast.SideGroup{group}, 0.125
	r.run(1, nil)
	foreseen := r.WouldCap(0, r.feedKW(28))[large]

	r.feedLimits = []Limit{FeedLimit(0, r.feedKW(28))}
	r.run(1, nil)
	for at, member := range group.Members { // their part is the power of 3.5 instances
		assert.Equal(t, at >= 4, r.capped.Has(member.Slot), at)
		assert.Equal(t, at >= 4, foreseen.Has(member.Slot), at)
	}
}
