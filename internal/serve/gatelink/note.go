package gatelink

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"
)

// A note is a message outside any stream, which either end may send and which may be lost.
// It travels as one frame of data on a stream number that is never opened.
const (
	noteStream = 0
	// maxNoteBytes also bounds what may already wait on a link for a note to join it.
	maxNoteBytes = gateWindowBytes
)

var errNoteDropped = errors.New("the note is too long, or its link is backed up")

// NoteHandler takes a note, and must not wait. Each Write to from sends one back.
type NoteHandler func(from io.Writer, note []byte)

// Beckon asks a router to Collect, by an empty note.
func Beckon(router io.Writer) {
	_, _ = router.Write(nil) // it is sent again
}

// noteWriter is equal to any other for the same link.
type noteWriter struct{ link *link }

func (w noteWriter) Write(note []byte) (int, error) {
	l := w.link
	l.mu.Lock()
	backedUp := l.queued != nil && len(*l.queued) > maxNoteBytes
	l.mu.Unlock()
	if backedUp || len(note) > maxNoteBytes {
		return 0, errNoteDropped
	}
	l.send(opData, noteStream, len(note), note)
	return len(note), nil
}

func (l *link) readNote(reader *bufio.Reader, count int) error {
	note := make([]byte, count)
	_, err := io.ReadFull(reader, note)
	if err == nil && l.noted != nil {
		l.noted(noteWriter{l}, note)
	}
	return err
}

// neighbours lists the open links, oldest first.
func (s *links) neighbours() []io.Writer {
	s.mu.Lock()
	open := make([]*link, 0, len(s.open))
	for l := range s.open {
		open = append(open, l)
	}
	s.mu.Unlock()
	slices.SortFunc(open, func(a, b *link) int { return cmp.Compare(a.serial, b.serial) })
	writers := make([]io.Writer, len(open))
	for i, l := range open {
		writers[i] = noteWriter{l}
	}
	return writers
}

// Neighbours has a writer of notes for each gate that is linked.
func (c *Client) Neighbours() []io.Writer { return c.links.neighbours() }

// Neighbours has a writer of notes for each router that is linked.
func (s *Server) Neighbours() []io.Writer { return s.links.neighbours() }
