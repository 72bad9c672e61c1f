package feed

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

const retiredAtMS = 1000

func retirements(names ...string) (list []plan.Retirement) {
	for _, name := range names {
		list = append(list, plan.Retirement{Name: name, AtMS: retiredAtMS})
	}
	return list
}

func TestARouterSpeaksOnlyForRunsThatItKnowsToHaveEnded(t *testing.T) {
	options := newSite(t).options(pki.Router, "router")
	start := func(dir string) (boot uint64, ended []uint64, stop func()) {
		options.StateDir = dir
		n := NewRouter(options, nil)
		record, stop := n.beginRun()
		record()
		return n.boot, n.ended, stop
	}
	copyOf := func(dir string) string {
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
		return copied
	}
	dir := filepath.Join(t.TempDir(), "data")
	first, _, stop := start(dir)
	running := copyOf(dir)
	for how, other := range map[string]string{"a twin": dir, "a copy": copyOf(dir), "a new disk": t.TempDir(), "no disk": ""} {
		_, ended, stopOther := start(other)
		assert.Empty(t, ended, how)
		stopOther()
	}
	stop()
	_, ended, stop := start(copyOf(dir))
	assert.Equal(t, []uint64{first}, ended, "it stopped cleanly, and its volume has moved")
	stop()

	if hostBoot, _ := clock.Boot(); hostBoot != "" {
		require.NoError(t, os.Rename(filepath.Join(running, runsFile), filepath.Join(dir, runsFile)))
		_, ended, stop = start(dir)
		assert.Equal(t, []uint64{first}, ended, "it crashed, and its lock is free")
		stop()
	}
}

// witness has won some seals.
type witness struct {
	seals []attempt.Witnessed
	whole bool
}

func (w *witness) LeaveSeals() ([]attempt.Witnessed, bool) { return w.seals, w.whole }

func (w *witness) InheritSeals(_ float64, seals []attempt.Witnessed) { w.seals = seals }

func TestARouterThatStopsCleanlyLeavesItsSealsToItsNextRun(t *testing.T) {
	options := newSite(t).options(pki.Router, "router")
	options.StateDir = t.TempDir()
	run := func(w *witness) *Node {
		options.Witness = w
		n := NewRouter(options, nil)
		_, end := n.beginRun()
		end()
		return n
	}
	seals, heir := make([]attempt.Witnessed, 100_000), &witness{}
	first, second, third := run(&witness{seals, true}), run(&witness{whole: true}), run(heir)
	assert.Len(t, heir.seals, len(seals))
	assert.Equal(t, []uint64{first.boot, second.boot}, third.inheritance.runs)
	assert.Empty(t, run(&witness{}).inheritance.runs, "the third could not leave them all")
}

func TestSealsThatARouterLeftLapseWhileItsHostReboots(t *testing.T) {
	left := estate{HostBoot: "earlier", UnixMS: time.Now().Add(-time.Hour - clockSlack).UnixMilli(), SiteMS: 1}
	age, sure := left.age("later", time.Second)
	assert.GreaterOrEqual(t, age, time.Hour)
	assert.False(t, sure, "or its clock has stepped")
}

