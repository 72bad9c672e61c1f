package feed

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"
)

var (
	deflaters = newDeflaterPool(flate.DefaultCompression)
	// A patch has few kinds of byte and few long repeats. Searching for repeats gains nothing, and takes 14 ms at 50,000 slots.
	tableDeflaters = newDeflaterPool(flate.HuffmanOnly)
	inflaters      = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// deflaterPool holds as many compressors as were ever busy at once. Each is
// nearly 1 MB, and a sync.Pool would in time hold one for every core.
type deflaterPool struct {
	level int
	idle  chan *flate.Writer
}

func newDeflaterPool(level int) deflaterPool {
	const mostIdle = 8
	return deflaterPool{level, make(chan *flate.Writer, mostIdle)}
}

func (p *deflaterPool) get() *flate.Writer {
	select {
	case deflater := <-p.idle:
		return deflater
	default:
		return must(flate.NewWriter(nil, p.level))
	}
}

func (p *deflaterPool) put(deflater *flate.Writer) {
	select {
	case p.idle <- deflater:
	default:
	}
}

// pack encodes and compresses a value.
func pack(value any) []byte { return deflate(&deflaters, encode(value)) }

func deflate(deflaters *deflaterPool, data []byte) []byte {
	var packed bytes.Buffer
	deflater := deflaters.get()
	defer deflaters.put(deflater)
	deflater.Reset(&packed)
	must(deflater.Write(data))
	must(0, deflater.Close())
	return packed.Bytes()
}

func unpack[T any](packed []byte) (value T, err error) {
	data, err := inflate(packed)
	if err != nil {
		return value, err
	}
	return decode[T](data)
}

func inflate(packed []byte) ([]byte, error) {
	inflater, _ := inflaters.Get().(interface {
		io.Reader
		flate.Resetter
	})
	defer inflaters.Put(inflater)
	must(0, inflater.Reset(bytes.NewReader(packed), nil))
	data, err := io.ReadAll(io.LimitReader(inflater, maxInflatedBytes))
	if err != nil {
		return nil, fmt.Errorf("inflate: %w", err)
	}
	return data, nil
}
