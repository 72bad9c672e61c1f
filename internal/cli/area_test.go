package cli

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
)

const callPeak = "curtail 1MW --area south --for 1h --id peak --no-wait"

// console is an operator's command line at one site.
type console struct {
	*apitest.Site
	t *testing.T
}

// withSites runs a test on east-1, south-1 and south-2.
func withSites(t *testing.T, test func(t *testing.T, east, one, two console)) {
	synctest.Test(t, func(t *testing.T) {
		original := http.DefaultTransport
		defer func() { http.DefaultTransport = original }()
		sites := apitest.NewFleet(t, "east-1", "south-1", "south-2")
		test(t, console{sites[0], t}, console{sites[1], t}, console{sites[2], t})
	})
}

func (c console) try(line string) (stdout, problem string, code int) {
	http.DefaultTransport = c.HTTP.Transport
	c.t.Setenv("EBBGATE_DIR", "")
	c.t.Setenv("EBBGATE_CONTROLLERS", apitest.URL(c.Names[0]))
	c.t.Setenv("EBBGATE_TOKEN", c.Tokens[auth.Command])
	return verb(c.t, line)
}

func (c console) run(line string, wantCode int) (output string) {
	c.t.Helper()
	stdout, problem, code := c.try(line)
	assert.Equal(c.t, wantCode, code, "%s: %s%s", line, stdout, problem)
	return stdout + problem
}

// holds checks of which calls the site has open parts.
func (c console) holds(want ...string) {
	c.t.Helper()
	var names []string
	for _, part := range c.OpenParts() {
		names = append(names, part.Origin.ID+"@"+part.Origin.Giver)
	}
	assert.Equal(c.t, want, names, c.Location.Site)
}

func TestACallWhosePartsHaveMovedIsReleasedWithoutItsGiver(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run(callPeak, 0)
		two.CutOff.Store(true)
		time.Sleep(10 * time.Second)
		two.CutOff.Store(false)
		time.Sleep(time.Second)
		require.NotZero(t, two.OpenParts()[0].Origin.Revision)
		east.Halt()
		assert.Contains(t, one.run("release peak", exitUnconfirmed), "not yet confirmed by east-1:")
		one.holds()
		two.holds()
	})
}

func TestAReleaseStandsThoughASitesClockHadEndedItsPart(t *testing.T) {
	withSites(t, func(_ *testing.T, east, one, _ console) {
		east.run(callPeak, 0)
		one.Reboot(3 * time.Hour)
		time.Sleep(time.Second)
		east.run("release peak", 0)
		east.Halt()
		one.CutOff.Store(true)
		one.Skew.Store(0)
		time.Sleep(5 * time.Second)
		one.holds()
	})
}

func TestACallThatTheGiversClockEndedCanBeReleased(t *testing.T) {
	for _, corrected := range []bool{false, true} {
		withSites(t, func(t *testing.T, _, one, two console) {
			one.run(callPeak, 0)
			one.Reboot(3 * time.Hour)
			if time.Sleep(time.Second); corrected {
				one.Skew.Store(0)
				time.Sleep(5 * time.Second)
				assert.Regexp(t, "active +peak", one.run("status --commands", 0))
			}
			one.run("release peak", 0)
			two.holds()
			one.Skew.Store(0)
			time.Sleep(5 * time.Second)
			one.holds()
		})
	}
}

func TestACallThatWasGivenUnderAWrongClockKeepsItsLength(t *testing.T) {
	for _, skew := range []time.Duration{30 * time.Minute, -3 * time.Hour} {
		withSites(t, func(t *testing.T, _, one, two console) {
			one.run("curtail 1kW --for 10m --no-wait", 0)
			one.Reboot(skew)
			end := time.Now().Add(time.Hour)
			one.run(callPeak, map[bool]int{true: exitUnconfirmed}[skew < 0])
			one.Skew.Store(0)
			time.Sleep(10 * time.Second)
			for _, site := range []console{one, two} {
				require.Len(t, site.OpenParts(), 1)
				assert.WithinDuration(t, end, site.OpenParts()[0].End, time.Second)
			}
		})
	}
}

