package main

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// pin confines every thread of some processes to the given CPUs. Threads that start later inherit that.
func pin(pids, cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	for _, pid := range pids {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // the kernel names them by number
			if err := unix.SchedSetaffinity(id, &set); err != nil {
				return fmt.Errorf("--relay-cpus: %w", err)
			}
		}
	}
	return nil
}
