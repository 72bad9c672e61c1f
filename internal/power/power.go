// Package power reads the facility's meter and the accelerators' own sensors.
package power

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	maxReplyBytes = 16 << 20
	// readTimeout is in real time, since it waits for other people's servers.
	readTimeout = 2 * time.Second
)

func get(ctx context.Context, client *http.Client, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, withoutURL(err)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, withoutURL(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes+1))
	switch {
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the reply was %s", response.Status)
	case len(body) > maxReplyBytes:
		return nil, fmt.Errorf("the reply is over %d MB", maxReplyBytes>>20)
	}
	return body, err
}

// withoutURL keeps a secret in a URL's query out of the logs.
func withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}

// linesOf picks one metric's samples from a Prometheus page, which spares parsing the rest.
func linesOf(page []byte, metric string) (lines []byte) {
	for line := range bytes.Lines(page) {
		if rest, ok := bytes.CutPrefix(line, []byte(metric)); ok && len(rest) > 0 && (rest[0] == '{' || rest[0] == ' ') {
			lines = append(append(lines, bytes.TrimSpace(line)...), '\n')
		}
	}
	return lines
}

// series is one sample of a metric.
type series struct{ *dto.Metric }

func (s series) value() float64 { return s.GetUntyped().GetValue() }

func (s series) label(name string) string {
	for _, pair := range s.GetLabel() {
		if pair.GetName() == name {
			return pair.GetValue()
		}
	}
	return ""
}

func seriesOf(page []byte, metric string) ([]series, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(linesOf(page, metric)))
	if err != nil {
		return nil, err
	}
	var all []series
	for _, sample := range families[metric].GetMetric() {
		all = append(all, series{sample})
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("the reply has no metric %s", metric)
	}
	return all, nil
}

// outage logs when a source starts to fail and when it recovers, not at every poll.
type outage struct {
	log     *slog.Logger
	source  string
	failing bool
}

func (o *outage) note(err error) {
	switch {
	case err != nil && !o.failing:
		o.log.Warn("cannot read "+o.source, "error", err)
	case err == nil && o.failing:
		o.log.Info("reading " + o.source + " again")
	}
	o.failing = err != nil
}
