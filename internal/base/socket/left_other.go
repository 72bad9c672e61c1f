//go:build !linux

package socket

import "net"

// PeerLeft is false, since only Linux tells.
func PeerLeft(net.Conn) bool { return false }
