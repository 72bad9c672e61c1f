// Package sse reads server-sent events as the WHATWG HTML standard frames them.
package sse

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
)

// MaxEventBytes bounds one event. It is the official Go client's limit for a line.
const MaxEventBytes = 32 << 20

// bufferBytes holds many events. A Reader has a buffer only while it holds unread bytes or waits
// for its source, so that streams which are polled in turn share one that is still in the cache.
const bufferBytes = 16 << 10

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// ErrNotYet is for a source that will not wait. Next returns it too, and can then be called again.
var ErrNotYet = errors.New("nothing more has arrived")

// ErrTooLarge reports an event past MaxEventBytes.
var ErrTooLarge = fmt.Errorf("a stream event is larger than %d MiB", MaxEventBytes>>20)

var byteOrderMark = []byte("\ufeff")

// Event is one event that carries data. Its slices are valid until the next call of Next.
type Event struct {
	// ID is the event's own id line. It is empty if there was none.
	ID   []byte
	Data []byte
	// Comment marks a comment line between events, if the Reader's Comments is set.
	Comment bool
}

// Reader splits a stream into events, however the stream is cut into reads.
type Reader struct {
	// Comments makes Next report the comments that keep a quiet stream alive.
	Comments bool

	source  io.Reader
	err     error
	buffer  []byte
	start   int  // of the unread bytes in buffer
	scanned int  // unread bytes known to hold no line end
	afterCR bool // a line feed that comes next belongs to the last line end
	begun   bool
	// event is the one being read. It hasData from its first data line, and is given at its end.
	event          Event
	hasData, given bool
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source}
}

// Next returns the next event, skipping comments and blocks without data. At
// the stream's end it returns io.EOF, or io.ErrUnexpectedEOF inside an event.
func (r *Reader) Next() (Event, error) {
	if r.given {
		r.event.ID, r.event.Data = r.event.ID[:0], r.event.Data[:0]
		r.hasData, r.given = false, false
		if cap(r.event.Data) > bufferBytes { // A stream's first event may list a long prompt's ids.
			r.event.Data = nil
		}
	}
	for {
		if data, found := r.plainEvent(); found {
			return Event{Data: data}, nil
		}
		line, err := r.line()
		if err != nil {
			if errors.Is(err, io.EOF) && (r.hasData || r.start < len(r.buffer)) {
				err = io.ErrUnexpectedEOF
			}
			return Event{}, err
		}
		if len(line) == 0 {
			if r.hasData {
				r.given = true
				return r.event, nil
			}
			r.event.ID = r.event.ID[:0]
			continue
		}
		comment := r.takeField(line)
		if len(r.event.Data) > MaxEventBytes {
			return Event{}, ErrTooLarge
		}
		if comment && r.Comments && !r.hasData && len(r.event.ID) == 0 {
			return Event{Comment: true}, nil
		}
	}
}

// takeField adds a line to the event being read.
func (r *Reader) takeField(line []byte) (comment bool) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	value = bytes.TrimPrefix(value, []byte(" "))
	switch string(name) {
	case "data":
		if r.hasData {
			r.event.Data = append(r.event.Data, '\n')
		}
		r.event.Data, r.hasData = append(r.event.Data, value...), true
	case "id":
		r.event.ID = append(r.event.ID[:0], value...)
	}
	return len(name) == 0
}

// plainEvent takes, with no copy, an event that is whole in the buffer and is only a line of data, as nearly all are.
func (r *Reader) plainEvent() (data []byte, found bool) {
	if r.start == len(r.buffer) && r.err == nil {
		_ = r.fill() // it has no error to give yet
	}
	rest, isData := bytes.CutPrefix(r.buffer[r.start:], []byte("data: "))
	if !isData || r.hasData || len(r.event.ID) > 0 || r.scanned > 0 {
		return nil, false
	}
	end := lineEnd(rest)
	if end < 0 || !bytes.HasPrefix(rest[end:], []byte("\n\n")) {
		return nil, false
	}
	r.start, r.afterCR, r.begun = len(r.buffer)-len(rest)+end+2, false, true
	return rest[:end], true
}

func (r *Reader) line() ([]byte, error) {
	for {
		if r.afterCR && r.start < len(r.buffer) {
			r.afterCR = false
			if r.buffer[r.start] == '\n' {
				r.start++
			}
		}
		unread := r.buffer[r.start:]
		if end := lineEnd(unread[r.scanned:]); end >= 0 {
			end += r.scanned
			r.start, r.scanned, r.afterCR = r.start+end+1, 0, unread[end] == '\r'
			if !r.begun {
				r.begun = true
				return bytes.TrimPrefix(unread[:end], byteOrderMark), nil
			}
			return unread[:end], nil
		}
		r.scanned = len(unread)
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
}

// lineEnd finds the first CR or LF. It searches in windows, so that a stream
// with only one of the two is not scanned to its end for the other at every line.
func lineEnd(text []byte) int {
	const windowBytes = 1024
	for from := 0; from < len(text); from += windowBytes {
		window := text[from:min(len(text), from+windowBytes)]
		feed := bytes.IndexByte(window, '\n')
		if feed >= 0 {
			window = window[:feed]
		}
		if carriage := bytes.IndexByte(window, '\r'); carriage >= 0 {
			return from + carriage
		}
		if feed >= 0 {
			return from + feed
		}
	}
	return -1
}

func (r *Reader) fill() error {
	if r.err != nil {
		return r.stop()
	}
	if r.buffer == nil {
		r.buffer = buffers.Get().(*[bufferBytes]byte)[:0]
	}
	if r.start > 0 {
		r.buffer, r.start = append(r.buffer[:0], r.buffer[r.start:]...), 0
	}
	held := len(r.buffer)
	if held > MaxEventBytes {
		return ErrTooLarge
	}
	if held == cap(r.buffer) {
		r.buffer = append(make([]byte, 0, 2*held), r.buffer...)
	}
	var count int
	count, r.err = r.source.Read(r.buffer[held:cap(r.buffer)])
	r.buffer = r.buffer[:held+count]
	return nil
}

// Release drops what is unread, and lets another Reader use the buffer. The last event is no longer valid.
func (r *Reader) Release() {
	if cap(r.buffer) == bufferBytes {
		buffers.Put((*[bufferBytes]byte)(r.buffer[:bufferBytes]))
	}
	r.buffer, r.start, r.scanned = nil, 0, 0
}

// stop returns the source's error, and gives up an empty buffer.
func (r *Reader) stop() error {
	if r.start == len(r.buffer) {
		r.Release()
	}
	err := r.err
	if errors.Is(err, ErrNotYet) {
		r.err = nil
	}
	return err
}

// Append appends one event to stream. An empty id is left out.
func Append(stream, id, data []byte) []byte {
	if len(id) > 0 {
		stream = append(append(append(stream, "id: "...), id...), '\n')
	}
	for more := true; more; {
		var line []byte
		line, data, more = bytes.Cut(data, []byte("\n"))
		stream = append(append(append(stream, "data: "...), line...), '\n')
	}
	return append(stream, '\n')
}