func TestAReleaseThatWasHalfSentIsFinishedByAnotherSite(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		withSites(t, func(t *testing.T, east, one, two console) {
			east.run(callPeak, 0)
			two.CutOff.Store(true)
			east.run("release peak", exitUnconfirmed)
			if east.Halt(); repeated {
				assert.Contains(t, one.run("release peak", exitUnconfirmed), "south-2 may still hold its part")
			}
			two.CutOff.Store(false)
			time.Sleep(3 * time.Second)
			two.holds()
			one.run("release peak", 0)
		})
	}
}

func TestAReleaseNeverGuessesBetweenAnEndedCommandAndACallWithItsID(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		one.run("curtail 1kW --for 1s --id peak --no-wait", 0)
		time.Sleep(2 * time.Second)
		east.run(callPeak, 0)
		assert.Contains(t, one.run("release peak", 1), "peak@south-1 or peak@east-1")
		two.holds("peak@east-1")
		one.run("release peak@east-1", 0)
		one.holds()
		two.holds()
	})
}

func TestTwoCallsWithOneIDAreToldApart(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		east.run(callPeak, 0)
		east.Halt()
		time.Sleep(time.Second)
		one.run(callPeak, 0)
		assert.Contains(t, one.run("release peak", 1), "peak@south-1 or peak@east-1")
		assert.Contains(t, two.run("release peak", 1), "peak@south-1 or peak@east-1")
		assert.Contains(t, one.run("release", 1), "2 commands are in force")
		one.run("release peak@south-1", 0)
		two.holds("peak@east-1")
		one.run("release peak@east-1", exitUnconfirmed)
		one.holds()
		two.holds()
	})
}

func TestAReleaseOutlastsTheRecoveryOfAnySite(t *testing.T) {
	for recovered := range 2 {
		withSites(t, func(t *testing.T, _, one, two console) {
			one.run(callPeak, 0)
			recoverSite := []console{one, two}[recovered].BackUp()
			one.run("release peak", 0)
			recoverSite()
			time.Sleep(3 * time.Second)
			one.holds()
			two.holds()
			assert.Regexp(t, "released +peak", one.run("status --commands", 0))
		})
	}
}

func TestACallThatARecoveryLostCanBeGivenAgainAndReleased(t *testing.T) {
	withSites(t, func(t *testing.T, _, one, two console) {
		recoverGiver := one.BackUp()
		one.run(callPeak, 0)
		recoverGiver()
		time.Sleep(3 * time.Second)
		assert.Contains(t, one.run("status", 0), "south-2 holds a part of peak")
		one.run(callPeak, 0)
		require.Len(t, two.OpenParts(), 1)
		assert.Equal(t, one.OpenParts()[0].End, two.OpenParts()[0].End)
		one.run("release peak", 0)
		two.holds()
	})
}

func TestAPartsBaselineEndsWhenItsCallWasGiven(t *testing.T) {
	for _, flags := range []string{"", " --at 1999-12-31T23:30Z"} {
		withSites(t, func(t *testing.T, east, one, two console) {
			two.Reboot(time.Minute)
			east.run(callPeak+flags, 0)
			assert.Less(t, one.OpenParts()[0].WaitedS, 1.0)
			assert.Less(t, two.OpenParts()[0].WaitedS, 1.0, "although its clock is ahead")
		})
	}
}

func TestASiteWhoseClockIsBehindHidesNoShortfall(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		one.Reboot(-time.Minute)
		two.Reboot(-time.Minute)
		assert.Contains(t, east.run("curtail 1MW --area south --for 1h --id now", 0), "1000 kW of 1000 kW")
		east.run("release now", 0)
		east.run(callPeak+" --at "+time.Now().Add(10*time.Second).UTC().Format(time.RFC3339), 0)
		time.Sleep(15 * time.Second)
		assert.Contains(t, east.run("status --fleet", 0), "with a shortfall of 1000 kW")
		assert.Regexp(t, "south-1 counts as 500.0 kW short.*the clocks of the site south-1 are -60 s", east.run("status", 0))
	})
}

