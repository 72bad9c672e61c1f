package raftgroup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestASilentLeaderIsReplacedSoonAfterTheTimeout(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withCluster(t, size, func(t *testing.T, c *cluster) {
				const failovers = 10
				leader, _ := c.StartAll()
				patience, quick := c.config(leader).Patience(), 0
				for range failovers {
					old, began := leader, time.Now()
					c.Crash(old)
					leader = c.Leader(c.Except(old)...)
					if time.Since(began) < patience*8/5 {
						quick++
					}
					c.Start(old)
					time.Sleep(time.Second)
				}
				// Raft's own timers still run, and now and then split a vote. By themselves they are this quick one time in ten.
				assert.GreaterOrEqual(t, quick, failovers-2, "on fake time")
			})
		})
	}
}
