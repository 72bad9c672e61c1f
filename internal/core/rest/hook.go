package rest

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// BeginOffS is how long after it was recorded an order to switch off may still be begun.
const BeginOffS = 120.0

// Orders is all that the ledger asks of the hook's side. Each replaces the last, so it may be sent at any time, and again.
// Its times count from when it was made, in the planner's seconds, so that the two sides need no common clock.
//
// The hook's side must keep these rules:
//
//   - It ignores Orders that are older than some that it has had.
//   - It begins to switch a machine off at most once for each Rest, and never after BeginInS.
//   - It wakes a machine at WakeInS, whether or not it hears more. That ends the Rest, even if later Orders renew it.
//   - It wakes a machine that it has switched off and that is no longer listed, as after the ledger's recovery.
type Orders struct {
	// Epoch and Revision are the ledger's, and put Orders in order.
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision"`
	// Machines are in order of name.
	Machines []Order `json:"machines"`
}

// Order is for one machine, by its gate's name.
type Order struct {
	Machine string `json:"machine"`
	// Rest tells this rest from the machine's others in the same Epoch. It rises.
	Rest uint64 `json:"rest"`
	// Off asks for a graceful shutdown. Without it the machine is to be on, and the rest of the fields are zero.
	Off      bool    `json:"off"`
	BeginInS float64 `json:"begin_in_s,omitempty"`
	WakeInS  float64 `json:"wake_in_s,omitempty"`
}

// Older reports whether the orders came before some others.
func (o *Orders) Older(other *Orders) bool {
	return cmp.Or(cmp.Compare(o.Epoch, other.Epoch), cmp.Compare(o.Revision, other.Revision)) < 0
}

// Orders is what the record asks at a time. A leader sends them whenever the record changes, and about once a second.
func (r *Record) Orders(epoch uint64, now time.Time, settings Settings) Orders {
	orders, scale := Orders{Epoch: epoch, Revision: r.Number(), Machines: []Order{}}, settings.WithDefaults().ClockScale
	for _, name := range slices.Sorted(maps.Keys(r.All())) {
		rest := r.Machines[name]
		order := Order{Machine: name, Rest: rest.ID}
		switch {
		case rest.State == Clearing:
			continue
		case rest.State.orderedOff() && now.Before(r.WakeAt):
			order.Off = true
			order.BeginInS, order.WakeInS = max(BeginOffS-now.Sub(rest.OrderedAt).Seconds()*scale, 0), r.WakeAt.Sub(now).Seconds()*scale
		}
		orders.Machines = append(orders.Machines, order)
	}
	return orders
}

// Power is what a machine's management controller shows. It is on from the start of a boot to the end of a shutdown.
type Power string

// The readings. The zero value is none yet, or one that failed.
const (
	PowerUnknown Power = ""
	PowerOn      Power = "on"
	PowerOff     Power = "off"
)

// Readings is the hook's side's answer to Orders. Each replaces the last. An empty one still shows that the hook's side is there,
// and no rest begins while it is not.
type Readings struct {
	Machines []Reading `json:"machines"`
}

// Reading is the latest of one machine in the Orders.
type Reading struct {
	Machine string `json:"machine"`
	// Rest is that of the Order that it follows.
	Rest  uint64 `json:"rest"`
	Power Power  `json:"power"`
	// Over is set once the hook's side has ended the rest: it has begun to wake the machine, or has given up switching it off.
	Over bool `json:"over,omitempty"`
	// Problem is the hook's last error, for status. It is empty once a later call has worked.
	Problem string `json:"problem,omitempty"`
}
