package enrol

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

const (
	// renewPeriod is short beside Lifetime, so that a failure to renew is reported with days in hand.
	renewPeriod           = time.Hour
	joinRetry, renewRetry = time.Second, 5 * time.Minute
	logPeriod             = 10 * time.Second
	// lookPeriod is how soon a node follows a change of its token, or of the site's authority.
	lookPeriod = 2 * time.Second
	// followRetry is its longest wait between tries to do so.
	followRetry = 30 * time.Second
	// drainAhead is how long before its certificate expires a node that cannot renew begins to drain. After that it can make no connection.
	drainAhead = 2 * time.Hour
)

// Client is a gate's or a router's side.
type Client struct {
	// Identity is from pki.NewApplicant.
	Identity *pki.Identity
	// Pin identifies the authorities that the node trusts. It is updated with each certificate, so that the node renews
	// under a new authority, and never again under one that was dropped.
	Pin pki.Pin
	// Leader, if set, gives the leader's step in a change of the site's authority, which the node must follow.
	Leader func() pki.Stage
	// Refused, if set, reports whether the node's last handshake with a controller failed on a certificate.
	Refused func() bool
	// Token is called for each request, so that a token in a file can be replaced.
	Token func() (string, error)
	// Granted, if set, gets the token's name with each certificate.
	Granted func(tokenName string)
	// Expiring, if set, says that the node should drain now, and why.
	Expiring func(error)
	// Controllers are voters' feed addresses.
	Controllers []string
	Dial        func(ctx context.Context, network, address string) (net.Conn, error)
	// Detour, if set, reaches a controller by way of another node. turn picks one of that node's voters.
	// It returns errors.ErrUnsupported if the node has no neighbour.
	Detour func(ctx context.Context, turn int) (net.Conn, error)
	Log    *slog.Logger

	// wanted is the leader's stage at the last renewal, and wantedSince when a renewal first had that.
	wanted      pki.Stage
	wantedSince time.Time
	// shown is the token of the last request.
	shown    string
	problems atomic.Value
}

// Join gets the first certificate. It waits for controllers, for a leader, and for the name's last holder to stop.
func (c *Client) Join(ctx context.Context) error {
	for logged := (time.Time{}); ; {
		final, err := c.askAny(ctx)
		if err == nil {
			c.Log.Info("enrolled", "expires", c.Identity.Expires())
			return nil
		}
		if time.Since(logged) >= logPeriod && !final {
			logged = time.Now()
			c.Log.Warn("waiting to enrol", "error", err)
		}
		if final || !pause(ctx, joinRetry) {
			return fmt.Errorf("cannot enrol: %w", err)
		}
	}
}

// Renew keeps the certificate fresh. It returns nil when ctx ends, or why the certificate is no longer accepted.
func (c *Client) Renew(ctx context.Context) error {
	var failure error
	var failingSince time.Time
	for c.awaitRenewal(ctx, failure != nil) {
		if stage := c.leadersStage(); stage != c.wanted {
			c.wanted, c.wantedSince = stage, time.Now()
		}
		if failure == nil {
			failingSince = time.Now()
		}
		var final bool
		final, failure = c.askAny(ctx)
		expires := c.Identity.Expires()
		// The same words from every node make one warning.
		day := expires.UTC().Format(time.DateOnly)
		switch {
		case final && c.shutOut():
			return fmt.Errorf("%w, and it has no other that works: %w", pki.ErrRevoked, failure)
		case failure != nil && time.Now().After(expires):
			return fmt.Errorf("the certificate has expired, and cannot be renewed: %w", failure)
		case failure != nil:
			c.problems.Store([]string{fmt.Sprintf("cannot renew its certificate, and stops on %s; its log says why", day)})
			c.Log.Warn("cannot renew the certificate", "expires", expires, "error", failure)
			// A certificate may be short because its signer's is, so one failure as that controller restarts must not stop the node.
			if c.Expiring != nil && time.Until(expires) < min(drainAhead, 2*time.Since(failingSince)) {
				c.Expiring(fmt.Errorf("the certificate expires at %s, and cannot be renewed: %w", expires.UTC().Format(time.RFC3339), failure))
			}
		case time.Until(expires) < Lifetime/3:
			c.problems.Store([]string{fmt.Sprintf("its certificate ends on %s, with that of the controller that signed it", day)})
		default:
			c.problems.Store([]string(nil))
		}
	}
	return nil
}

// awaitRenewal returns when a renewal is due, or false if ctx ends first.
func (c *Client) awaitRenewal(ctx context.Context, failed bool) bool {
	period := renewPeriod
	if failed {
		period = renewRetry
	}
	// A certificate ends no later than that of the controller that signed it, which may be soon.
	period = max(min(period, time.Until(c.Identity.Expires())/2), joinRetry)
	askedAt := time.Now()
	dueAt := askedAt.Add(jitter(period))
	for pause(ctx, min(lookPeriod, period)) {
		// While the site's authority is changing, the node asks at once, and then backs off until the leader's stage changes
		// again.
		stranger, metAt := c.Identity.LastDistrusted()
		waited := time.Since(askedAt)
		if !time.Now().Before(dueAt) || c.tokenChanged() || stranger && waited >= askedAt.Sub(metAt) ||
			c.behind() && (c.leadersStage() != c.wanted || waited >= min(askedAt.Sub(c.wantedSince), followRetry)) {
			return true
		}
	}
	return false
}

