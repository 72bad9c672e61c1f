// Package golden pins the records of some thirty drills in virtual time, so that a refactoring can be shown to change nothing.
//
// Each drill has a file in testdata/pinned. It holds a hash of each kind of record, and the main figures of the score,
// which show in a diff how large a change is. A change that is meant to alter decisions rewrites the files:
//
//	go test ./internal/lab/golden -update
//
// The drills are small, so their figures say nothing about firm kW, and some break a promise that holds at full size.
// To find the first record that differs, write the histories of two commits with -out DIR, and compare them with cmp.
package golden
