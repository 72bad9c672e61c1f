package gatelink

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Protocol names the link's protocol. Nodes that have different ones cannot link.
const Protocol = "ebbgate-link/4"

// A link carries frames: an operation, a stream's number and a count, and after opData that many bytes.
// All that is queued when the socket is free leaves in one write, whichever streams it belongs to.
const (
	// opOpen starts a stream. It waits for the next frame, to share its write.
	opOpen byte = iota
	opData
	// opCredit lets the peer send count more bytes on the stream.
	opCredit
	opClose
	// opPulse shows that its sender is alive. Its count is 1 if the sender is short of CPU. A router on a congested path sends
	// congestedPulse in its place, and a gate that keeps stalling adds that. A gate that has been quiet replies with one.
	opPulse
	// opPressure says, by a count of 1 or 0, whether a router would rather have fewer and larger writes.
	opPressure
	// opNotice says that an instance has room. It has the instance's index for a stream's number, and a plan.Rough for its count.
	opNotice

	frameHeaderBytes = 9
	// A node of 0.7.0 takes this for a shortage of CPU.
	congestedPulse = 2
)

const (
	// The windows bound what one stream can have on its way to its receiver, or unread there.
	// So a stream that nobody reads stalls only itself, and the link needs no limit of its own.
	gateWindowBytes   = wire.WindowBytes
	routerWindowBytes = 32 << 10
	readBufferBytes   = 4 << 10
	// A queue that has grown past this is not used again.
	maxIdleQueueBytes = 2 * gateWindowBytes
)

var errProtocol = errors.New("the peer broke the link's protocol")

// link is one connection, at either end. While idle it has one goroutine and no buffer but its reader's.
type link struct {
	conn net.Conn
	// spooler, if set, lets a small write be made at once, which spares waking a goroutine.
	spooler socket.Spooler
	// handle serves the streams that the peer opens. It is nil at a router.
	handle  func(*Stream)
	noted   NoteHandler
	noticed func(index int, tokens plan.Rough)
	// serial is its place among this node's links, in order of their making.
	serial uint64
	// heard and heardStrain are set by what arrives, until the next tick.
	heard, heardStrain atomic.Bool
	// pressed is set while this end is under pressure, and peerPressed while the other has said that it is.
	pressed, peerPressed atomic.Bool
	vitals

	// mu is taken after a stream's, never before.
	mu      sync.Mutex
	streams map[uint32]*Stream
	lastID  uint32
	// queued is nil when nothing waits.
	queued   *[]byte
	flushing bool
	// batch, if set, will write what is queued.
	batch *Batch
	// writes counts the times that the queue has been taken.
	writes uint32
	// closesLeaveAt is the write that carries the last close that was put off.
	closesLeaveAt uint32
	closed        bool
	// wrote is set until the next tick. asked is set from a stream's opening until the peer is
	// heard, so that its silence is noticed even if the stream is closed.
	wrote, asked bool
	// owes is set at the other end, from that opening until it sends anything.
	owes bool
}

func newLink(conn net.Conn, handle func(*Stream), noted NoteHandler) *link {
	l := &link{conn: conn, handle: handle, noted: noted, streams: map[uint32]*Stream{}}
	l.liveness.AtGate = handle != nil
	if spooler, ok := socket.Beneath(conn).(socket.Spooler); ok {
		l.spooler = spooler
		spooler.Spool(true)
	}
	return l
}

// newStream is called with mu held.
func (l *link) newStream(id uint32) *Stream {
	s := &Stream{link: l, id: id, creditBytes: gateWindowBytes, windowBytes: routerWindowBytes}
	if l.handle != nil {
		s.creditBytes, s.windowBytes = s.windowBytes, s.creditBytes
	}
	s.changed.L = &s.mu
	l.streams[id] = s
	return s
}

func (l *link) open() (*Stream, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, net.ErrClosed
	}
	l.lastID++
	for l.streams[l.lastID] != nil || l.lastID == noteStream { // the numbers wrap around
		l.lastID++
	}
	l.asked = true
	l.enqueue(opOpen, l.lastID, 0, nil)
	return l.newStream(l.lastID), nil
}

// send queues a frame. It never waits, so a dead peer blocks nobody.
func (l *link) send(op byte, id uint32, count int, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if op == opClose {
		delete(l.streams, id)
	}
	if l.closed {
		return
	}
	l.enqueue(op, id, count, data)
	l.wrote = l.wrote || op != opPulse
	l.push()
}

