package forecast

import (
	"fmt"
	"math"
)

// Trace gives the parts of a curve's FirmKW.
func (f *Forecaster) Trace(c *Curve, baselineKW float64) string {
	held := HorizonAt(HeldFromS)
	return fmt.Sprintf("fewest %d old10 %.0f old30 %.0f cut10 %.0f cut30 %.0f cut90 %.0f sd %.1f/%.1f noise %.1f factor %.1f pile %.0f bias %.0f",
		f.Fewest(nil, held).Busy[0], f.drains[0][HorizonAt(DeadlineS)].of(1<<30).busy, f.drains[0][held].of(1<<30).busy,
		baselineKW-c.At(DeadlineS).Mean, baselineKW-c.At(HeldFromS).Mean, baselineKW-c.At(HeldForS).Mean,
		c.Power[HorizonAt(DeadlineS)].Deviation(), c.Power[held].Deviation(), math.Sqrt(c.Noise[held]), f.Errors.factor(), c.pileUpKW, f.Errors.BiasW[0]/1000)
}
