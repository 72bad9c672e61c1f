// Package rest decides which emptied machines are switched off, and when they wake. It does no I/O.
//
// A machine goes through these states, and may turn back from the first two:
//
//	closing    takes only last resorts while its answers end. Only the leader knows of this
//	clearing   is in the ledger and takes nothing. Its gate passes on what it keeps, and confirms that
//	stopping   has been ordered off
//	off        has been read to be off, and its gate is silent
//	waking     has been ordered on, or its time to wake has come
//	stuck      has been waking for too long, and is no longer counted on
//
// # Parts
//
//	Record    the ledger's list of the machines that are out of service, changed one Change at a time (record.go)
//	Orders    what that record asks of the operator's hook, which answers with Readings (hook.go)
//	Latch     the gate's side: it takes no work from when it is asked to clear (latch.go)
//	Reserve   how many of a pool's instances stay awake (reserve.go)
//	Steward   the leader's side, which chooses machines and proposes each Change (steward.go, round.go, wake.go, feeds.go)
//
// # What must hold
//
//   - A machine is ordered off only by the Record, and only after its gate has confirmed this very rest.
//   - A machine in the Record gets no work. One that was ordered off leaves it only when no such order can still act.
//   - Every machine in the Record counts as out, whatever the hook says. So no reading can thin the reserve.
//   - No decision of safety rests on a reading. A slow or lying hook costs power or time.
//
// See journal/resting-machines.md.
package rest
