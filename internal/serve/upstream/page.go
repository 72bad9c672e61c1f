package upstream

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// vLLM keeps a series for every set of adapters that it has ever run, so its page of metrics can grow without bound.
// A page is therefore read as a stream, and only the lines that are wanted are kept. Of those series, that is the newest.

const (
	// maxLineBytes bounds one series. A longer line is passed over.
	maxLineBytes = 256 << 10
	// longPageBytes take vLLM's server long enough to write that its streams would notice.
	longPageBytes = 1 << 20
)

var lineReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxLineBytes) }}

// OpenMetrics returns the engine's /metrics, as it comes.
func (e *Engine) OpenMetrics(ctx context.Context) (io.ReadCloser, error) {
	return e.openMetrics(ctx, "")
}

func (e *Engine) openMetrics(ctx context.Context, query string) (io.ReadCloser, error) {
	response, err := e.send(ctx, http.MethodGet, "/metrics"+query, nil, nil)
	if err != nil {
		return nil, fmt.Errorf("GET /metrics: %w", err)
	}
	return response.Body, nil
}

// metricSet names some metrics.
type metricSet struct {
	names map[string]bool
	// query asks Prometheus's Python library for just these, and never for the sets of adapters.
	query string
}

func newMetricSet(names []string) metricSet {
	set, asked := metricSet{names: map[string]bool{}}, url.Values{}
	for _, name := range names {
		if set.names[name] = true; !adapterSets[name] {
			asked.Add("name[]", name)
		}
	}
	set.query = "?" + asked.Encode()
	return set
}

var adapterSets = map[string]bool{spelled(adaptersName)[0]: true, spelled(adaptersName)[1]: true}

// metrics returns the samples of some metrics, as a page.
func (e *Engine) metrics(ctx context.Context, wanted metricSet) ([]byte, error) {
	page, _, err := e.readMetrics(ctx, wanted, "")
	return page, err
}

// gaugePage is metrics for the frequent scrapes. Once the whole page has become long, the engine is asked to write only what those need.
func (e *Engine) gaugePage(ctx context.Context) ([]byte, error) {
	if e.condition.longPage.Load() && !e.condition.writesWholePage.Load() {
		page, _, err := e.readMetrics(ctx, gaugeMetrics, gaugeMetrics.query)
		if promtext.Lines(page, runningNames...) != nil || unlessRejected(err) != nil {
			return page, err
		}
		e.condition.writesWholePage.Store(true) // as a vLLM with several API servers does
	}
	page, pageBytes, err := e.readMetrics(ctx, gaugeMetrics, "")
	e.condition.longPage.Store(pageBytes > longPageBytes)
	return page, err
}

func (e *Engine) readMetrics(ctx context.Context, wanted metricSet, query string) (page []byte, pageBytes int, err error) {
	body, err := e.openMetrics(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	defer body.Close()
	lines := lineReaders.Get().(*bufio.Reader)
	defer lineReaders.Put(lines)
	defer lines.Reset(nil)
	lines.Reset(body)
	var newestSet []byte
	newestS := -1.0
	for overlong := false; !errors.Is(err, io.EOF); overlong = errors.Is(err, bufio.ErrBufferFull) {
		var line []byte
		line, err = lines.ReadSlice('\n')
		pageBytes += len(line)
		name := line[:max(bytes.IndexAny(line, "{ \t"), 0)]
		switch {
		case overlong || errors.Is(err, bufio.ErrBufferFull):
		case err != nil && !errors.Is(err, io.EOF):
			return nil, 0, fmt.Errorf("GET /metrics: %w", err)
		case !wanted.names[string(name)]:
		case adapterSets[string(name)]: // its value is when the engine last had that set
			if usedS := sampleValue(line); usedS > newestS {
				newestSet, newestS = append(newestSet[:0], line...), usedS
			}
		case len(page) > maxReplyBytes:
			return nil, 0, fmt.Errorf("GET /metrics: the series that a gate needs are over %d MiB", maxReplyBytes>>20)
		default:
			page = append(append(page, bytes.TrimSpace(line)...), '\n')
		}
	}
	return append(page, newestSet...), pageBytes, nil
}

// sampleValue is 0 for a line that has no labels, or no number after them.
func sampleValue(line []byte) float64 {
	number, _, _ := bytes.Cut(bytes.TrimSpace(line[bytes.LastIndexByte(line, '}')+1:]), []byte(" "))
	value, _ := strconv.ParseFloat(string(number), 64)
	return value
}
