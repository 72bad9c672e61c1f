package settlement_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

func areaTime(seconds int) time.Time { return time.Date(2030, 1, 1, 0, 0, seconds, 0, time.UTC) }

func heldCut(id string, kw float64, fromS, toS int) command.Command {
	return command.Command{
		Request: command.Request{ID: id, Area: "south", CutKW: &kw, ForS: 100}, ClockScale: 1, Outcome: command.Completed,
		Start: areaTime(fromS), StartedAt: areaTime(fromS), End: areaTime(toS), Baseline: command.Frozen{KW: 1000, Source: command.FromMeter},
	}
}

// delivering is the evidence of a site that cuts just what each of its parts asks.
func delivering(site string, parts ...command.Command) settlement.SiteEvidence {
	e := settlement.SiteEvidence{Site: site, Revisions: parts, At: areaTime(200)}
	for second := -30; second < 160; second++ {
		kw := 1000 + 0.001*float64(second%2)
		for _, part := range parts {
			if !areaTime(second).Before(part.Start) && areaTime(second).Before(part.End) {
				kw -= *part.CutKW
			}
		}
		e.Record.Samples = append(e.Record.Samples, command.Sample{AtMS: areaTime(second).UnixMilli(), KW: kw, Verdict: metering.Verdict{State: metering.OK}})
	}
	return e
}

func settleArea(t *testing.T, call command.Command, sites ...settlement.SiteEvidence) (r *settlement.AreaReport, verdicts string) {
	call.Parts = make([]command.Part, len(sites))
	r, err := settlement.NewArea(settlement.Input{Command: call, At: areaTime(200)}, sites)
	require.NoError(t, err)
	var letters []byte
	for _, row := range r.Intervals {
		letters = append(letters, row.Verdict[0])
	}
	_, err = r.WriteFiles(t.TempDir())
	require.NoError(t, err)
	return r, string(letters)
}

func TestAnAreasReportCountsEachSecondOfEachSiteOnce(t *testing.T) {
	sites := []settlement.SiteEvidence{
		delivering("a", heldCut("a0", 180, 0, 45), heldCut("a1", 260, 45, 100)), delivering("b", heldCut("b0", 180, 0, 45), heldCut("b1", 100, 45, 130)),
	}
	r, verdicts := settleArea(t, heldCut("call", 360, 0, 100), sites...)
	assert.Equal(t, "mmmmmmmmmm", verdicts)
	assert.InDelta(t, 10, *r.DeliveredKWh, 1e-3, "a part that outlasts the call counts only until the call's end")
	assert.InDelta(t, 10, *r.Sites[0].DeliveredKWh+*r.Sites[1].DeliveredKWh, 1e-3)
	assert.InDelta(t, 1, *r.T90S, 0)
	assert.True(t, r.Final)

	for limitKW, want := range map[float64]string{1641: "mmmmmmmmmm", 1639: "ssssssssss"} {
		call := heldCut("call", 0, 0, 100)
		call.CutKW, call.LimitKW = nil, &limitKW
		_, verdicts = settleArea(t, call, sites...)
		assert.Equal(t, want, verdicts)
	}
}

func TestAnAreasReportClaimsNothingWithoutEvidence(t *testing.T) {
	call, ample := heldCut("call", 360, 0, 100), delivering("a", heldCut("a0", 360, 0, 100))
	silent := settlement.SiteEvidence{Site: "b", Trouble: "<b>it does not answer"}
	r, verdicts := settleArea(t, call, ample, silent)
	assert.Equal(t, "iiiiiiiiii", verdicts, "the missing site may have risen")
	assert.Equal(t, []string{"b"}, r.Missing)
	assert.False(t, r.Final)
	assert.Nil(t, r.T90S)
	var page strings.Builder
	require.NoError(t, r.WriteHTML(&page))
	assert.Contains(t, page.String(), "Nothing is claimed for b")
	assert.NotContains(t, page.String(), "<b>")

	late := delivering("b", heldCut("b0", 36, 30, 100))
	late.Record.Samples = slices.Delete(late.Record.Samples, 30+80, 30+100)
	r, verdicts = settleArea(t, call, ample, late)
	assert.Equal(t, "iiimmmmmii", verdicts)
	assert.InDelta(t, 10.5, *r.DeliveredKWh, 0.01)
	assert.Contains(t, r.Cautions[0], "b had no part in force for 30 s")

	call.CutKW, call.LimitKW = nil, new(1700.0)
	r, verdicts = settleArea(t, call, ample, silent)
	assert.Equal(t, "iiiiiiiiii", verdicts)
	assert.Nil(t, r.TargetKW)
}