func TestSealsThatMoveToAHostWhoseClockIsAheadCountAsForgotten(t *testing.T) {
	options := newSite(t).options(pki.Router, "router")
	options.Witness = &witness{whole: true}
	siteTime := time.Now().Add(-time.Hour)
	planned := func(n *Node, at time.Time) *View {
		n.change(func(view *View) bool {
			view.setPlan(&sealed{outline: &outline{}, plan: &plan.Plan{MadeAtMS: at.UnixMilli()}}, n.Clock.NowS())
			return true
		})
		return n.View()
	}
	const down = 30 * time.Second
	for ahead, inherits := range map[time.Duration]bool{-time.Minute: true, 0: true, 10 * time.Second: false, 3 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			options.Clock = clock.New(1)
			first, next := NewRouter(options, nil), NewRouter(options, nil)
			planned(first, siteTime)
			left := first.estate()
			left.UnixMS -= ahead.Milliseconds()
			time.Sleep(down)
			next.ended = []uint64{first.boot}
			next.inherit(left, "another host", 24*time.Hour)
			next.change(func(view *View) bool {
				view.setRoster(packRoster(plan.Roster{Numbering: 1, Routers: []plan.Router{first.View().run()}}))
				return true
			})
			ended, inherited := next.earlierRuns(next.View())
			assert.ElementsMatch(t, ended, inherited, "with no plan yet, the leader must forget nothing")

			time.Sleep(time.Minute)
			ended, inherited = next.earlierRuns(planned(next, siteTime.Add(down+time.Minute)))
			assert.Equal(t, []uint64{first.boot}, ended)
			assert.Equal(t, inherits, len(inherited) > 0, "its clock is %v ahead", ahead)
			assert.Equal(t, inherits, slices.Contains(next.estate().Runs, first.boot), "and so for its own heir")
		})
	}
}

func TestNothingIsForgottenWithARunWhoseSealsAnotherHas(t *testing.T) {
	s := newSplit(t, "a")
	s.routes("far")
	name := nodeName{name: "far", router: true}
	successor := *s.names.holders[name]
	successor.boot, successor.about.Ended, successor.about.Inherited = 2, []uint64{1}, []uint64{1}
	s.names.rivals[name] = &successor // it has started too soon to take the name
	require.False(t, s.guarded())
	s.names.holders[name] = &successor
	clear(s.names.rivals)
	require.False(t, s.guarded())
	assert.Len(t, s.members.next.Load().Routers, 2)
	assert.Zero(t, s.members.next.Load().Forgot)
}

func TestAChangeWaitsForARoutersEarlierRunUntilThatIsKnownToHaveEnded(t *testing.T) {
	s := newSplit(t, "a")
	s.routes("far")
	successor := s.names.holders[nodeName{name: "far", router: true}]
	successor.boot++
	s.runs("a", "elsewhere:1")
	require.True(t, s.guarded(), "it may have started from a copy")
	successor.about.Ended = []uint64{1}
	assert.False(t, s.guarded())
	roster := s.members.next.Load()
	assert.Equal(t, []plan.Router{{Name: "near", Boot: 1}, {Name: "far", Boot: 2}}, roster.Routers)
	assert.NotZero(t, roster.Forgot)
}

func TestARetirementSaysNothingOfARouterThatHasRunSince(t *testing.T) {
	s := newSplit(t, "a")
	s.Retire(retirements("far"))
	s.routes("far")
	require.False(t, s.guarded())

	next := &split{Lead: NewHub(s.hub.Options).Lead(false)}
	next.Resign()
	next.sinceS -= 60
	next.routes("near")
	roster, err := unpackRoster(s.members.next.Load().bytes)
	require.NoError(t, err)
	next.members.next.Store(roster)
	next.standsIn = true
	require.False(t, next.guarded())
	next.standsIn = false
	next.Retire(retirements("far"))
	next.runs("a", "elsewhere:1")
	require.True(t, next.guarded())

	next.Retire([]plan.Retirement{{Name: "far", AtMS: retiredAtMS - 1}})
	require.True(t, next.guarded(), "a backup has an earlier retirement")
	next.Retire([]plan.Retirement{{Name: "far", AtMS: retiredAtMS + 1}})
	assert.False(t, next.guarded(), "it is retired anew, too soon for the leader to see it uncordoned")
}

