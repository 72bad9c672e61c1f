// Package keygroup keeps the key table on the voting controllers, as a Raft group of its own, and has the routers' Client.
//
// The group shares the ledger's hosts, ports and data directory, but no log, lock or queue, so clients' load cannot hold up
// a command. Its data is expendable: a record matters for two minutes. So where the ledger waits for a person, the table
// starts again blank, and refuses until the records that it lost would have lapsed.
//
// A Client stays connected to every voter. Each says five times a second, and at once when that changes, whether it leads.
// The client sends its operations to the latest leader, and sends those that are unanswered again to the next.
// Every operation goes through the log, even a Lookup, so a leader that has lost its quorum answers none.
package keygroup
