// Package knownbug runs the tests of bugs that are still open, which docs/known-issues.md lists.
// Such a test asserts what is right, and so is expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// T takes the assertions that the bug breaks. It suits testify's assert and require.
// Check the set-up with the real *testing.T, so that a broken test cannot pass for the bug.
type T interface {
	Errorf(format string, args ...any)
	FailNow()
	Helper()
}

// Expect runs the test of a bug that shows every time. It fails t once the test passes.
func Expect(t testing.TB, id string, test func(T)) {
	t.Helper()
	if !shows(t, id, test) {
		t.Errorf("known bug %s no longer shows: make this an ordinary test, and take it out of the known issues", id)
	}
}

func shows(t testing.TB, id string, test func(T)) bool {
	t.Helper()
	var r recorder
	var wg sync.WaitGroup
	wg.Go(func() { test(&r) }) // FailNow ends its goroutine
	wg.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failed {
		t.Logf("known bug %s still shows: %s", id, strings.Join(r.messages, "\n"))
	}
	return r.failed
}

type recorder struct {
	mu       sync.Mutex
	failed   bool
	messages []string
}

func (r *recorder) Errorf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = true
	r.messages = append(r.messages, fmt.Sprintf(format, args...))
}

func (r *recorder) FailNow() {
	r.mu.Lock()
	r.failed = true
	r.mu.Unlock()
	runtime.Goexit()
}

func (*recorder) Helper() {}
