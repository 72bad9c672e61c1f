package metering

import "math"

// Draw is the accelerators' power by the model, as the gates' reports give it.
type Draw struct {
	// SilentAccelerators are those of them whose gate or engine does not answer.
	Accelerators, SilentAccelerators int
	// AcceleratorW is that of the present load. RecentW is the mean between the gates' last two reports, which misses no brief request.
	AcceleratorW, RecentW float64
	// Guessed is set while most machines have yet to report, so that the rest is no account of the site.
	Guessed bool
	// IdleW is the profiles' idle power.
	IdleW float64
	// SilentLessW and SilentMoreW are how much less or more silent instances could draw than is assumed for them.
	SilentLessW, SilentMoreW float64
	// RestingW is the part of SilentLessW that belongs to machines which have been ordered off, with their hosts.
	// OffW is the part of that for those which have been off for long enough for a meter to show it.
	RestingW, OffW float64
	// SilentVariance is that of their draw, in watts, as they empty and fill unseen.
	SilentVariance float64
	// HungW is what hung engines with no sensor are assumed to draw above idle.
	HungW float64
	// AbsentW is the same for machines that are silent while others are heard.
	AbsentW float64
	// UnidentifiedW is foreign work that a second gate may also report as its own, and CohostedW. That is work which may be on the
	// accelerators of a busier engine on the same host. Only a whole site's draw has these.
	UnidentifiedW, CohostedW float64
	// StrandedW is what it would add to wake the instances that have just been found on an island.
	StrandedW float64
	// ReturnedW is what instances that have just ended a silence, of up to ReturnedAfterS, draw beyond what was assumed.
	ReturnedW, ReturnedAfterS float64
}

// Add adds another pool's draw.
func (d *Draw) Add(other Draw) {
	d.Accelerators += other.Accelerators
	d.SilentAccelerators += other.SilentAccelerators
	d.AcceleratorW += other.AcceleratorW
	d.RecentW += other.RecentW
	d.IdleW += other.IdleW
	d.SilentLessW += other.SilentLessW
	d.SilentMoreW += other.SilentMoreW
	d.SilentVariance += other.SilentVariance
	d.RestingW += other.RestingW
	d.OffW += other.OffW
	d.HungW += other.HungW
	d.AbsentW += other.AbsentW
	d.StrandedW += other.StrandedW
	d.ReturnedW += other.ReturnedW
	d.ReturnedAfterS = max(d.ReturnedAfterS, other.ReturnedAfterS)
}

// Times is a share of a draw, for an instance whose other accelerators count elsewhere.
func (d Draw) Times(share float64) Draw {
	for _, count := range []*int{&d.Accelerators, &d.SilentAccelerators} {
		*count = int(math.Round(share * float64(*count)))
	}
	for _, watts := range []*float64{
		&d.RestingW, &d.OffW,
		&d.AcceleratorW, &d.RecentW, &d.IdleW, &d.SilentLessW, &d.SilentMoreW, &d.SilentVariance, &d.HungW, &d.AbsentW, &d.StrandedW, &d.ReturnedW,
	} {
		*watts *= share
	}
	return d
}

func (d *Draw) size() Size { return Size{Accelerators: d.Accelerators, IdleW: d.IdleW} }

func (d *Draw) workKW() float64 { return (d.AcceleratorW - d.IdleW) / 1000 }

func (d *Draw) recentKW() float64 { return (d.RecentW - d.IdleW) / 1000 }

func (d *Draw) wanderKW() float64 { return math.Sqrt(d.SilentVariance) / 1000 }

func (d *Draw) silent() leeway {
	return leeway{LessKW: d.SilentLessW / 1000, MoreKW: d.SilentMoreW / 1000}
}

// leeway is how much less or more than a figure the truth could be.
type leeway struct {
	_              struct{} `cbor:",toarray"`
	LessKW, MoreKW float64
}

func (l leeway) clamp(kw float64) float64  { return min(max(kw, -l.LessKW), l.MoreKW) }
func (l leeway) beyond(kw float64) float64 { return kw - l.clamp(kw) }

func (l leeway) widest(other leeway) leeway {
	return leeway{LessKW: max(l.LessKW, other.LessKW), MoreKW: max(l.MoreKW, other.MoreKW)}
}

// shareOf is how much of another leeway this one covers, as machines fall silent or report again.
func (l leeway) shareOf(other leeway) float64 {
	spanKW, otherKW := l.LessKW+l.MoreKW, other.LessKW+other.MoreKW
	if spanKW < otherKW {
		return spanKW / otherKW
	}
	return 1
}
