//go:build long

package audit

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/ebbgate/ebbgate/resume"
)

func (r *run) setUpOfficial(base http.RoundTripper) error {
	config := resume.Config{Base: tap{r, base}, ClockScale: r.clockScale}
	for _, router := range r.site.Routers {
		config.Routers = append(config.Routers, router.URL)
	}
	transport, err := resume.New(config)
	if err != nil {
		return err
	}
	r.resuming = &http.Client{Transport: transport}
	return nil
}

func (r *reading) askOfficially(ctx context.Context, router int) {
	var seen tries
	var last Try
	var err error
	ctx = context.WithValue(ctx, tap{}, &seen)
	if r.request.API == Chat {
		err = r.readOfficially(ctx, router)
	} else {
		last.Router = router
		err = (&literal{reading: r, via: r.resuming}).try(ctx, &last)
	}
	seen.mu.Lock()
	defer seen.mu.Unlock()
	r.Tries = slices.Clone(seen.all)
	if reply, replied := errors.AsType[*openai.Error](err); replied {
		last.Status, err = reply.StatusCode, &apiError{reply.Code, reply.Message}
	}
	switch {
	case err == nil:
		r.end(Completed, nil)
	case errors.Is(err, errCleanEnd):
		r.end(Lost, err)
	case last.Status == http.StatusTooManyRequests || last.Status == http.StatusServiceUnavailable:
		r.end(Refused, err)
	default:
		r.end(Failed, err)
	}
}

func (r *reading) readOfficially(ctx context.Context, router int) error {
	options := []option.RequestOption{
		option.WithBaseURL(r.site.Routers[router].URL + "/v1"), option.WithHeader("X-Request-Id", strconv.Itoa(r.request.ID)),
	}
	for field, value := range r.request.body() {
		options = append(options, option.WithJSONSet(field, value))
	}
	completions := openai.NewClient(option.WithAPIKey(r.site.keyOf(r.request)),
		option.WithMaxRetries(0), option.WithHTTPClient(r.resuming)).Chat.Completions
	if !r.request.Stream {
		whole, err := completions.New(ctx, openai.ChatCompletionNewParams{}, options...)
		if err != nil {
			return err
		}
		return r.take([]byte(whole.RawJSON()), router)
	}
	stream := completions.NewStreaming(ctx, openai.ChatCompletionNewParams{}, options...)
	defer stream.Close()
	for stream.Next() {
		if err := r.take([]byte(stream.Current().RawJSON()), router); err != nil {
			return err
		}
	}
	return stream.Err()
}

type tries struct {
	mu  sync.Mutex
	all []Try
}

// tap sits under the resume package, and notes each try in the tries that its context holds.
type tap struct {
	*run
	base http.RoundTripper
}

func (t tap) RoundTrip(request *http.Request) (*http.Response, error) {
	try := Try{
		AtS: t.nowS(), Resumed: request.Header.Get("Last-Event-ID") != "", Repeat: request.Header.Get("Ebbgate-Repeat") != "",
		Router: slices.IndexFunc(t.site.Routers, func(e Endpoint) bool { return strings.HasSuffix(e.URL, "//"+request.URL.Host) }),
	}
	response, err := t.base.RoundTrip(request)
	if err != nil {
		try.Error, try.Unsent = err.Error(), neverSent(err)
	} else {
		try.note(response)
	}
	if seen, ok := request.Context().Value(tap{}).(*tries); ok && request.Method == http.MethodPost {
		seen.mu.Lock()
		defer seen.mu.Unlock()
		seen.all = append(seen.all, try)
	}
	return response, err
}
