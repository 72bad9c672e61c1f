package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// LoadIdentity loads the node's certificate. A controller that the config lists under relays needs a relay's.
func (n *Node) LoadIdentity(role pki.Role) (err error) {
	n.Identity, err = pki.Load(n.Config.Certificates, n.Name)
	if err != nil {
		return err
	}
	if _, isRelay := n.Config.Relay(n.Name); isRelay && role == pki.Controller {
		role = pki.Relay
	}
	if n.Identity.Role != role {
		return fmt.Errorf("the certificate of %s is for a %s, not a %s", n.Name, n.Identity.Role, role)
	}
	if err := n.loadPublicTLS(); err != nil {
		return err
	}
	promauto.With(n.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "ebbgate_certificate_expiry_timestamp_seconds",
		Help: "When this node's certificate expires, in Unix time.",
	}).Set(float64(n.Identity.Expires().Unix()))
	n.Warn(func() []string {
		if warning := n.Identity.ExpiryWarning(); warning != "" {
			return []string{warning}
		}
		return nil
	})
	return nil
}

// BecomeApplicant gives the node a new key, for which it has yet to enrol.
func (n *Node) BecomeApplicant(role pki.Role) (err error) {
	n.Identity, err = pki.NewApplicant(pki.Peer{Role: role, Name: n.Name})
	if err != nil {
		return err
	}
	return n.loadPublicTLS()
}

// WhileCertified calls run with a context that ends shortly before the node's certificate expires, and then returns an
// error that says so. Open connections outlast a certificate, so a controller would otherwise go on leading while every
// node rejected its plans.
func (n *Node) WhileCertified(ctx context.Context, run func(context.Context) error) error {
	const handOver = 5 * time.Second
	expires := n.Identity.Expires()
	expired := fmt.Errorf("the certificate of %s ends at %s: issue another with `ebbgate certs`", n.Name, expires.UTC().Format(time.RFC3339))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for ctx.Err() == nil { // by the wall clock, which may step
			if time.Until(expires) < handOver {
				stop(expired)
			}
			time.Sleep(time.Second)
		}
	}()
	err := run(ctx)
	if errors.Is(context.Cause(ctx), expired) {
		return expired
	}
	return err
}
