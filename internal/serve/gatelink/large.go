package gatelink

import (
	"bufio"
	"bytes"
	"io"
)

// A large frame, such as a long prompt, is read into memory of its own, which then passes to its stream and on to that stream's
// reader. So it is copied once, and its reader is woken once.

func (l *link) readLarge(reader *bufio.Reader, s *Stream, count int) error {
	// The message that announces a prompt is often still unread, so room is left to put it in front.
	s.mu.Lock()
	room := min(s.unread.Len(), maxCopiedBytes)
	s.mu.Unlock()
	data := make([]byte, room+count)
	for filled := room; filled < len(data); {
		n, err := reader.Read(data[filled:])
		if err != nil {
			return err
		}
		l.heard.Store(true) // on a slow path the whole frame may take longer than the peer may be silent
		filled += n
	}
	var err error
	s.update(func() {
		switch {
		case s.closed:
		case s.unread.Len()+count > s.windowBytes+s.advancedBytes:
			err = errProtocol
		case s.unread.Len() <= room:
			data = data[room-s.unread.Len():]
			copy(data, s.unread.Bytes())
			s.unread = *bytes.NewBuffer(data)
		default:
			s.unread.Write(data[room:])
		}
	})
	return err
}

// readBytes returns the stream's next count bytes, for the caller to keep.
func (s *Stream) readBytes(count int) (data []byte, err error) {
	if count > readBufferBytes {
		s.update(func() {
			if s.await(); s.unread.Len() == count {
				data, s.unread = s.unread.Bytes(), bytes.Buffer{}
				s.took(count)
			}
		})
	}
	if data == nil {
		data = make([]byte, count)
		_, err = io.ReadFull(s, data)
	}
	return data, err
}
