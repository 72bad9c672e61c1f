package record

import (
	"bufio"
	"compress/gzip"
	"container/heap"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
)

// maxLineBytes fits a fault that lists every instance of ten Larkspurs.
const maxLineBytes = 8 << 20

// Files is the record files of one run, from any number of hosts.
type Files struct {
	// Header is that of the file which describes the run.
	Header  Header
	sources []*source
}

// Open reads the files' headers. One of them must describe the run.
func Open(paths ...string) (*Files, error) {
	files := &Files{}
	for _, path := range paths {
		s, err := openSource(path)
		if err != nil {
			files.Close()
			return nil, err
		}
		files.sources = append(files.sources, s)
		if files.Header.Run == nil {
			files.Header = Header{OriginS: s.header.OriginS, Run: s.header.Run}
		}
	}
	if files.Header.Run == nil {
		files.Close()
		return nil, errors.New("none of the record files describes the run: include the operator's")
	}
	return files, nil
}

// Close closes the files.
func (f *Files) Close() {
	for _, s := range f.sources {
		_ = s.file.Close() // only read
	}
}

// Replay merges the files by time into sink, holding one record of each in memory.
func (f *Files) Replay(sink Sink) error { return ReplayTogether([]*Files{f}, []Sink{sink}) }

// ReplayTogether is Replay for runs that share a time 0. Each has the sink at its own position.
func ReplayTogether(runs []*Files, sinks []Sink) error {
	var queue sourceQueue
	for at, f := range runs {
		for _, s := range f.sources {
			s.shiftS, s.sink = s.header.OriginS-f.Header.OriginS, sinks[at]
			if err := s.advance(); err == nil {
				queue = append(queue, s)
			} else if !errors.Is(err, io.EOF) {
				return err
			}
		}
	}
	heap.Init(&queue)
	for len(queue) > 0 {
		queue[0].deliver()
		switch err := queue[0].advance(); {
		case err == nil:
			heap.Fix(&queue, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&queue)
		default:
			return err
		}
	}
	return nil
}

// source is one file, with its next record.
type source struct {
	file    *os.File
	lines   *bufio.Scanner
	lineNo  int
	header  Header
	shiftS  float64
	atS     float64
	sink    Sink
	deliver func()
}

func openSource(path string) (*source, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	var text io.Reader = file
	switch filepath.Ext(path) {
	case filepath.Ext(HostFile):
		text = &columnReader{blocks: cbor.NewDecoder(file)}
	case ".gz":
		text, err = gzip.NewReader(file)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
	}
	s := &source{file: file, lines: bufio.NewScanner(text)}
	s.lines.Buffer(make([]byte, 1<<16), maxLineBytes)
	err = s.decode(&s.header)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s: is empty", path)
	} else if err == nil && s.header.Format != Format {
		err = fmt.Errorf("%s: has format %d, but this release reads record files of format %d", path, s.header.Format, Format)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *source) decode(into any) error {
	s.lineNo++
	var err error
	if s.lines.Scan() {
		err = json.Unmarshal(s.lines.Bytes(), into)
	} else if err = s.lines.Err(); err == nil {
		return io.EOF
	}
	if err != nil {
		return fmt.Errorf("%s:%d: %w", s.file.Name(), s.lineNo, err)
	}
	return nil
}

func (s *source) advance() error {
	var l line
	if err := s.decode(&l); err != nil {
		return err
	}
	switch {
	case l.Request != nil:
		hold(s, Sink.Request, l.Request, &l.Request.SentS, &l.Request.EndS)
	case l.Engine != nil:
		hold(s, Sink.Engine, l.Engine, &l.Engine.AtS)
	case l.Power != nil:
		hold(s, Sink.Power, l.Power, &l.Power.AtS)
	case l.Call != nil:
		hold(s, Sink.Call, l.Call, &l.Call.SentS, &l.Call.DoneS)
	case l.Status != nil:
		hold(s, Sink.Status, l.Status, &l.Status.AtS)
	case l.Fault != nil:
		hold(s, Sink.Fault, l.Fault, &l.Fault.AtS)
	case l.Switch != nil:
		hold(s, Sink.Switch, l.Switch, &l.Switch.AtS)
	case l.Host != nil:
		hold(s, Sink.Host, l.Host, &l.Host.AtS)
	case l.Generator != nil:
		hold(s, Sink.Generator, l.Generator, &l.Generator.AtS)
	default:
		return fmt.Errorf("%s:%d: is not a record", s.file.Name(), s.lineNo)
	}
	return nil
}

// hold moves a record's times to the run's timeline, and keeps it until the last of them.
func hold[T any](s *source, take func(Sink, T), value *T, timesS ...*float64) {
	for _, timeS := range timesS {
		*timeS += s.shiftS
		s.atS = *timeS
	}
	s.deliver = func() { take(s.sink, *value) }
}

type sourceQueue []*source

func (q sourceQueue) Len() int           { return len(q) }
func (q sourceQueue) Less(i, j int) bool { return q[i].atS < q[j].atS }
func (q sourceQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *sourceQueue) Push(any)          { panic("record: sources are never added") }
func (q *sourceQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
