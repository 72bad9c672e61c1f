// Package stall measures how long the host keeps processes from running, so that a test can tell a busy machine from a slow Ebbgate.
package stall

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Threads remembers how long each thread had waited for a core when it was last looked at.
type Threads map[string]time.Duration

// Waited returns what the threads of the process at /proc/PID have waited since: the most of any, and their sum.
// One that sleeps or is stopped is not waiting.
func (before Threads) Waited(process string) (longest, total time.Duration) {
	threads, _ := filepath.Glob(process + "/task/*/schedstat")
	for _, thread := range threads {
		var ran, waited time.Duration
		line, _ := os.ReadFile(thread) // the thread may have ended
		if _, err := fmt.Sscan(string(line), &ran, &waited); err != nil {
			continue
		}
		if last, seen := before[thread]; seen {
			longest, total = max(longest, waited-last), total+waited-last
		}
		before[thread] = waited
	}
	return longest, total
}

const period = 250 * time.Millisecond

// sample has the worst process's waits in the period that ended at its time.
type sample struct {
	at             time.Time
	longest, total time.Duration
}

// Log is a record of stalls. It is safe for concurrent use.
type Log struct {
	mu      sync.Mutex
	sampled sync.Cond
	samples []sample
	ended   bool
}

// Watch records the stalls of this process, and of those that run in or name something under dir, until ctx ends.
func Watch(ctx context.Context, dir string) *Log {
	l := &Log{}
	l.sampled.L = &l.mu
	go func() {
		threads := Threads{}
		for !l.ended {
			// A late wake also shows a pause of the whole machine, which its scheduler does not count.
			var late time.Duration
			for end := time.Now().Add(period); time.Now().Before(end); {
				const nap, usual = 25 * time.Millisecond, 2 * time.Millisecond
				due := time.Now().Add(nap + usual)
				time.Sleep(nap)
				late += max(0, time.Since(due))
			}
			worst := sample{longest: late, total: late}
			for _, process := range processesUnder(dir) {
				longest, total := threads.Waited(process)
				worst.longest, worst.total = max(worst.longest, longest), max(worst.total, total)
			}
			l.mu.Lock()
			worst.at = time.Now()
			l.samples, l.ended = append(l.samples, worst), ctx.Err() != nil
			l.mu.Unlock()
			l.sampled.Broadcast()
		}
	}()
	return l
}

func processesUnder(dir string) (found []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		workDir, _ := os.Readlink(process + "/cwd") // it may have ended
		arguments, _ := os.ReadFile(process + "/cmdline")
		if bytes.Contains(append(arguments, workDir...), []byte(dir)) {
			found = append(found, process)
		}
	}
	return found
}

// Stalls sums up a span.
type Stalls struct {
	// Delay is the most that they can have delayed one chain of work.
	Delay time.Duration
	// Longest is the longest stretch in which some thread hardly ran.
	Longest time.Duration
	// ThreadsWaited is the most that all of one process's threads can have waited.
	ThreadsWaited time.Duration
}

// Between waits until the span's last sample has been taken, or the watch has ended.
func (l *Log) Between(from, to time.Time) (found Stalls) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.ended && (len(l.samples) == 0 || l.samples[len(l.samples)-1].at.Before(to)) {
		l.sampled.Wait()
	}
	var stretch time.Duration
	for _, s := range l.samples {
		if s.at.Before(from) {
			continue
		}
		if stretch += s.longest; s.longest < period*3/4 {
			stretch = 0
		}
		found = Stalls{found.Delay + s.longest, max(found.Longest, stretch), found.ThreadsWaited + s.total}
		if s.at.After(to) {
			break
		}
	}
	return found
}
