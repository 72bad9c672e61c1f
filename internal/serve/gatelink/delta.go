package gatelink

import "encoding/binary"

// An event repeats nearly all of the one before it: the answer's id, the model, and JSON's own names. Between sites, where
// bytes cost money, a small piece therefore travels as its difference from the stream's last small piece. Streams share
// nothing, so one tenant's text has no effect on the size of another's. A general compressor would keep up to 1 MB for each stream.
//
// A delta is a list of steps, each of three varints: a count of new bytes, which follow it; a count of bytes to copy; and, unless
// that is 0, how far back they begin. A copy may reach into the last piece, which counts as standing just before this one.
const (
	maxDeltaPieceBytes = 4 << 10
	leastCopyBytes     = 4
)

// deltas is what one end of a stream remembers. Only the stream's sender or its follower uses it, one piece at a time.
type deltas struct {
	// window holds the last piece, which is lastBytes long, and then any that is being worked on.
	window    []byte
	lastBytes int
}

// deltaEvents holds the place of that kind.
type deltaEvents struct{}

// keep makes the piece that was last packed or unpacked the one that the next refers to. A piece that is not kept has had no effect.
func (d *deltas) keep() {
	d.lastBytes = copy(d.window, d.window[d.lastBytes:])
	d.window = d.window[:d.lastBytes]
}

// pack appends a piece's delta to frame.
func (d *deltas) pack(frame []byte, events *Events) []byte {
	d.window = appendEvents(d.window[:d.lastBytes], events)
	w := d.window
	var seen [1024]uint16 // where each hash of 4 bytes was last seen
	slot := func(at int) *uint16 { return &seen[binary.LittleEndian.Uint32(w[at:])*0x9e3779b1>>22] }
	for at := d.lastBytes - leastCopyBytes; at >= 0; at-- {
		*slot(at) = uint16(at)
	}
	matched := func(from, at int) (count int) {
		for from >= 0 && from < at && at+count < len(w) && w[from+count] == w[at+count] {
			count++
		}
		return count
	}
	newFrom, back := d.lastBytes, d.lastBytes
	for at := newFrom; at+leastCopyBytes <= len(w); {
		// After a changed token or count, the rest usually goes on at the same distance.
		from, count := at-back, matched(at-back, at)
		if other := int(*slot(at)); matched(other, at) > count {
			from, count = other, matched(other, at)
		}
		*slot(at) = uint16(at)
		if count < leastCopyBytes {
			at++
			continue
		}
		back = at - from
		frame = append(binary.AppendUvarint(frame, uint64(at-newFrom)), w[newFrom:at]...)
		frame = binary.AppendUvarint(binary.AppendUvarint(frame, uint64(count)), uint64(back))
		at += count
		newFrom = at
	}
	if newFrom < len(w) {
		frame = append(append(binary.AppendUvarint(frame, uint64(len(w)-newFrom)), w[newFrom:]...), 0)
	}
	return frame
}

// unpack returns the piece of a delta, which is valid until the next call of any method.
func (d *deltas) unpack(delta []byte) ([]byte, error) {
	w, bad := d.window[:d.lastBytes], false
	next := func(most int) int {
		value, size := binary.Uvarint(delta)
		if bad = bad || size <= 0 || value > uint64(most); bad {
			return 0
		}
		delta = delta[size:]
		return int(value)
	}
	room := func() int { return d.lastBytes + maxDeltaPieceBytes - len(w) }
	for len(delta) > 0 && !bad {
		count := next(room())
		if count > len(delta) {
			return nil, errMalformed
		}
		w, delta = append(w, delta[:count]...), delta[count:]
		if count = next(room()); count > 0 {
			back := next(len(w))
			for bad = bad || back == 0; count > 0 && !bad; count -= min(count, back) {
				w = append(w, w[len(w)-back:][:min(count, back)]...)
			}
		}
	}
	d.window = w
	if bad {
		return nil, errMalformed
	}
	return w[d.lastBytes:], nil
}

// SendDeltas has the stream's small pieces sent as deltas from now on. Only a link between sites may carry those.
func (s *Stream) SendDeltas() { s.sendsDeltas = true }

// deltaFrame returns the message for a piece, or nil if it must be sent as it is. After sending it, the caller calls keep.
func (s *Stream) deltaFrame(events *Events) []byte {
	if !s.sendsDeltas || events.size() > maxDeltaPieceBytes {
		return nil
	}
	s.frame = s.deltas.pack(append(s.frame[:0], byte(kindDelta), 0, 0, 0, 0), events)
	binary.LittleEndian.PutUint32(s.frame[1:], uint32(len(s.frame)-headerBytes))
	return s.frame
}

// readPiece sets the stream's piece from a message, and reports whether it held one. Once that has been taken, the caller calls tookPiece.
func (s *Stream) readPiece(k kind, payload []byte) bool {
	var err error
	if k == kindDelta {
		payload, err = s.deltas.unpack(payload)
	}
	return err == nil && (k == kindEvents || k == kindDelta) && parseEvents(payload, &s.piece) == nil
}

func (s *Stream) tookPiece(k kind) {
	if k == kindDelta {
		s.deltas.keep()
	}
}
