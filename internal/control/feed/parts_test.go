package feed

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func cutPlan(slots int) *plan.Plan {
	random := rand.New(rand.NewPCG(1, 2))
	p := &plan.Plan{
		Version: plan.Version{Epoch: 3, Term: 2, Seq: 1}, Numbering: 5, Moves: plan.Moves{"flex": {To: fleet.Small, Share: 0.37, ByTier: []float32{0, 0.5, 1}}}, Pools: map[fleet.Pool]plan.PoolPlan{},
		Cut: &plan.Cut{CommandID: "cut", LeftS: 99.5, ReleaseS: 60},
		Schedule: &plan.Schedule{
			Stages: []plan.Stage{{AtS: 1, CommandID: "cut", Open: []float32{1, 0.3}}}, Starts: []plan.Start{{CommandID: "cut", BaselineKW: 9}},
		},
	}
	for range slots {
		p.Roles = append(p.Roles, plan.Role(random.IntN(int(plan.Heavy)+1)))
		p.Schedule.Groups = append(p.Schedule.Groups, uint8(random.IntN(2)))
	}
	p.Pools[fleet.Large] = plan.PoolPlan{Lanes: &plan.Lanes{RoomS: 0.4, SoloBelow: 0.1}, Unaided: true, Overflow: []plan.Slot{4, 2}}
	p.Pools[fleet.Small] = plan.PoolPlan{Overflow: []plan.Slot{1}}
	return p
}

func TestPlanPassesFromPeerToPeerWithItsAge(t *testing.T) {
	s := newSite(t)
	p := cutPlan(5000)
	signed := signPlan(trust{s.authority.Identity(pki.Controller, "leader")}, p, digest{1})
	sent := wholeFrames(signed, signed.bytes)
	assert.Less(t, float64(len(sent)), 5000*5.5/8+1024, "even random roles take under five and a half bits a slot")

	first, second := NewRouter(s.options(pki.Router, "first"), nil), NewRouter(s.options(pki.Router, "second"), nil)
	require.NoError(t, takeFrames(first.holder, wholeFrames(signed, append(age(100), signed.bytes...))))
	require.NoError(t, pass(first.holder, second.holder))
	held := second.View().Held
	assert.Equal(t, p, held.Plan)
	assert.InDelta(t, 100, s.clock.NowS()-held.MadeAtS, 10)

	require.NoError(t, takeFrames(second.holder, wholeFrames(signed, append(age(0), signed.bytes...))))
	assert.Equal(t, held, second.View().Held, "a repeat does not make a plan young again")
}

func TestOnlyThisSitesControllersMakePlans(t *testing.T) {
	s := newSite(t)
	signedBy := func(identity *pki.Identity) []byte {
		return append(age(0), signPlan(trust{identity}, cutPlan(8), digest{}).bytes...)
	}
	router := NewRouter(s.options(pki.Router, "router"), nil)
	signed := signPlan(trust{s.authority.Identity(pki.Controller, "leader")}, cutPlan(8), digest{})
	good := append(age(0), signed.bytes...)
	bad := [][]byte{
		signedBy(s.authority.Identity(pki.Gate, "gate")),
		signedBy(router.Identity),
		signedBy(pkitest.New(t).Identity(pki.Controller, "leader")),
		append(age(math.Inf(1)), good[ageBytes:]...),
		append(age(math.NaN()), good[ageBytes:]...),
	}
	for i := ageBytes; i < len(good); i++ {
		flipped := slices.Clone(good)
		flipped[i] ^= 0x40
		bad = append(bad, flipped, good[:i])
	}
	for i, exported := range bad {
		require.Error(t, takeFrames(router.holder, wholeFrames(signed, exported)), "case %d", i)
	}
	otherRoles := cutPlan(8)
	otherRoles.Roles[3]++
	swapped := wholeFrames(signPlan(router.trust, otherRoles, digest{}), good)
	assert.ErrorContains(t, takeFrames(router.holder, swapped), "not those that were signed")
	require.NoError(t, takeFrames(router.holder, appendFrame(appendFrame(nil, kindExcerpt, encode(plan.Excerpt{})), kindPlan, good)))
	assert.Nil(t, router.View().Held.Plan)
	require.NoError(t, takeFrames(router.holder, wholeFrames(signed, good)))
	assert.NotNil(t, router.View().Held.Plan)
}

func TestStaleHubCannotUndoANewerRoster(t *testing.T) {
	s := newSite(t)
	signer, router := trust{s.authority.Identity(pki.Controller, "leader")}, NewRouter(s.options(pki.Router, "router"), nil)
	older := plan.Roster{Numbering: 5}.Join(declaration(t, "a", 1))
	deliver := func(seq uint64, roster plan.Roster) {
		packed, ahead := packRoster(roster), &preamble{}
		p := &plan.Plan{Version: plan.Version{Term: 1, Seq: seq}, Numbering: 5}
		require.NoError(t, router.take(kindRoster, packed.bytes, ahead))
		require.NoError(t, router.take(kindLoads, encodePatch(nil, bytes.Repeat([]byte{byte(seq)}, roster.SlotCount)), ahead))
		signed := signPlan(signer, p, packed.digest)
		require.NoError(t, router.take(kindDetail, signed.detail.patchFrom(nil), ahead))
		require.NoError(t, router.take(kindPlan, append(age(0), signed.bytes...), ahead))
	}
	deliver(2, older.Join(declaration(t, "b", 1)))
	deliver(1, older)
	assert.Len(t, router.View().Roster.Members, 2)
	assert.Equal(t, plan.Loads{2, 2}, router.View().Loads)
}

