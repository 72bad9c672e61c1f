package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
)

// Format is the version of the record files that this release reads and writes.
const Format = 1

// The files that a drill leaves.
const (
	HistoryFile = "history.jsonl"
	PowerFile   = "power.csv"
)

// Header is the first line of a record file.
type Header struct {
	Format int `json:"format"`
	// OriginS is the site clock's reading at the file's time 0. A witness that
	// does not know when the run started leaves it 0 and writes clock readings.
	OriginS float64 `json:"origin_s"`
	// Run is set in at least one of a run's files. That file's time 0 is the run's start.
	Run *Run `json:"run,omitempty"`
	// Host is set in a HostFile, and Fleet too if the host is a fleet's.
	Host  *Host  `json:"host,omitempty"`
	Fleet *Fleet `json:"fleet,omitempty"`
}

// line is one line of a record file. Exactly one field is set.
type line struct {
	Request   *Request    `json:"request,omitempty"`
	Engine    *Engine     `json:"engine,omitempty"`
	Power     *Power      `json:"power,omitempty"`
	Call      *Call       `json:"call,omitempty"`
	Status    *Status     `json:"status,omitempty"`
	Fault     *Fault      `json:"fault,omitempty"`
	Switch    *Switch     `json:"switch,omitempty"`
	Host      *HostSecond `json:"host_second,omitempty"`
	Generator *Generator  `json:"generator,omitempty"`
}

// Writer is a Sink that writes JSON lines. It is safe for concurrent use.
// Close reports the first error.
type Writer struct {
	mu      sync.Mutex
	file    io.Closer
	buffer  *bufio.Writer
	out     io.Writer
	encoder *json.Encoder
	err     error
	text    text
}

// Create starts a buffered record file.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 1<<18)
	return start(&Writer{file: file, buffer: buffer, out: buffer, encoder: json.NewEncoder(buffer)}, header)
}

// Append opens the log of a witness that may be killed and started again: each
// record is written at once, and earlier lives' records stay. Its times are site clock readings.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, out: file, encoder: json.NewEncoder(file)}
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		return w, nil
	}
	return start(w, Header{})
}

func start(w *Writer, header Header) (*Writer, error) {
	header.Format = Format
	w.write(header)
	if w.err != nil {
		return nil, w.Close()
	}
	return w, nil
}

func (w *Writer) write(value any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.encode(value)
}

func (w *Writer) encode(value any) {
	if w.err == nil {
		w.err = w.encoder.Encode(value)
	}
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flush()
	return errors.Join(w.err, w.file.Close())
}

func (w *Writer) flush() {
	if w.err == nil && w.buffer != nil {
		w.err = w.buffer.Flush()
	}
}

// Request implements Sink.
func (w *Writer) Request(r Request) {
	if !r.ordinary() {
		w.write(line{Request: new(r)})
		return
	}
	w.writeText(r.appendLine)
}

// Engine implements Sink.
func (w *Writer) Engine(e Engine) { w.writeText(e.appendLine) }

func (w *Writer) writeText(appendLine func(text) text) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.text = appendLine(w.text[:0])
		_, w.err = w.out.Write(w.text)
	}
}

// Power implements Sink.
func (w *Writer) Power(p Power) { w.write(line{Power: &p}) }

// Call implements Sink.
func (w *Writer) Call(c Call) { w.write(line{Call: &c}) }

// Status implements Sink.
func (w *Writer) Status(s Status) { w.write(line{Status: &s}) }

// Fault implements Sink. It writes at once, since a later fault may kill the writer.
func (w *Writer) Fault(f Fault) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.encode(line{Fault: &f})
	w.flush()
}

// Switch implements Sink.
func (w *Writer) Switch(s Switch) { w.write(line{Switch: &s}) }

// Host implements Sink.
func (w *Writer) Host(h HostSecond) { w.write(line{Host: &h}) }

// Generator implements Sink.
func (w *Writer) Generator(g Generator) { w.write(line{Generator: &g}) }
