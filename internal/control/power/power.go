// Package power reads the facility's meter and the accelerators' own sensors.
package power

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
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
	body, err := readReply(response)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the reply was %s", response.Status)
	}
	return body, err
}

func readReply(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes+1))
	if len(body) > maxReplyBytes {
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

// samplesOf returns the samples under the first of a metric's names that the page has, and fails if it has none.
func samplesOf(page []byte, names ...string) ([]promtext.Sample, error) {
	for _, name := range names {
		if samples, err := promtext.Samples(page, name); err != nil || len(samples) > 0 {
			return samples, err
		}
	}
	return nil, fmt.Errorf("the reply has no metric %s", strings.Join(names, " or "))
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