// push starts to write what is queued. It is called with mu held, and may let go of it meanwhile.
func (l *link) push() {
	if l.flushing || l.queued == nil {
		return
	}
	l.flushing = true
	if l.spooler != nil && len(*l.queued) <= socket.PartBytes && !l.spooler.Spooled() {
		l.writeQueued(false)
	}
	l.flushing = l.queued != nil
	if l.flushing {
		go l.flush()
	}
}

var queues = sync.Pool{New: func() any { return new([]byte) }}

func (l *link) enqueue(op byte, id uint32, count int, data []byte) {
	l.owes = false
	l.stirred.Store(true)
	if l.queued == nil {
		l.queued = queues.Get().(*[]byte)
	}
	frame := binary.LittleEndian.AppendUint32(append(*l.queued, op), id)
	*l.queued = append(binary.LittleEndian.AppendUint32(frame, uint32(count)), data...)
}

func (l *link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.queued != nil {
		l.writeQueued(true)
	}
	l.flushing = false
}

// writeQueued is called with mu held, and lets go of it meanwhile.
func (l *link) writeQueued(mayWait bool) {
	batch := l.queued
	l.queued, l.writes = nil, l.writes+1
	l.mu.Unlock()
	defer l.mu.Lock()
	for part := range slices.Chunk(*batch, socket.PartBytes) {
		if mayWait && l.spooler != nil {
			_ = l.spooler.Drain() // the write then fails too
		}
		if _, err := l.conn.Write(part); err != nil {
			socket.HangUp(l.conn) // the reader closes the link
			break
		}
	}
	*batch = (*batch)[:0]
	if cap(*batch) <= maxIdleQueueBytes {
		queues.Put(batch)
	}
}

// read takes frames until the link fails, and then closes it. It reports whether the peer closed it first, in order.
func (l *link) read() (peerClosed bool) {
	defer l.close()
	reader := bufio.NewReaderSize(l.conn, readBufferBytes)
	for {
		if err := l.readFrame(reader); err != nil {
			return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		}
	}
}

func (l *link) readFrame(reader *bufio.Reader) error {
	header, err := l.next(reader, frameHeaderBytes)
	if err != nil {
		return err
	}
	op := header[0]
	id := binary.LittleEndian.Uint32(header[1:])
	count := int(binary.LittleEndian.Uint32(header[5:]))
	l.mu.Lock()
	s := l.streams[id]
	if op == opOpen && s == nil && l.handle != nil && !l.closed {
		l.owes = true
		go l.serve(l.newStream(id))
	} else if op == opClose {
		delete(l.streams, id)
	}
	replies := op == opPulse && l.handle != nil && !l.wrote
	l.mu.Unlock()
	if replies {
		l.send(opPulse, 0, 0, nil)
	}
	switch {
	case op > opNotice || count < 0 || count > gateWindowBytes:
		return errProtocol
	case op == opData && id == noteStream:
		return l.readNote(reader, count)
	case op == opData:
		return l.readData(reader, s, count)
	case op == opPulse && count > 0:
		l.hearPulse(count)
	case op == opNotice && l.noticed != nil:
		l.noticed(int(id), plan.Rough(count))
	case op == opPressure:
		l.peerPressed.Store(count > 0)
	case op == opCredit && s != nil:
		s.update(func() { s.creditBytes += count })
	case op == opClose && s != nil:
		s.update(func() { s.ended = true })
	}
	return nil
}

// readData drops what comes for a stream that this end has closed.
func (l *link) readData(reader *bufio.Reader, s *Stream, count int) error {
	if s != nil && count > readBufferBytes {
		return l.readLarge(reader, s, count)
	}
	for count > 0 {
		data, err := l.next(reader, min(count, readBufferBytes))
		if err != nil {
			return err
		}
		count -= len(data)
		if s != nil && !s.arrived(data) {
			return errProtocol
		}
	}
	return nil
}

// next lends the next count bytes, until it is called again.
func (l *link) next(reader *bufio.Reader, count int) ([]byte, error) {
	data, err := reader.Peek(count)
	if err == nil {
		l.heard.Store(true)
		_, err = reader.Discard(count)
	}
	return data, err
}

func (l *link) serve(s *Stream) {
	defer s.Close()
	l.handle(s)
}

func (l *link) isClosed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closed
}

// close drops whatever is queued, and ends every stream. It never waits for the peer.
func (l *link) close() {
	l.mu.Lock()
	streams := l.streams
	l.closed, l.streams, l.queued = true, nil, nil
	l.stirred.Store(true)
	l.mu.Unlock()
	socket.HangUp(l.conn)
	for _, s := range streams {
		s.update(func() { s.broken, s.ended = !s.ended, true })
	}
}
