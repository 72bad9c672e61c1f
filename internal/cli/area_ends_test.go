package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

const replacePeak = "curtail 200kW --area south --id light --replaces peak --release 1s"

func (c console) report(id string) *settlement.AreaReport {
	c.t.Helper()
	report, err := c.Operator().Report(c.t.Context(), id, settlement.Input{})
	require.NoError(c.t, err)
	return report.(*settlement.AreaReport)
}

func TestEverySiteSettlesACallToTheSameEnd(t *testing.T) {
	for name, endAt30 := range map[string]func(east, one, two console){
		"a site had released its own part": func(east, one, _ console) {
			one.run("release area:east-1:peak", 0)
			time.Sleep(20 * time.Second)
			east.run("release peak", 0)
		},
		"a site hears late": func(east, one, _ console) {
			time.Sleep(20 * time.Second)
			one.CutOff.Store(true)
			east.run("release peak", exitUnconfirmed)
		},
		"the giver hears late": func(east, one, _ console) {
			time.Sleep(20 * time.Second)
			east.CutOff.Store(true)
			one.run("release peak", exitUnconfirmed)
		},
		"no site hears before the planned end": func(east, _, _ console) {
			time.Sleep(20 * time.Second)
			east.CutOff.Store(true)
			east.run("release peak", exitUnconfirmed)
			time.Sleep(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSites(t, func(t *testing.T, east, one, two console) {
				east.run("curtail 1MW --area south --for 1m --release 1s --id peak --no-wait", 0)
				time.Sleep(10 * time.Second)
				endAt30(east, one, two)
				time.Sleep(10 * time.Second)
				east.CutOff.Store(false)
				one.CutOff.Store(false)
				time.Sleep(10 * time.Second)
				for _, site := range []console{east, one, two} {
					report := site.report("peak")
					assert.InDelta(t, 30, report.HeldS, 0.1, site.Location.Site)
					assert.Equal(t, command.Released, report.Command.Outcome, site.Location.Site)
				}
			})
		})
	}
}

func TestACallsReportOutlastsTheRetirementOfItsParts(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run(callPeak+" --release 1s", 0)
		two.CutOff.Store(true)
		time.Sleep(10 * time.Second)
		two.CutOff.Store(false)
		time.Sleep(10 * time.Second)
		east.run("release peak", 0)
		time.Sleep(10 * time.Second)
		want := east.report("peak")
		require.Greater(t, len(want.Sites[0].Parts), 1)
		one.RetireCommands()
		for _, site := range []console{east, one} {
			got := site.report("peak")
			assert.Len(t, got.Sites[0].Parts, len(want.Sites[0].Parts))
			assert.Equal(t, want.Intervals, got.Intervals)
		}
	})
}

func TestAReportMissesASiteThatWasRecoveredFromBeforeItsPartsEnd(t *testing.T) {
	const later = " --at 2000-01-01T00:00:20Z"
	for _, length := range []string{"10s" + later, "1h" + later, "20s", "1h"} {
		withSites(t, func(t *testing.T, east, one, two console) {
			east.run("curtail 1MW --area south --release 1s --id peak --no-wait --for "+length, 0)
			loseRecord := two.BackUp()
			time.Sleep(30 * time.Second)
			east.run("release peak", 0)
			time.Sleep(10 * time.Second)
			east.run("report peak", 0)
			loseRecord()
			time.Sleep(10 * time.Second)
			assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))
			assert.Regexp(t, "Missing +south-2", one.run("report peak", exitUnconfirmed))
		})
	}
}

func TestARecoveredGiverHearsOfAReplacementThatIsOver(t *testing.T) {
	for _, awayAtTheStart := range []bool{false, true} {
		withSites(t, func(t *testing.T, _, one, two console) {
			one.run(callPeak, 0)
			recoverGiver := one.BackUp()
			one.run(replacePeak+" --for 10s --at 2000-01-01T00:00:15Z", 0)
			if awayAtTheStart {
				one.Halt()
			}
			time.Sleep(30 * time.Second)
			recoverGiver()
			time.Sleep(5 * time.Second)
			one.holds()
			two.holds()
			assert.Regexp(t, "replaced +peak", one.run("status --commands", 0))
		})
	}
}

func TestAReplacementFromBeforeTheUpgradeNeedsNoGiver(t *testing.T) {
	withSites(t, func(_ *testing.T, east, one, _ console) {
		east.NotUpgraded.Store(true)
		east.run(callPeak, 0)
		east.run(replacePeak+" --for 1h --at 2000-01-01T00:00:20Z", 0)
		east.NotUpgraded.Store(false)
		time.Sleep(5 * time.Second)
		east.Halt()
		time.Sleep(20 * time.Second)
		one.holds("light@east-1")
	})
}

