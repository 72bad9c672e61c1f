// Package testlock makes the heaviest packages of one `go test` take turns on a machine with few cores.
//
// go test runs as many packages at once as there are cores, and each package assumes that all the cores are its own.
// Real nodes that are starved in that way rightly suspend links and refuse work, which is not what their tests are about.
// So a package takes the lock if it runs real nodes, or keeps every core busy for minutes. See journal/tests-on-two-cores.md.
package testlock

import (
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// enoughCores is the least on which packages run side by side. .ci/run judges timing from the same number.
const enoughCores = 8

// Run is m.Run for a TestMain. With few cores, it first waits until no other package of this `go test` is in Run.
// go test kills a package soon after its -timeout, and counts that wait.
func Run(m *testing.M) int {
	release, err := acquire(os.Args[0], runtime.GOMAXPROCS(0))
	if err != nil {
		log.Fatalf("waiting for other packages' tests: %v", err)
	}
	defer release()
	return m.Run()
}

// acquire locks the work directory of go test, which builds each binary as go-buildN/bN/NAME.test.
// So separate runs do not wait for each other, and a package that crashes leaves no lock behind.
func acquire(binary string, cores int) (release func(), err error) {
	workDir := filepath.Dir(filepath.Dir(binary))
	if cores >= enoughCores || !strings.HasPrefix(filepath.Base(workDir), "go-build") {
		return func() {}, nil
	}
	dir, err := os.Open(workDir)
	if err != nil {
		return nil, err
	}
	release = func() { _ = dir.Close() }
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
