package score

import (
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// Rests says what became of the machines that were switched off. To rest is no fault, so it excuses no lateness,
// second run or refusal. Only a machine that is stuck is no room for a request.
type Rests struct {
	SwitchedOff int `json:"switched_off"`
	// Woken ones served again, and Stuck ones never got past their boot.
	Woken int `json:"woken"`
	Stuck int `json:"stuck"`
	// MostAtOnce were out of service at one time, and LeftOut still were when the records ended.
	MostAtOnce int `json:"most_at_once"`
	LeftOut    int `json:"left_out"`
}

type rests struct {
	Rests
	run   *record.Run
	found *findings
	// byMachine has only the machines that have been switched.
	byMachine map[int]*restsOfMachine
	// turns has each time at which a machine was ordered off or began to boot. workS has each pool's new work in each workSpanS.
	turns []switchTurn
	workS [larkspur.PoolCount][]float64
}

type restsOfMachine struct {
	state switchboard.State
	// ordersS has each time at which the machine was switched off while it was on.
	ordersS []float64
}

func (r *rests) note(s record.Switch) {
	m := r.byMachine[s.Machine]
	if m == nil {
		m = &restsOfMachine{state: switchboard.On}
		r.byMachine[s.Machine] = m
	}
	r.noteTurn(s, m.state)
	switch {
	case s.State == m.state:
	case m.state == switchboard.On:
		r.SwitchedOff, r.LeftOut, m.ordersS = r.SwitchedOff+1, r.LeftOut+1, append(m.ordersS, s.AtS)
	case s.State == switchboard.On:
		r.Woken, r.LeftOut = r.Woken+1, r.LeftOut-1
	case s.State == switchboard.Stuck:
		r.Stuck++
	}
	m.state, r.MostAtOnce = s.State, max(r.MostAtOnce, r.LeftOut)
	if s.GateKilled {
		r.found.add(OffInUse, "machine %d went off at %.2f s, before its gate had passed on the answers that it kept", s.Machine, s.AtS)
	}
}

// of is nil for an instance whose machine has never been switched, or is at another site.
func (r *rests) of(instance record.Instance) *restsOfMachine {
	if len(r.byMachine) == 0 || r.run.Machines == 0 || instance.Site != "" {
		return nil
	}
	return r.byMachine[r.run.Fleet().MachineOf(instance.Pool, instance.Index)]
}

func (r *rests) stuck(instance record.Instance) bool {
	m := r.of(instance)
	return m != nil && m.state == switchboard.Stuck
}

// check finds out whether a run's machine was switched off before the run ended, or after that and before takenS,
// when its client had the last of it. An engine that was killed logs no end, and its run was over with the fault.
func (r *rests) check(id uint64, run *engineRun, takenS float64) {
	m := r.of(run.Instance)
	if m == nil || run.endS == 0 {
		return
	}
	for _, orderS := range m.ordersS {
		if run.startS <= orderS && orderS <= max(run.endS, takenS) {
			how := map[bool]string{true: "running on", false: "kept for its client by the gate of"}[orderS <= run.endS]
			r.found.add(OffInUse, "request %d was %s %s instance %d when that machine was switched off at %.2f s", id, how, run.Pool, run.Index, orderS)
		}
	}
}

// checkRequest checks each of a request's runs. Only the last one's answer can still be on its way to the client.
func (r *rests) checkRequest(request *record.Request, runs []engineRun) {
	for i := range runs {
		takenS := 0.0
		if i == len(runs)-1 {
			takenS = request.EndS
		}
		r.check(request.ID, &runs[i], takenS)
	}
}

func (r *rests) report() *Rests {
	if r.SwitchedOff == 0 {
		return nil
	}
	return new(r.Rests)
}

func (p *page) rests(r *Rests) {
	if r != nil {
		p.line("Rests     %d machines switched off, %d at most at once; %d woke, %d got stuck, and %d were out at the end",
			r.SwitchedOff, r.MostAtOnce, r.Woken, r.Stuck, r.LeftOut)
	}
}