func TestACancelledReplacementIsTakenBackWhereItHadStarted(t *testing.T) {
	for _, length := range []string{"5s", "1h"} {
		for _, released := range []bool{false, true} {
			withSites(t, func(t *testing.T, east, one, two console) {
				east.run(callPeak, 0)
				east.run(replacePeak+" --at 2000-01-01T00:00:10Z --for "+length, 0)
				one.CutOff.Store(true)
				one.run("release light", exitUnconfirmed)
				time.Sleep(20 * time.Second)
				want := []string{"peak@east-1"}
				if released {
					east.run("release peak", exitUnconfirmed)
					want = nil
				}
				one.CutOff.Store(false)
				time.Sleep(10 * time.Second)
				one.holds(want...)
				two.holds(want...)
				assert.NotContains(t, east.run("status", 0), "its part of")
			})
		}
	}
}

func TestAGiverThatWasRecoveredFromBeforeAMoveReleasesEveryPart(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run(callPeak, 0)
		recoverGiver := east.BackUp()
		two.CutOff.Store(true)
		time.Sleep(10 * time.Second)
		require.NotZero(t, one.OpenParts()[0].Origin.Revision)
		recoverGiver()
		two.CutOff.Store(false)
		east.run("release peak", 0)
		one.holds()
		two.holds()
	})
}

func TestNoWarningOutlastsACallThatWasReleasedWhileTwoSitesWereDown(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		two.Halt()
		east.run(callPeak, exitUnconfirmed)
		east.Halt()
		one.run("release peak", exitUnconfirmed)
		two.Reboot(0)
		east.Reboot(0)
		time.Sleep(10 * time.Second)
		for _, site := range []console{east, one, two} {
			assert.NotContains(t, site.run("status", 0), "its part of")
			assert.Equal(t, command.Released, site.report("peak").Command.Outcome)
		}
	})
}

func TestAReportMissesASiteThatStartedEmptyInTheHold(t *testing.T) {
	withSites(t, func(t *testing.T, east, _, two console) {
		east.run("curtail 1MW --area south --release 1s --id peak --no-wait --for 1m", 0)
		time.Sleep(30 * time.Second)
		two.Wipe()
		time.Sleep(10 * time.Second)
		two.holds("peak@east-1")
		time.Sleep(30 * time.Second)
		assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))

		east.run("curtail 1MW --area south --release 1s --id next --no-wait --for 10s", 0)
		time.Sleep(20 * time.Second)
		east.run("report next", 0)
	})
}

func TestAReportMissesASiteThatRanOnAnOldCopyBeforeItsRecovery(t *testing.T) {
	withSites(t, func(t *testing.T, east, _, two console) {
		east.run("curtail 1MW --area south --release 1s --id peak --no-wait --for 1m", 0)
		time.Sleep(10 * time.Second)
		restore := two.Copy()
		time.Sleep(2 * time.Minute)
		east.run("report peak", 0)
		restore()
		two.Reboot(0)
		time.Sleep(time.Second)
		_, err := two.Node(two.Names[0]).Ledger.Apply(t.Context(), command.Entry{Restored: "a-gate"})
		require.NoError(t, err)
		assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))
		two.BackUp()()
		assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))
	})
}

func TestAGiverThatIsCutOffPastACallsEndHearsThatItsReplacementWasCancelled(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run("curtail 1MW --area south --for 1m --release 1s --id peak --no-wait", 0)
		east.run(replacePeak+" --at 2000-01-01T00:00:20Z --for 10s", 0)
		east.CutOff.Store(true)
		one.run("release light", exitUnconfirmed)
		time.Sleep(2 * time.Minute)
		east.CutOff.Store(false)
		time.Sleep(10 * time.Second)
		for _, site := range []console{east, one, two} {
			report := site.report("peak")
			assert.InDelta(t, 60, report.HeldS, 0.1, site.Location.Site)
			assert.Equal(t, command.Completed, report.Command.Outcome, site.Location.Site)
			assert.NotContains(t, site.run("status", 0), "its part of")
		}
	})
}

func TestAReportMissesASiteThatIsRecoveredAfterARestoreThatNoNodeNoticed(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run("curtail 1MW --area south --release 1s --id peak --no-wait --for 1m", 0)
		time.Sleep(10 * time.Second)
		restore := two.Copy()
		time.Sleep(2 * time.Minute)
		one.BackUp()()
		east.run("report peak", 0) // That recovery lost nothing.
		restore()
		two.Reboot(0)
		time.Sleep(5 * time.Second)
		missing := east.report("peak").Missing
		knownbug.Expect(t, "X9408", func(t knownbug.T) { assert.NotEmpty(t, missing, "before the recovery") })
		two.BackUp()()
		assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))
	})
}

func TestARecoveryThatLosesNothingLeavesAPastReportFinal(t *testing.T) {
	withSites(t, func(_ *testing.T, east, _, two console) {
		east.run("curtail 1MW --area south --release 0s --id peak --no-wait --for 23500ms", 0)
		time.Sleep(time.Minute)
		east.run("report peak", 0)
		two.BackUp()()
		east.run("report peak", 0)
	})
}
