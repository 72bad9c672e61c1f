package h2

import (
	"errors"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

const (
	headerTableBytes = 4096
	// maxSettings in one frame are far more than there are. Each may touch every stream.
	maxSettings = 32

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readAll takes the client's frames, and returns why it stopped.
func (c *conn) readAll() error {
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.ReadHeaderTimeout)) // the read reports a closed connection
	preface := make([]byte, len(http2.ClientPreface))
	_, err := io.ReadFull(c.socket, preface)
	if err != nil || string(preface) != http2.ClientPreface {
		return errProtocol
	}
	reader := http2.NewFramer(nil, c.socket)
	reader.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	reader.MaxHeaderListSize = uint32(c.server.MaxHeaderBytes)
	reader.SetMaxReadFrameSize(frameBytes)
	reader.SetReuseFrames()
	for first := true; err == nil; first = false {
		frame, readErr := c.readFrame(reader)
		if _, isSettings := frame.(*http2.SettingsFrame); first && !isSettings {
			return errProtocol
		}
		err = c.handleFrame(frame, readErr, first)
	}
	return err
}

// readFrame gives a request's headers the time that they have on HTTP/1. Until their end, nothing else can be read.
func (c *conn) readFrame(reader *http2.Framer) (http2.Frame, error) {
	header, err := reader.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	if header.Type != http2.FrameHeaders {
		return reader.ReadFrameForHeader(header)
	}
	late := time.AfterFunc(c.server.ReadHeaderTimeout, func() {
		_ = c.socket.SetReadDeadline(time.Now()) // the read reports a closed connection
	})
	frame, err := reader.ReadFrameForHeader(header)
	late.Stop()
	_, malformed := errors.AsType[http2.StreamError](err) // its lines were parsed, but are not given
	if block, _ := frame.(*http2.MetaHeadersFrame); malformed || block != nil && len(block.Fields) > lobby.UnpacedLines {
		lobby.Pace(c.ctx, c.server.ReadHeaderTimeout)
	}
	return frame, err
}

// handleFrame takes a frame, or the error that reading it gave. It returns only errors that end the connection.
func (c *conn) handleFrame(frame http2.Frame, err error, first bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.queue.Len() >= 2*queueBytes && !c.ended {
		c.flush(true)
		c.queueEmptied.Wait()
	}
	if c.ended {
		return net.ErrClosed
	}
	// A client that still sends may still be reading. Its next frame after a close would make TCP drop what is unsent.
	if first || c.leaving {
		c.limitIdle()
	}
	if err == nil {
		err = c.dispatch(frame)
	}
	failed, ofStream := errors.AsType[http2.StreamError](err)
	if !ofStream {
		return err
	}
	if failed.StreamID%2 == 1 { // Bad headers use up their stream's number, and its body may still follow.
		c.lastID = max(c.lastID, failed.StreamID)
	}
	c.reset(failed.StreamID, failed.Code)
	return nil
}

func streamError(id uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: id, Code: code}
}

func (c *conn) dispatch(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(f)
	case *http2.DataFrame:
		return c.handleData(f)
	case *http2.SettingsFrame:
		return c.handleSettings(f)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(f.StreamID, int(f.Increment))
	case *http2.RSTStreamFrame:
		s, err := c.find(f.StreamID)
		if s != nil {
			s.close(streamError(s.id, f.ErrCode))
		}
		return err
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.frames.WritePing(true, f.Data)
			c.flush(true)
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.GoAwayFrame:
		c.goAway(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// find returns nil for a stream that has closed, and an error for one that was never opened.
func (c *conn) find(id uint32) (*stream, error) {
	if id%2 == 0 || id > c.lastID {
		return nil, errProtocol
	}
	return c.streams[id], nil
}

func (c *conn) handleSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	if f.NumSettings() > maxSettings {
		return errProtocol
	}
	err := f.ForeachSetting(c.applySetting)
	if err != nil {
		return err
	}
	_ = c.frames.WriteSettingsAck()
	c.flush(true)
	c.unblock()
	return nil
}

func (c *conn) applySetting(setting http2.Setting) error {
	err := setting.Valid()
	switch {
	case err != nil:
	case setting.ID == http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	case setting.ID == http2.SettingInitialWindowSize:
		for _, s := range c.streams {
			s.sendWindow += int(setting.Val) - c.streamWindow
			if s.sendWindow > math.MaxInt32 {
				err = errFlowControl
			}
		}
		c.streamWindow = int(setting.Val)
	}
	return err
}

func (c *conn) handleWindowUpdate(id uint32, bytes int) error {
	window, overflow := &c.sendWindow, error(errFlowControl)
	if id != 0 {
		s, err := c.find(id)
		if s == nil {
			return err
		}
		window, overflow = &s.sendWindow, streamError(id, http2.ErrCodeFlowControl)
	}
	if *window > math.MaxInt32-bytes {
		return overflow
	}
	*window += bytes
	c.unblock()
	return nil
}

func (c *conn) handleHeaders(f *http2.MetaHeadersFrame) error {
	id := f.StreamID
	if s := c.streams[id]; s != nil {
		return s.handleTrailers(f)
	}
	switch {
	case id%2 == 0:
		return errProtocol
	case id <= c.lastID && f.StreamEnded() && len(f.PseudoFields()) == 0: // Trailers may cross their stream's reset.
		return nil
	case id <= c.lastID:
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	case f.HasPriority() && f.Priority.StreamDep == id:
		return streamError(id, http2.ErrCodeProtocol)
	case c.leaving, len(c.streams) >= maxStreams, c.handlers >= 2*maxStreams: // A client may reset streams faster than their handlers end.
		return streamError(id, http2.ErrCodeRefusedStream)
	}
	c.lastID = id
	return c.open(f)
}

func (c *conn) handleData(f *http2.DataFrame) error {
	s, err := c.find(f.StreamID)
	bytes := int(f.Length)
	switch {
	case err != nil:
		return err
	case !c.receive.use(bytes):
		return errFlowControl
	case s == nil || s.bodyEnded:
		c.free(&c.receive, 0, bytes)
		return streamError(f.StreamID, http2.ErrCodeStreamClosed)
	}
	return s.handleData(f)
}
