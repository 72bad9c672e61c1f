package e2e_test

import (
	"testing"

	"github.com/go-rod/rod/lib/launcher"
)

func TestTheDashboardCallsAndReleasesAnArea(t *testing.T) {
	if _, found := launcher.LookPath(); !found {
		t.Skip("needs Chromium or Chrome")
	}
	f := startTwoAreas(t, 1)
	b := openTab(t, f.giver, f.giver.Controllers[0].URL+"/#token="+f.giver.OperatorToken)
	b.sees("#site-table", `(?s)south-1.*south-2.*east-1\s+east\s+normal`)
	b.click("#call")
	b.find("#area").MustSelect("All sites in south")
	b.enter("#cut", "4kW")
	b.enter("#hold", "1h")
	b.sees("#preview", `(?s)Beyond the offers.*south-2\s*cuts`)
	b.click("#review")
	b.sees("#confirm-title", "Start a cut of 4 kW in the area south")
	b.click("#confirm")
	b.sees("#area-calls", `(?s)Cut of 4 kW in the area south.*south-1.*yes.*south-2.*yes`)
	b.sees("#active h3", "as this site's part for the area south")
	heal := f.isolateOther()
	b.sees("#site-table", `south-2\s+south\s+.*(answer|reached)`)
	opened := b.Timeout(patience).MustWaitOpen()
	b.click("#area-calls .report")
	report := tab{opened(), t}
	report.sees("body", `(?s)Nothing is claimed for south-2.*in the area south.*area:south-1:.*incomplete`)
	report.capture("area-report")
	report.MustClose()
	b.MustActivate()
	b.capture("area")
	heal()
	b.click("#area-calls .end")
	b.sees("#confirm-title", "Release the cut of 4 kW in the area south early")
	b.click("#confirm")
	b.sees("#past h3", "(?is)part for the area south.*released")
}
