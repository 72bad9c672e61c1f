package gatelink

import (
	"bufio"
	"bytes"
	"io"
)

// A large frame, such as a long prompt, is read into memory of its own, which then passes to its stream and on to that stream's
// reader. So it is copied once, and its reader is woken once.

func (l *link) readLarge(reader *bufio.Reader, s *Stream, count int) error {
	data := make([]byte, count)
	for filled := 0; filled < count; {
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
		case s.unread.Len() == 0:
			s.unread = *bytes.NewBuffer(data)
		default:
			s.unread.Write(data)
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
