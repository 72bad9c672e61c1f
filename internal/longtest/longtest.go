// Package longtest lets a test do less when it is built without the tag long, so that `go test ./...` stays quick. CI sets the tag.
//
// A file whose tests are all slow, or that imports something slow to compile, has a `//go:build long` line instead.
package longtest

import "testing"

// Only skips a test unless the tag is set.
func Only(t testing.TB) {
	t.Helper()
	if !tagged {
		t.Skip("slow: run it with -tags long")
	}
}

// Seeds is how many turns a loop of seeds takes: all with the tag, and otherwise a tenth, rounded up.
func Seeds[N ~int | ~uint64](all N) N {
	if tagged {
		return all
	}
	return (all + 9) / 10
}