func TestRosterStatesEachProfileOnce(t *testing.T) {
	var gates []plan.Gate
	for i := range 200 {
		gates = append(gates, declaration(t, fmt.Sprint("gate-", i), 5))
	}
	gates[7].Instances[3].Profile.KVTokens++
	gates[8].Instances[1].Accelerators = []uint64{4, 5}
	roster := plan.Roster{Numbering: 9, Absent: []string{"gate-3"}}.Join(gates...).Leave("gate-3")
	roster.Vacated = []plan.PoolContext{{Pool: "coder", Tokens: 4000}}
	packed := packRoster(roster)
	unpacked, err := unpackRoster(packed.bytes)
	require.NoError(t, err)
	assert.Equal(t, encode(roster.Members), encode(unpacked.Members))
	assert.Equal(t, roster.Absent, unpacked.Absent)
	assert.Equal(t, roster.Vacated, unpacked.Vacated)
	assert.Equal(t, packed.digest, unpacked.digest)
	assert.Len(t, must(unpack[rosterBody](packed.bytes)).Kinds, 2)

	_, err = unpackRoster(pack(rosterBody{Format: format + 1}))
	assert.ErrorContains(t, err, "this release reads format 2")
}

func TestLeaderHearsEachReportOnceAndMendsIt(t *testing.T) {
	s := newSite(t)
	hub := NewHub(s.options(pki.Controller, "root"))
	send := func(boot, seq uint64, instance report.Instance) {
		hub.batcher.report([]envelope{{Name: "a", Boot: boot, Seq: seq, Body: encode(report.Gate{Instances: []report.Instance{instance}})}})
	}
	lead := hub.Lead(s.ledger)
	defer lead.Resign()
	send(1, 5, report.Instance{Load: 1})
	send(1, 5, report.Instance{Load: 2}) // repeated
	send(1, 4, report.Instance{Load: 3}) // overtaken
	s.clock.Sleep(t.Context(), QuietS)
	send(2, 1, report.Instance{Load: 4}) // the gate restarted
	send(2, 2, report.Instance{Load: 5, ModelW: float32(math.NaN())})
	send(2, 3, report.Instance{Load: 6, Finished: []report.Finished{{PerTokenS: -1}}})
	var loads plan.Loads
	for _, heard := range lead.Collect().Gates {
		assert.Equal(t, "a", heard.Report.Name)
		assert.Zero(t, heard.Report.Instances[0].ModelW)
		assert.Empty(t, heard.Report.Instances[0].Finished)
		loads = append(loads, heard.Report.Instances[0].Load)
	}
	assert.Equal(t, plan.Loads{1, 4, 5, 6}, loads)
	assert.Empty(t, lead.Collect().Gates)
}

func TestReportLeavesJustBeforeTheNextPlan(t *testing.T) {
	held := &View{Held: plan.Held{Plan: cutPlan(5000), MadeAtS: 10}, slotCount: 5000}
	assert.InDelta(t, 10.165, reportDueS(9.96, held, 0), 1e-9)
	assert.InDelta(t, 10.135, reportDueS(9.96, held, 1), 1e-9)
	assert.InDelta(t, 10.0, reportDueS(9.7, held, 0), 1e-9, "a run of urgent plans cannot starve reports")
	assert.InDelta(t, 50.1, reportDueS(50, held, 0), 1e-9, "nor can an old plan cause a burst")
}

func TestOversizedFrameIsRefusedUnread(t *testing.T) {
	_, _, err := readFrame(bufio.NewReader(bytes.NewReader([]byte{1, 0xff, 0xff, 0xff, 0xff})), maxNodeFrameBytes)
	assert.ErrorContains(t, err, "over the limit")
}

func TestMemoryOutlastsEveryControllerWithItsAge(t *testing.T) {
	s := newSite(t)
	options := s.options(pki.Controller, "root")
	options.StateDir = t.TempDir()
	restartedAfter := func(ageS float64) (memory string, inheritedAgeS float64, err error) {
		hub := NewHub(options)
		(&Lead{hub: hub, members: newMembers(hub, nil)}).HandOver(s.clock.NowS()-ageS, "learned")
		s.start(hub.saveHandovers)()
		madeAtS, err := (&Lead{hub: NewHub(options)}).Inherit(&memory)
		return memory, s.clock.NowS() - madeAtS, err
	}
	memory, ageS, err := restartedAfter(60)
	require.NoError(t, err)
	assert.Equal(t, "learned", memory)
	assert.InDelta(t, 60, ageS, 10)
	for _, afterS := range []float64{2 * loop.OldHandoverS, -600} {
		_, ageS, err = restartedAfter(afterS)
		require.NoError(t, err)
		assert.GreaterOrEqual(t, ageS, loop.OldHandoverS, "it must not pass for the present traffic")
	}
}

func TestOlderMemoryNeverReplacesANewer(t *testing.T) {
	s := newSite(t)
	hub := NewHub(s.options(pki.Controller, "root"))
	for _, ageS := range []float64{300, 100, 200} {
		require.NoError(t, hub.takeHandover(slices.Concat(age(ageS), []byte{0}, encode(ageS))))
	}
	assert.Equal(t, encode(100.0), hub.handover.Load().memory)
}
