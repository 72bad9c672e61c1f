// Package keytable is the state machine that keeps each caller's idempotency key to one answer. It does no I/O:
// the key table's Raft group applies it to its log, and virtual time applies it directly.
//
// A key's Record names the one run that may become its answer. A router has three duties:
//
//	Before it                          it needs Done for
//	starts a key's first run           Claim
//	starts a run in place of another   Move
//	sends a client an answer's end     Finish
//
// Only the current run can be finished, and a finished run stays current for KeepS, so all clients that get a whole
// answer in that time get the same one. A router that wrongly takes a run for dead can cost its readers an error,
// but never a second answer. The one exception harms nobody: a later Try of a call may replace a run that only that
// call's earlier tries have finished, because the client has given those tries up.
//
// Any Op may be lost, late or repeated, so a router that does not learn an outcome sends the same Op again.
// Time passes only by Tick, which is in the log too, so every replica drops a record at the same point.
package keytable
