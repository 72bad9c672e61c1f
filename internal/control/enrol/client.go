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
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

const (
	// renewPeriod is short beside Lifetime, so that a revoked token is reported with days in hand.
	renewPeriod           = time.Hour
	joinRetry, renewRetry = time.Second, 5 * time.Minute
	logPeriod             = 10 * time.Second
	// lookPeriod is how soon a gate follows a change of the site's authority.
	lookPeriod = 2 * time.Second
)

// Client is a gate's side.
type Client struct {
	// Identity is from pki.NewApplicant.
	Identity *pki.Identity
	Pin      pki.Pin
	// Token is called for each request, so that a token in a file can be replaced.
	Token func() (string, error)
	// Granted, if set, gets the token's name with each certificate.
	Granted func(tokenName string)
	// Controllers are voters' feed addresses.
	Controllers []string
	Dial        func(ctx context.Context, network, address string) (net.Conn, error)
	Log         *slog.Logger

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

// Renew keeps the certificate fresh. It returns nil when ctx ends, or why the certificate has expired.
func (c *Client) Renew(ctx context.Context) error {
	var failure error
	for c.awaitRenewal(ctx, failure != nil) {
		_, failure = c.askAny(ctx)
		expires := c.Identity.Expires()
		// The same words from every gate make one warning.
		day := expires.UTC().Format(time.DateOnly)
		switch {
		case failure != nil && time.Now().After(expires):
			return fmt.Errorf("the certificate has expired, and cannot be renewed: %w", failure)
		case failure != nil:
			c.problems.Store([]string{fmt.Sprintf("cannot renew its certificate, and stops on %s; its log says why", day)})
			c.Log.Warn("cannot renew the certificate", "expires", expires, "error", failure)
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
		// While the authority changes, it asks at once, and then ever less often until it meets another controller.
		outdated, metAt := c.Identity.Outdated()
		if !time.Now().Before(dueAt) || outdated && time.Since(askedAt) >= askedAt.Sub(metAt) {
			return true
		}
	}
	return false
}

// Problems says why the last renewal failed, if it did.
func (c *Client) Problems() []string {
	problems, _ := c.problems.Load().([]string)
	return problems
}

// jitter is half to all of a period, so that a fleet does not ask at once.
func jitter(period time.Duration) time.Duration { return period - rand.N(period/2) }

func pause(ctx context.Context, period time.Duration) bool {
	select {
	case <-time.After(jitter(period)):
		return true
	case <-ctx.Done():
		return false
	}
}

// askAny tries each controller. A failure is final if most of them refuse for good: one may have old credentials.
func (c *Client) askAny(ctx context.Context) (final bool, failures error) {
	token, err := c.Token()
	if err != nil {
		return true, err
	}
	finals, first := 0, rand.N(len(c.Controllers))
	for i := range c.Controllers {
		address := c.Controllers[(first+i)%len(c.Controllers)]
		err = c.ask(ctx, address, token)
		if err == nil {
			return false, nil
		}
		if _, refused := errors.AsType[FinalError](err); refused || errors.Is(err, pki.ErrWrongPin) {
			finals++
		}
		failures = errors.Join(failures, fmt.Errorf("controller at %s: %w", address, err))
	}
	return 2*finals > len(c.Controllers), failures
}

func (c *Client) ask(ctx context.Context, address, token string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	plain, err := c.Dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { plain.Close() })
	conn := tls.Client(plain, c.Identity.ApplicantConfig(c.Pin))
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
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
	err = c.Identity.Adopt(conn.ConnectionState(), answer.Certificate)
	if err == nil && c.Granted != nil {
		c.Granted(answer.TokenName)
	}
	return err
}
