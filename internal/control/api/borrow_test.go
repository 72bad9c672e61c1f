package api_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

func (s site) evidence(id string) api.Evidence {
	evidence, err := s.Client(s.Names...).Evidence(s.t.Context(), id)
	require.NoError(s.t, err)
	return evidence
}

func TestAGapIsFilledFromWhoeverReadTheMeter(t *testing.T) {
	for name, meanwhile := range map[string]func(s site){
		"while all are in touch": func(site) { time.Sleep(20 * time.Second) },
		"once it is back, long after": func(s site) {
			s.Cut(s.followers[1], s.leader, s.followers[0])
			time.Sleep(20 * time.Second)
			s.NoMeter.Clear()
			time.Sleep(2 * time.Minute)
			s.Heal()
		},
		"under the next leader": func(s site) {
			s.Cut(s.followers[1], s.leader, s.followers[0])
			time.Sleep(20 * time.Second)
			s.NoMeter.Clear()
			time.Sleep(5 * time.Second)
			s.Cut(s.leader, s.followers...)
			s.Stop(s.leader)
			s.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				time.Sleep(40 * time.Second)
				_, err := s.Client(s.leader).Curtail(t.Context(), cut("a", 100, 30))
				require.NoError(t, err)
				time.Sleep(5 * time.Second)
				s.NoMeter.Store(s.leader, true)
				s.NoMeter.Store(s.followers[0], true)
				meanwhile(s)
				s.NoMeter.Clear()
				time.Sleep(90 * time.Second)
				assert.InDelta(t, 30+30+60, len(s.evidence("a").Samples), 1, "one a second, and none twice")
			})
		})
	}
}

func TestABaselineWindowReachesBackPastAnEarlierCommand(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		test, called := cut("test", 100, 2), cut("called", 100, 10)
		test.ReleaseS, test.BaselineWindowS = new(0.0), 5
		called.ReleaseS, called.BaselineWindowS = new(0.0), 100
		time.Sleep(2 * time.Minute)
		_, err := s.Client(s.leader).Curtail(t.Context(), test)
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		_, err = s.Client(s.leader).Curtail(t.Context(), called)
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		evidence := s.evidence("called")
		assert.InDelta(t, 100+10, len(evidence.Samples), 1)
		assert.Less(t, evidence.Periods[0].ToMS, evidence.Samples[6].AtMS)
	})
}

// judgeAlone has one controller judge the meter for the last 15 s, in a cut with no leader, and returns its name.
func (s site) judgeAlone() string {
	time.Sleep(40 * time.Second)
	_, err := s.Client(s.leader).Curtail(s.t.Context(), cut("a", 100, 30))
	require.NoError(s.t, err)
	// The judge misses entries, and so cannot lead next.
	judge := s.followers[1]
	s.Cut(judge, s.leader, s.followers[0])
	s.NoMeter.Store(judge, true)
	time.Sleep(10 * time.Second)
	s.Cut(s.leader, s.followers...)
	for range 15 {
		time.Sleep(time.Second)
		s.Node(judge).Server.Meter(6000, metering.Verdict{State: metering.OK, UnconfirmedKW: 8})
	}
	return judge
}

func TestANewLeaderStoresTheVerdictsOfWhoeverPlannedBeforeIt(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.judgeAlone()
		s.Heal()
		time.Sleep(90 * time.Second)
		judged := slices.DeleteFunc(s.evidence("a").Samples, func(sample command.Sample) bool { return sample.UnconfirmedKW != 8 })
		assert.InDelta(t, 15, len(judged), 2)
	})
}

// In an upgrade of the ledger's format, the stand-in must restart before anyone can lead.
func TestVerdictsOutliveAStandInThatStopsBeforeAnyoneLeads(t *testing.T) {
	t.Parallel()
	for _, witnessLeads := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := site{Cluster: apitest.NewOfFive(t), t: t}
			s.leader, s.followers = s.Leader()
			judge, witness, others := s.followers[0], s.followers[1], []string{s.leader, s.followers[2], s.followers[3]}
			time.Sleep(40 * time.Second)
			_, err := s.Client(s.leader).Curtail(t.Context(), cut("a", 100, 60))
			require.NoError(t, err)
			s.NoMeter.Store(judge, true)
			time.Sleep(10 * time.Second)
			apart := func() {
				s.Cut(others[0], others[1:]...)
				s.Cut(others[1], others[2])
			}
			apart()
			s.Cut(judge, others...)
			s.Cut(witness, others...)
			time.Sleep(3 * time.Second)
			for range 15 {
				time.Sleep(time.Second)
				s.Node(judge).Server.Meter(6000, metering.Verdict{State: metering.OK, UnconfirmedKW: 8})
			}
			time.Sleep(10 * time.Second)
			s.Stop(judge)
			s.Heal()
			if witnessLeads { // Nobody else can reach a quorum.
				apart()
			} else {
				s.Cut(witness, others...)
			}
			s.leader, _ = s.Leader()
			require.Equal(t, witnessLeads, s.leader == witness)
			s.Heal()
			time.Sleep(90 * time.Second)
			judged := slices.DeleteFunc(s.evidence("a").Samples, func(sample command.Sample) bool { return sample.UnconfirmedKW != 8 })
			assert.InDelta(t, 15, len(judged), 2)
		})
	}
}

func TestSamplesWhoseVerdictsWentWithTheStandInAreNotTakenForConfirmed(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		time.AfterFunc(35*time.Second, func() { s.Node(s.leader).Server.Meter(7000, metering.Verdict{State: metering.OK}) })
		judge := s.judgeAlone()
		untilMS := time.Now().UnixMilli()
		s.Stop(judge)
		s.Heal()
		time.Sleep(90 * time.Second)
		evidence := s.evidence("a")
		record := command.Record{Samples: evidence.Samples}
		report, err := settlement.New(settlement.Input{Command: evidence.Command, Record: record, At: time.Now()})
		require.NoError(t, err)
		lost := slices.DeleteFunc(report.Samples, func(sample settlement.Sample) bool {
			return sample.At.UnixMilli() < untilMS-13_000 || sample.At.UnixMilli() > untilMS-2000
		})
		require.NotEmpty(t, lost)
		for _, sample := range lost {
			assert.Positive(t, sample.UnconfirmedKW)
			assert.InDelta(t, report.BaselineKW, sample.KW+sample.UnconfirmedKW, 1e-6)
		}
	})
}
