//go:build !linux

package socket

import (
	"net"
	"time"
)

// RoundTrip has figures only on Linux.
func RoundTrip(net.Conn) (smoothed, least time.Duration, ok bool) { return 0, 0, false }

// Packets has figures only on Linux.
func Packets(net.Conn) (counts PacketCounts, ok bool) { return counts, false }

// SinceData has a figure only on Linux.
func SinceData(net.Conn) time.Duration { return 0 }

// Undelivered has figures only on Linux.
func Undelivered(net.Conn) (holds bool, stalled time.Duration) { return false, 0 }

// AcknowledgedBytes has figures only on Linux.
func AcknowledgedBytes(net.Conn) uint64 { return 0 }

// LimitUnsent matters only on Linux.
func LimitUnsent(net.Conn) {}

func silence(net.Conn) time.Duration { return 0 }
