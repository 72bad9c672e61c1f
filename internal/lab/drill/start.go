package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// Nobody can know how long a thousand gates will take to join, and a site that stands idle for long is not the one to be
// drilled. So each host tells one of them, the starter, when it is ready, and the run starts once all are.

// These are in real time.
const (
	// A start that was asked for holds if it is leastNotice away when all are ready. Otherwise the run starts after usualNotice.
	leastNotice, usualNotice = time.Second, 5 * time.Second
	// lastWord is how long a host that cannot play tries to say so, and how long the starter then stays to pass that on.
	lastWord  = 3 * time.Second
	askPeriod = 200 * time.Millisecond
)

// starter decides the run's start. It is safe for concurrent use.
type starter struct {
	token string
	asked time.Time

	mu      sync.Mutex
	missing []int
	start   time.Time
	failure error
}

func newStarter(hosts int, token string, asked time.Time) *starter {
	s := &starter{token: token, asked: asked}
	for host := range hosts {
		s.missing = append(s.missing, host)
	}
	return s
}

// ServeHTTP takes a host's word that it is ready, that it is not yet, or why it never will be. It replies with the start, with 410 if there
// will be none, or with 503 and the hosts that it waits for.
func (s *starter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, err := strconv.Atoi(r.FormValue("host"))
	if err != nil || r.Header.Get("Authorization") != "Bearer "+s.token {
		http.Error(w, "the starter has another plan", http.StatusGone)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missing = slices.DeleteFunc(s.missing, func(other int) bool { return other == host && !r.Form.Has("waiting") })
	switch failure := r.FormValue("failure"); {
	case s.failure != nil || !s.start.IsZero():
	case failure != "":
		s.failure = fmt.Errorf("host %d cannot play: %s", host, failure)
	case len(s.missing) > 0:
	case time.Until(s.asked) >= leastNotice:
		s.start = s.asked
	default:
		s.start = time.Now().Add(usualNotice).Round(time.Second)
	}
	switch {
	case s.failure != nil:
		http.Error(w, s.failure.Error(), http.StatusGone)
	case s.start.IsZero():
		http.Error(w, "hosts "+indexesText(s.missing)+" are not ready", http.StatusServiceUnavailable)
	default:
		fmt.Fprint(w, s.start.UnixMilli())
	}
}

// starterHost is the first site's meter's, which no fault strikes.
func (p *Plan) starterHost() int {
	return slices.IndexFunc(p.Hosts, func(host PlannedHost) bool { return host.Role == MeterHost && host.Site == p.Sites[0].Run.Site })
}

// serveStart does nothing on any other host.
func (p *part) serveStart(ctx context.Context) (stop func(), err error) {
	if p.Index != p.plan.starterHost() {
		return func() {}, nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", local.ListenAt(p.own.Echo))
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: newStarter(len(p.plan.Hosts), p.site.Cluster.OperatorToken, p.Start), ReadHeaderTimeout: lookTimeout}
	go func() { _ = server.Serve(listener) }() // until it is closed
	return func() { _ = server.Close() }, nil
}

// awaitStart returns once all hosts are ready. It gives up as soon as another host has.
func (p *part) awaitStart(ctx context.Context) (time.Time, error) {
	waiting, stop := context.WithCancel(ctx)
	var calledOff error
	var asking sync.WaitGroup
	asking.Go(func() {
		defer stop()
		if _, err := p.askStarter(waiting, url.Values{"waiting": {""}}); waiting.Err() == nil {
			calledOff = err
		}
	})
	err := p.awaitSite(waiting)
	stop()
	if asking.Wait(); calledOff != nil || err != nil {
		return time.Time{}, cmp.Or(calledOff, err)
	}
	return p.askStarter(ctx, url.Values{})
}

// askStarter repeats this host's word until there is a start, or will be none, or ctx ends.
func (p *part) askStarter(ctx context.Context, query url.Values) (start time.Time, err error) {
	query.Set("host", strconv.Itoa(p.Index))
	address := fmt.Sprintf("http://%s/start?%s", p.plan.Hosts[p.plan.starterHost()].Echo, query.Encode())
	for {
		text, askErr := look(ctx, address, p.site.Cluster.OperatorToken)
		if askErr == nil {
			unixMs, err := strconv.ParseInt(text, 10, 64)
			return time.UnixMilli(unixMs), err
		}
		refused, answered := errors.AsType[*refusal](askErr)
		switch {
		case answered && refused.code == http.StatusGone:
			return start, errors.New(refused.text)
		case answered:
			err = errors.New(refused.text)
		case err == nil:
			err = fmt.Errorf("the starter, host %d, does not answer: %w", p.plan.starterHost(), askErr)
		}
		if !clock.Wait(ctx, askPeriod) {
			return start, err
		}
	}
}

// giveUp spares the other hosts their wait.
func (p *part) giveUp(ctx context.Context, failure error) {
	const mostBytes = 2000
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWord)
	defer cancel()
	text := failure.Error()
	_, _ = p.askStarter(ctx, url.Values{"failure": {text[:min(len(text), mostBytes)]}}) // If it is not heard, they run out of patience.
	if p.Index == p.plan.starterHost() {
		<-ctx.Done()
	}
}
