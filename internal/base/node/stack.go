package node

// GrowStack grows a new goroutine's stack at once to what serving a request takes. Otherwise it would be copied several times, with more
// on it each time. journal/speed-through-every-interface.md has the gain.
func GrowStack() { touchStack(0) }

// touchStack takes an index so that the compiler keeps its frame.
//
//go:noinline
func touchStack(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}