func TestASavedRosterListsOnlyTheRunThatSavedIt(t *testing.T) {
	s := newSite(t)
	options := s.options(pki.Router, "router")
	options.StateDir, options.About = t.TempDir(), func() report.About { return report.About{} }
	first, stop := s.router(options)
	roster := packRoster(plan.Roster{Numbering: 1, Revision: 7, Routers: []plan.Router{first.View().run()}})
	first.change(func(view *View) bool {
		view.setRoster(roster)
		return true
	})
	first.change(func(view *View) bool { // by a detour the plan comes second
		view.setPlan(&sealed{outline: &outline{}, plan: &plan.Plan{}}, 0)
		return true
	})
	_, listed := first.View().Trust()
	require.True(t, listed)
	s.eventually("it has saved it", func() bool {
		_, err := os.Stat(filepath.Join(options.StateDir, rosterFile))
		return err == nil
	})
	stop()
	second, _ := s.router(options)
	s.eventually("it has loaded it", func() bool { return second.View().Roster != nil })
	_, listed = second.View().Trust()
	assert.False(t, listed)
	assert.Equal(t, []uint64{first.boot}, second.about(0).Ended)
}

func TestTheRosterKeepsTheProcessWithWhichAGateTookItsPlace(t *testing.T) {
	s := newSplit(t)
	origin := func(address string) uint64 {
		s.runs("a", address)
		s.members.revise(nil, 1)
		roster, err := unpackRoster(s.members.next.Load().bytes)
		require.NoError(t, err)
		return roster.member("a").Origin
	}
	assert.Equal(t, []uint64{1, 1, 1, 4}, []uint64{origin("a:1"), origin("a:1"), origin("a:2"), origin("elsewhere:1")})
}

func TestAGateThatMovesWithItsDiaryTellsWhetherThatHasAGap(t *testing.T) {
	s := newSplit(t, "a")
	young := plan.Memory("").With(7)
	s.runs("a", "elsewhere:1").about = report.About{Vacated: "a:1", Began: young}
	require.False(t, s.guarded())
	assert.Equal(t, plan.Will{Began: young}, s.members.next.Load().Changes[0].Will)
}

func TestALeaderThatHearsARouterOfAnEarlierReleaseHasLaterOnesRefuseKeys(t *testing.T) {
	u := newUpgrade(t)
	u.router.heardAtS = u.hub.Clock.NowS() + 3600
	u.members.revise(nil, 1)
	sent, err := unpackRoster(u.members.next.Load().bytes)
	require.NoError(t, err)
	router := attempt.NewRouter(attempt.Settings{Placer: attempt.ShippedPlacer{Placer: place.New(1)}})
	router.SetRoster(sent.Speaking("4"))
	assert.True(t, router.Upgrading())
}

// upgrade is a site with a gate and a router of 0.4.0.
type upgrade struct {
	*split
	gate, router *process
	roster       plan.Roster
}

func newUpgrade(t *testing.T) *upgrade {
	t.Helper()
	u := &upgrade{split: newSplit(t, "old"), router: &process{about: report.About{Config: "c"}, aboutAtS: aboutS}}
	u.roster, u.gate = *u.members.next.Load().Roster, u.runs("old", "old:1")
	u.names.holders[nodeName{name: "old", router: true}] = u.router
	return u
}

// refusesAt reports whether routers refuse callers' keys at a time when some nodes have just been heard.
func (u *upgrade) refusesAt(t *testing.T, nowS float64, heard ...*process) bool {
	t.Helper()
	for _, p := range heard {
		p.heardAtS = nowS
	}
	sent, err := unpackRoster(packRoster(u.unsealed.apply(hearsay{names: u.names, nowS: nowS}, u.roster)).bytes)
	require.NoError(t, err)
	u.roster = *sent.Roster
	return u.roster.Unsealed
}

