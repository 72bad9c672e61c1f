package meter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// The facility has each machine's power switch, which outlives the machine's processes. Times are site seconds, as clock.NowS gives them.
//
//	GET  /switches/NAME        a switchboard.Reading, which is all that a hook may read
//	POST /switches/NAME        takes a switchboard.Order
//	GET  /switches/NAME/truth  a switchboard.Truth. With ?since_s=, it waits until that is not the truth's own

func (m *Meter) buildSwitches() {
	m.switches = switchboard.New(m.config.Rest, m.config.Seed, func(number int, _ switchboard.Truth) {
		switched := m.bySwitch[number]
		close(switched.changed)
		switched.changed = make(chan struct{})
	})
	m.HandleFunc("GET /switches/{machine}", m.serveSwitch(func(w http.ResponseWriter, _ *http.Request, switched *machine) {
		var reading switchboard.Reading
		m.withSwitches(func(float64) { reading = m.switches.Read(switched.number) })
		writeJSON(w, reading)
	}))
	m.HandleFunc("POST /switches/{machine}", m.serveSwitch(func(w http.ResponseWriter, r *http.Request, switched *machine) {
		knobs.Handler(func(call switchCall) error { return m.obey(switched, call) }).ServeHTTP(w, r)
	}))
	m.HandleFunc("GET /switches/{machine}/truth", m.serveSwitch(m.serveTruth))
}

// switchCall is an order that must say which way it goes, so that an empty body switches nothing off.
type switchCall struct {
	switchboard.Order
	On *bool `json:"on"`
}

func (m *Meter) obey(switched *machine, call switchCall) error {
	switch {
	case call.On == nil:
		return errors.New("on: is missing, and must be true or false")
	case call.WakeAtS < 0:
		return fmt.Errorf("wake_at_s: is %v, but must not be negative", call.WakeAtS)
	}
	call.Order.On = *call.On
	m.withSwitches(func(nowS float64) { m.switches.Switch(nowS, switched.number, call.Order) })
	return nil
}

// addSwitch is called with the lock held.
func (m *Meter) addSwitch(joined *machine, hello Hello) {
	joined.number = m.switches.Add(switchboard.Machine{ID: xxhash.Sum64String(hello.Name), Accelerators: hello.Accelerators, IdleW: hello.IdleW})
	joined.changed, m.bySwitch = make(chan struct{}), append(m.bySwitch, joined)
}

// restingDraw is what a machine's switch, and any copy of its blocks, add to its power. The caller holds the lock.
func (m *Meter) restingDraw(of *machine) switchboard.Draw {
	draw := m.switches.DrawOf(of.number)
	if m.tier != nil && m.switches.Truth(of.number).CopiesBlocks {
		draw.HostW += m.tier.CopyingW(of.Hello.Name)
	}
	return draw
}

// withSwitches runs do under the lock, with the board brought up to now.
func (m *Meter) withSwitches(do func(nowS float64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	nowS := m.config.Clock.NowS()
	m.switches.AdvanceTo(nowS)
	do(nowS)
}

func (m *Meter) serveSwitch(serve func(http.ResponseWriter, *http.Request, *machine)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		m.mu.Lock()
		switched := m.machines[r.PathValue("machine")]
		m.mu.Unlock()
		if switched == nil {
			http.Error(w, "no machine of that name has joined", http.StatusNotFound)
			return
		}
		serve(w, r, switched)
	}
}

// truthWait bounds a wait for a change, in real time, so that a follower finds out if its connection has died.
const truthWait = 20 * time.Second

func (m *Meter) serveTruth(w http.ResponseWriter, r *http.Request, switched *machine) {
	var truth switchboard.Truth
	var changed <-chan struct{}
	read := func(float64) { truth, changed = m.switches.Truth(switched.number), switched.changed }
	if m.withSwitches(read); r.URL.Query().Get("since_s") == fmt.Sprint(truth.SinceS) {
		select {
		case <-changed:
		case <-time.After(truthWait):
		case <-r.Context().Done():
		case <-m.stopped:
		}
		m.withSwitches(read)
	}
	writeJSON(w, truth)
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // the client has gone
}

// SwitchURL is where a hook switches and reads a machine of the facility at base.
func SwitchURL(base, machine string) string {
	return knobs.Join(base, "switches/"+url.PathEscape(machine))
}

// Switch gives a machine's switch an order.
func Switch(ctx context.Context, base, machine string, order switchboard.Order) error {
	return knobs.Post(ctx, SwitchURL(base, machine), order)
}

// ReadSwitch returns what a hook can read of a machine.
func ReadSwitch(ctx context.Context, base, machine string) (reading switchboard.Reading, err error) {
	err = knobs.Get(ctx, SwitchURL(base, machine), &reading)
	return reading, err
}

// FollowSwitch calls follow with each state that a machine is found in after On, until ctx ends or follow fails.
// A slow follower can miss a state, so follow must act on the state that it is given, and not on the change.
func FollowSwitch(ctx context.Context, base, machine string, follow func(switchboard.Truth) error) error {
	const retryPeriod = 200 * time.Millisecond
	for known := (switchboard.Truth{State: switchboard.On}); ctx.Err() == nil; {
		var now switchboard.Truth
		asking, cancel := context.WithTimeout(ctx, 2*truthWait)
		err := knobs.Get(asking, SwitchURL(base, machine)+"/truth?since_s="+url.QueryEscape(fmt.Sprint(known.SinceS)), &now)
		cancel()
		if err != nil || now == known { // the facility is not up yet, has yet to hear of the machine, or is stopping
			clock.Wait(ctx, retryPeriod)
			continue
		}
		if known = now; ctx.Err() == nil {
			if err := follow(now); err != nil {
				return err
			}
		}
	}
	return nil
}
