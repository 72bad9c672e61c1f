package power

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/api"
	promapi "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// A meter's values carry no timestamp, and polling once a second would add up to
// a second of unknown delay. So it is polled faster, and a sample is taken when
// the value changes: at least sampleSoonestS after the last, and at most sampleLatestS.
const (
	meterPollS     = 0.2
	sampleSoonestS = 0.7
	sampleLatestS  = 1.3
)

// source gives a meter's number, in the meter's own unit.
type source func(context.Context) (float64, error)

// Meter reads the facility's power. It is not safe for concurrent use.
type Meter struct {
	read       source
	close      func()
	kwPerCount float64
}

// NewMeter connects to nothing until the first Read. The settings must be valid and enabled.
func NewMeter(settings config.Meter) (*Meter, error) {
	client := &http.Client{Transport: socket.PollingTransport()}
	m := &Meter{kwPerCount: settings.KWPerCount(), close: client.CloseIdleConnections}
	var err error
	switch {
	case settings.Modbus != nil:
		m.read, m.close, err = modbusSource(*settings.Modbus)
	case settings.Query != "":
		m.read, err = querySource(client, settings.URL, settings.Query)
	case settings.Metric != "":
		m.read = exporterSource(client, settings.URL, settings.Metric, settings.Labels)
	default:
		m.read = jsonSource(client, settings.URL, cmp.Or(settings.Field, "kw"))
	}
	if err != nil {
		return nil, fmt.Errorf("meter: %w", err)
	}
	return m, nil
}

// Read returns the meter's reading now. Whether it is believable, or even a number, is for package metering to say.
func (m *Meter) Read(ctx context.Context) (kw float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	count, err := m.read(ctx)
	return count * m.kwPerCount, err
}

// Close drops the connection to the meter.
func (m *Meter) Close() { m.close() }

// Run calls sample about once a second until ctx ends, and not at all while the meter fails.
func (m *Meter) Run(ctx context.Context, c clock.Clock, log *slog.Logger, sample func(kw float64)) {
	defer m.Close()
	trouble := outage{log: log, source: "the facility meter"}
	var edges sampler
	c.Every(ctx, meterPollS, func() {
		kw, err := m.Read(ctx)
		if ctx.Err() != nil {
			return
		}
		trouble.note(err)
		if err == nil && edges.take(c.NowS(), kw) {
			sample(kw)
		}
	})
}

// sampler picks the polls that count as samples.
type sampler struct{ polledKW, takenAtS float64 }

func (s *sampler) take(nowS, kw float64) bool {
	changed, sinceS := kw != s.polledKW, nowS-s.takenAtS
	s.polledKW = kw
	if sinceS < sampleSoonestS || !changed && sinceS < sampleLatestS {
		return false
	}
	s.takenAtS = nowS
	return true
}

func jsonSource(client *http.Client, url, field string) source {
	return func(ctx context.Context) (float64, error) {
		body, err := get(ctx, client, url)
		if err != nil {
			return 0, err
		}
		if !gjson.ValidBytes(body) {
			return 0, errors.New("the reply is not JSON")
		}
		// Some meters quote their numbers.
		value := gjson.GetBytes(body, field)
		count, err := strconv.ParseFloat(strings.TrimSpace(value.String()), 64)
		if err != nil {
			return 0, fmt.Errorf("the reply has no number at %q", field)
		}
		return count, nil
	}
}

// exporterSource fails while a series that it has summed is missing. The sum of the rest would pass for a cut.
func exporterSource(client *http.Client, url, metric string, labels map[string]string) source {
	mostSeries := 0
	return func(ctx context.Context) (sum float64, err error) {
		page, err := get(ctx, client, url)
		if err != nil {
			return 0, err
		}
		samples, err := samplesOf(page, metric)
		if err != nil {
			return 0, err
		}
		samples = slices.DeleteFunc(samples, func(s promtext.Sample) bool { return !hasAll(s.Labels, labels) })
		mostSeries = max(mostSeries, len(samples))
		switch {
		case len(samples) == 0:
			return 0, fmt.Errorf("no series of %s has the labels %v", metric, labels)
		case len(samples) < mostSeries:
			return 0, fmt.Errorf("%s has only %d of its %d series; if the rest are gone for good, restart this controller",
				metric, len(samples), mostSeries)
		}
		for _, s := range samples {
			sum += s.Value
		}
		return sum, nil
	}
}

func hasAll(labels, wanted map[string]string) bool {
	for name, value := range wanted {
		if labels[name] != value {
			return false
		}
	}
	return true
}

// boundedClient stands in for Prometheus's own, which reads a reply of any size.
type boundedClient struct {
	api.Client
	client *http.Client
}

func (c boundedClient) Do(ctx context.Context, request *http.Request) (*http.Response, []byte, error) {
	response, err := c.client.Do(request.WithContext(ctx))
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := readReply(response)
	return response, body, err
}

func querySource(client *http.Client, url, query string) (source, error) {
	server, err := api.NewClient(api.Config{Address: url})
	if err != nil {
		return nil, withoutURL(err)
	}
	return func(ctx context.Context) (float64, error) {
		// The zero time leaves "now" to the server's clock.
		result, _, _, err := promapi.NewAPI(boundedClient{server, client}).Query(ctx, query, time.Time{})
		if err != nil {
			return 0, withoutURL(err)
		}
		switch result := result.(type) {
		case *model.Scalar:
			return float64(result.Value), nil
		case model.Vector:
			if len(result) != 1 {
				return 0, fmt.Errorf("the query gave %d series, but must give one", len(result))
			}
			return float64(result[0].Value), nil
		default:
			return 0, errors.New("the query must give one number, not a range")
		}
	}, nil
}
