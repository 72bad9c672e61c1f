package socket

// mutedBytes may gather unannounced. It is well within the buffer that a socket starts with.
const mutedBytes = 32 << 10

func (q *quick) Mute(on bool) {
	lowWaterBytes := int32(1)
	if on {
		lowWaterBytes = mutedBytes
	}
	_ = q.raw.Control(func(fd uintptr) { setLowWater(fd, lowWaterBytes) }) // it fails only once the connection is closed
}

func (q *quick) ReadNow(into []byte) (int, error) { return q.read(into, false) }

func (q *quick) Watch(look func() (done bool)) error {
	return q.raw.Read(func(uintptr) bool { return look() })
}