// tokenChanged reports whether the node's token has been revoked or replaced.
func (c *Client) tokenChanged() bool {
	token, err := c.Token()
	return c.shutOut() || err == nil && token != c.shown
}

// shutOut reports whether the site has turned against the node's certificate. A node that missed the notice gets no more
// plans, and learns it only from a controller that it trusts, and that refuses it.
func (c *Client) shutOut() bool {
	stranger, _ := c.Identity.LastDistrusted()
	return c.Identity.OwnTokenRevoked() || c.Refused != nil && c.Refused() && !stranger
}

func (c *Client) leadersStage() pki.Stage {
	if c.Leader == nil {
		return 0
	}
	return c.Leader()
}

func (c *Client) behind() bool {
	stage := c.leadersStage()
	return stage != 0 && stage != c.Identity.Stage()
}

// Problems says why the last renewal failed, if it did, and whether the node has yet to follow the leader.
func (c *Client) Problems() []string {
	problems, _ := c.problems.Load().([]string)
	if c.behind() {
		return append(slices.Clip(problems), "it has not followed the change of the site's authority: do not make the next change yet")
	}
	return problems
}

// jitter is half to all of a period, so that a fleet does not ask at once.
func jitter(period time.Duration) time.Duration { return period - rand.N(period/2) }

func pause(ctx context.Context, period time.Duration) bool {
	return clock.Wait(ctx, jitter(period))
}

// errOtherStage passes over a controller that is not at the leader's step of a change of authority.
var errOtherStage = errors.New("its authorities are not the leader's")

// way is one way to a controller.
type way struct {
	name string
	dial func(context.Context) (net.Conn, error)
}

// ways lists the controllers, starting at a random one, and then the detours to them.
func (c *Client) ways() (ways []way) {
	first := rand.N(len(c.Controllers))
	for _, address := range slices.Concat(c.Controllers[first:], c.Controllers[:first]) {
		ways = append(ways, way{"controller at " + address, func(ctx context.Context) (net.Conn, error) { return c.Dial(ctx, "tcp", address) }})
	}
	for turn := first; c.Detour != nil && turn < first+len(c.Controllers); turn++ {
		ways = append(ways, way{"by way of a neighbour", func(ctx context.Context) (net.Conn, error) { return c.Detour(ctx, turn) }})
	}
	return ways
}

// askAny tries each controller. A failure is final if most of them refuse for good: one may have old credentials.
func (c *Client) askAny(ctx context.Context) (final bool, failures error) {
	token, err := c.Token()
	if err != nil {
		return true, err
	}
	c.shown = token
	finals, ways := 0, c.ways()
	for i, preferred := 0, len(ways); i < len(ways); i++ {
		wanted := c.wanted
		if i >= preferred {
			wanted = 0
		}
		err = c.ask(ctx, ways[i], token, wanted)
		_, refused := errors.AsType[FinalError](err)
		switch {
		case err == nil:
			return false, nil
		case errors.Is(err, errOtherStage):
			ways = append(ways, ways[i]) // it will do if no other does
			continue
		case errors.Is(err, errors.ErrUnsupported) && failures != nil:
			continue
		case refused || errors.Is(err, pki.ErrWrongPin):
			finals++
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", ways[i].name, err))
	}
	return 2*finals > len(c.Controllers), failures
}

func (c *Client) ask(ctx context.Context, by way, token string, wanted pki.Stage) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	plain, err := by.dial(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { plain.Close() })
	conn := tls.Client(plain, c.Identity.ApplicantConfig(c.Pin))
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	if wanted != 0 && pki.StageOf(conn.ConnectionState()) != wanted {
		return errOtherStage
	}
	if err := json.NewEncoder(conn).Encode(request{token}); err != nil {
		return err
	}
	var answer reply
	switch err := json.NewDecoder(io.LimitReader(conn, maxMessageBytes)).Decode(&answer); {
	case err != nil:
		return err
	case answer.Final:
		return FinalError(answer.Refusal)
	case answer.Refusal != "":
		return errors.New(answer.Refusal)
	}
	trusted, stage := c.Identity.Pin(), c.Identity.Stage()
	if err := c.Identity.Adopt(conn.ConnectionState(), answer.Certificate); err != nil {
		return err
	}
	c.Pin = c.Pin.Replace(trusted, c.Identity.Pin())
	if trusted != "" && stage != c.Identity.Stage() {
		c.Log.Info("followed a change of the site's authority", "pin", c.Identity.Pin())
	}
	if c.Granted != nil {
		c.Granted(answer.TokenName)
	}
	return nil
}