func TestEveryPartThatIsNotConfirmedIsWarnedOf(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, _ console) {
		east.run("curtail 20MW --limit --area south --for 1h --id cap", 0)
		one.run("release", 0)
		time.Sleep(3 * time.Second)
		assert.Contains(t, east.run("status", 0), "south-1 does not confirm its part of cap")
		assert.Contains(t, one.run("status --fleet", 0), "cap: stay under", "the call goes on")
	})
}

func TestAScheduledReplacementNeedsNoGiver(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		withSites(t, func(_ *testing.T, east, one, _ console) {
			east.run(callPeak, 0)
			east.run("curtail 200kW --area south --for 1h --id light --replaces peak --at 2000-01-01T00:00:30Z", 0)
			if east.CutOff.Store(true); cancelled {
				east.run("release light", exitUnconfirmed)
			}
			time.Sleep(35 * time.Second)
			one.holds("light@east-1")
			east.CutOff.Store(false)
			time.Sleep(5 * time.Second)
			one.holds(map[bool]string{false: "light@east-1", true: "peak@east-1"}[cancelled])
		})
	}
}

func TestAGiversWrongClockReplacesNothingEarly(t *testing.T) {
	withSites(t, func(_ *testing.T, _, one, two console) {
		one.run(callPeak, 0)
		one.run("curtail 200kW --area south --for 1h --id light --replaces peak --at 2000-01-01T00:20Z", 0)
		one.Reboot(30 * time.Minute)
		time.Sleep(5 * time.Second)
		two.holds("peak@south-1", "light@south-1")
		one.Skew.Store(0)
		time.Sleep(5 * time.Second)
		one.holds("peak@south-1", "light@south-1")
		two.holds("peak@south-1", "light@south-1")
	})
}

func TestAReportMissesASiteThatLostItsRecord(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, two console) {
		loseRecord := two.BackUp()
		east.run("curtail 1MW --area south --for 10s --release 1s --id peak", 0)
		time.Sleep(20 * time.Second)
		east.run("report peak", 0)
		loseRecord()
		assert.Regexp(t, "Missing +south-2", east.run("report peak", exitUnconfirmed))
		assert.Regexp(t, "Missing +south-2", one.run("report peak", exitUnconfirmed))
	})
}

func TestAScheduledCallThatIsOutOfReachIsWarnedOf(t *testing.T) {
	withSites(t, func(t *testing.T, east, _, _ console) {
		assert.NotContains(t, east.run(callPeak+" --at 2000-01-02T00:00Z", 0), "Warning")
		assert.Contains(t, east.run("curtail 5MW --area south --for 1h --id deep --at 2000-01-01T00:10Z", 0), "looks out of reach")
		assert.Contains(t, east.run("status", 0), "deep is due soon, and the cut of 5000.0 kW looks out of reach")
	})
}

func TestANewCallUnderAnIDThatARecoveryForgotIsNotDroppedInSilence(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		withSites(t, func(t *testing.T, east, _, _ console) {
			recoverGiver := east.BackUp()
			east.run(callPeak, 0)
			east.run("release peak", 0)
			east.CutOff.Store(unheard)
			if recoverGiver(); !unheard {
				assert.Contains(t, east.run(callPeak, 1), "give a new id")
				return
			}
			east.run(callPeak, exitUnconfirmed)
			east.CutOff.Store(false)
			time.Sleep(5 * time.Second)
			assert.Contains(t, east.run("status", 0), "south-1 has not taken its part of peak")
			east.run("release peak", 0)
		})
	}
}

func TestACallOutlastsAReplacementThatWasCancelledWhileItsGiverWasCutOff(t *testing.T) {
	withSites(t, func(t *testing.T, east, one, _ console) {
		east.run(callPeak, 0)
		east.run("curtail 200kW --area south --for 1h --id light --replaces peak --at 2000-01-01T00:00:10Z", 0)
		east.CutOff.Store(true)
		one.run("release light", exitUnconfirmed)
		time.Sleep(15 * time.Second)
		one.holds("peak@east-1")
		east.CutOff.Store(false)
		time.Sleep(5 * time.Second)
		one.holds("peak@east-1")
		assert.Regexp(t, "active +peak", east.run("status --commands", 0))
	})
}