func TestCallersKeysAreRefusedUntilTheLastAnswerOfAnEarlierReleaseHasLapsed(t *testing.T) {
	u := newUpgrade(t)
	require.False(t, u.refusesAt(t, 100), "its nodes all stopped before this leader began")
	require.True(t, u.refusesAt(t, 200, u.gate, u.router))
	require.True(t, u.refusesAt(t, 500), "both may be going on beyond a split")
	require.True(t, u.refusesAt(t, 1000, u.gate), "the router may be paused")
	u.roster = u.roster.Join(plan.Gate{Name: "old", Address: "old:1", Link: "4"})
	require.True(t, u.refusesAt(t, 1000+attempt.KeepS-1, u.gate))
	require.False(t, u.refusesAt(t, 1000+attempt.KeepS, u.gate))
	assert.False(t, u.refusesAt(t, 2000, u.gate, u.router), "the router has no gate left")
}

func TestNoKeyIsAnsweredBesideGatesOfAnEarlierReleaseThatWereRetiredBeyondASplit(t *testing.T) {
	u := newUpgrade(t)
	require.True(t, u.refusesAt(t, 200, u.gate, u.router))
	u.roster = u.roster.Retire("old")
	refuses := u.refusesAt(t, 1000)
	knownbug.Expect(t, "K1", func(t knownbug.T) { assert.True(t, refuses) })
}

func TestRemindersExcuseNoGateWhileARouterHasATwin(t *testing.T) {
	s := newSplit(t, "a")
	s.routes("far")
	for _, p := range s.names.holders {
		p.about.Reminded = 1000
	}
	s.names.rivals[nodeName{name: "far", router: true}] = &process{boot: 3, heardAtS: s.hub.Clock.NowS() + 3600}
	s.runs("a", "elsewhere:1")
	require.False(t, s.guarded())
	roster := *s.members.next.Load().Roster
	assert.True(t, roster.Changes[0].MayRun(), "the twin may have sealed keys there")

	const lastHeardS = 10 * plan.SettleS
	roster = s.forgetting.Apply(lastHeardS, roster, true)
	assert.NotZero(t, s.forgetting.Apply(lastHeardS+plan.SettleS, roster, false).Forgot)
	assert.Zero(t, s.forgetting.Apply(lastHeardS+plan.SettleS+1, roster, false).Forgot)
}

func TestARecoveredLeaderWaitsForNoGateOrRouterThatLeftAfterItsBackup(t *testing.T) {
	s := newSplit(t, "a", "b")
	backup := s.members.next.Load().Roster
	later := backup.Join(plan.Gate{Name: "a", Address: "elsewhere:1"}, plan.Gate{Name: "b", Address: "beyond:1"})
	later = later.Settle(later.Revision)
	later.Routers = backup.Routers[:1]
	s.members.regain(backup.Lacks(&later), s.names)
	s.runs("a", "elsewhere:1")
	assert.False(t, s.guarded())
	roster := s.members.next.Load()
	assert.Equal(t, later.Routers, roster.Routers)
	assert.Equal(t, "beyond:1", roster.address("b"), "it may be voting there")
	for _, change := range roster.Changes {
		assert.False(t, change.MayRun(), change.Name)
	}
}

func TestAGateThatIsNotWhereALostRosterHadItMayStillRunThere(t *testing.T) {
	s := newSplit(t, "a")
	backup := s.members.next.Load().Roster
	later := backup.Join(plan.Gate{Name: "a", Address: "elsewhere:1"})
	later = later.Settle(later.Revision)
	s.runs("a", "a:1")
	roster := backup.Regain(backup.Lacks(&later), s.names)
	assert.Equal(t, "a:1", roster.Members[0].Address)
	require.Len(t, roster.Changes, 1)
	assert.Equal(t, "elsewhere:1", roster.Changes[0].Address)
	assert.True(t, roster.Changes[0].MayRun())
}

func TestANewLeaderThatHearsEveryRouterMayDropMostGates(t *testing.T) {
	s := newSplit(t, "a", "b", "c")
	s.runs("c", "c:1")
	assert.False(t, s.names.hearsSite(s.sinceS, s.members.next.Load()))
	s.routes("far")
	assert.True(t, s.names.hearsSite(s.sinceS, s.members.next.Load()))
}
