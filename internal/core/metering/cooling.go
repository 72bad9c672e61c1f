package metering

// steepRiseS is how recent a rise in work must be for a plant that is quicker than the config says to explain a reading.
const steepRiseS = 30.0

// quickenCooling puts a high reading down to cooling, as far as the plant has yet to follow a steep rise in work.
//
// The config's lag is a guess, and fans can follow load within seconds. If such a rise were taken for other load, the floor would
// then sink for minutes, as the model's cooling caught up. A cut in that time would not count that sinking, and would go too deep.
// Other load that comes on during the rise is mistaken for cooling, but only until the plant's real rise shows in the floor.
// Nothing is put down to cooling while a command holds the site back, since its baseline has been taken apart already.
func (e *Estimator) quickenCooling(r *reading) {
	if e.heldBack || !e.Floor.Fixed || !r.watched {
		return
	}
	before, _ := e.history.at(r.AtS - steepRiseS)
	then, share := r.then.Work, e.site.CoolingShare
	pendingKW, bandKW := share*(then.NowKW-max(then.CooledKW, before.Work.NowKW)), e.Meter.bandKW(r.KW)
	riseKW := r.unexplainedKW()
	if pendingKW < bandKW || riseKW < noiseShare*r.KW || riseKW > pendingKW+bandKW {
		return
	}
	cooledKW := min(riseKW, pendingKW) / share
	later := e.history.since(r.AtS - apartS)
	for at := range later {
		later[at].Work.CooledKW += cooledKW
	}
	e.Work.CooledKW += cooledKW
	r.then.Work.CooledKW += cooledKW
	r.missKW -= share * cooledKW
}
