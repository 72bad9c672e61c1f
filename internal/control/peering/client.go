package peering

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// net/http goes on connecting after a call has given up. Without these limits a partition would leave hundreds of connections
// waiting, and their handshakes would all take CPU as it heals.
const (
	// maxConnections is for each of the peer's controllers. Further calls wait for one.
	maxConnections = 8
	// dialTimeout frees those places before TCP's retries grow far apart.
	dialTimeout = 2 * time.Second
)

// Client calls the leader of one other site. It is safe for concurrent use.
type Client struct {
	// Peer never changes: a change of config takes a new Client.
	Peer config.Peer

	identity  *pki.Identity
	from      string
	transport *http.Transport
	// leader is the address that answered last, or nil if the last call failed.
	leader atomic.Pointer[string]
}

// NewClient returns a client with no connections yet.
func NewClient(identity *pki.Identity, dialer socket.Dialer, site *config.Config, peer config.Peer) *Client {
	return &Client{
		Peer: peer, identity: identity, from: located(site.Name, site.Area),
		transport: &http.Transport{
			DialContext: socket.DialWithin(dialer, dialTimeout), TLSClientConfig: identity.ForeignClientConfig(peer.Name, peer.Pin, pki.Controller),
			TLSHandshakeTimeout: requestTimeout, IdleConnTimeout: idleTimeout / 2, MaxResponseHeaderBytes: 8 << 10, DisableCompression: true,
			MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections,
		},
	}
}

// Close drops the connections that are not in use.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Do makes the call, and waits until ctx ends. An error is in words for this site's operator, and does not show that the call had no effect.
func (c Call[Request, Reply]) Do(ctx context.Context, to *Client, request Request) (reply Reply, err error) {
	body, err := cbor.Marshal(request)
	if err != nil {
		return reply, err
	}
	if known := to.leader.Load(); known != nil {
		if err = c.post(ctx, to, *known, body, &reply); err == nil {
			return reply, nil
		}
		to.leader.CompareAndSwap(known, nil)
		if _, refused := errors.AsType[RefusedError](err); refused || ctx.Err() != nil {
			return reply, err
		}
	}
	type outcome struct {
		address string
		reply   Reply
		err     error
	}
	outcomes := make(chan outcome, len(to.Peer.Controllers))
	for _, address := range to.Peer.Controllers {
		go func() {
			got := outcome{address: address}
			got.err = c.post(ctx, to, address, body, &got.reply)
			outcomes <- got
		}()
	}
	var failures []error
	for range to.Peer.Controllers {
		got := <-outcomes
		if got.err == nil {
			to.leader.Store(&got.address)
			return got.reply, nil
		}
		failures = append(failures, got.err)
	}
	return reply, slices.MaxFunc(failures, func(a, b error) int { return severity(a) - severity(b) })
}

// A kept connection goes on showing the certificates of its handshake, though either may since have ended and been renewed.
// So post keeps none after such a refusal, and tries once more if the call has had no effect.
func (c Call[Request, Reply]) post(ctx context.Context, to *Client, address string, body []byte, reply *Reply) error {
	err := c.try(ctx, to, address, body, reply)
	if _, refused := errors.AsType[RefusedError](err); refused {
		to.Close()
	}
	if _, forbidden := errors.AsType[forbiddenError](err); !forbidden {
		return err
	}
	again := c.try(ctx, to, address, body, reply)
	if _, refused := errors.AsType[RefusedError](again); refused {
		return err // a handshake that fails gives no reason
	}
	return again
}

// forbiddenError is a refusal of the caller, which comes before its call is read.
type forbiddenError struct{ error }

func (e forbiddenError) Unwrap() error { return e.error }

func (c Call[Request, Reply]) try(ctx context.Context, to *Client, address string, body []byte, reply *Reply) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+c.Path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{headerVersion: {Version}, headerFrom: {to.from}, headerTo: {located(to.Peer.Name, to.Peer.Area)}}
	response, err := to.transport.RoundTrip(request)
	if err != nil {
		return Explain(address, err)
	}
	defer response.Body.Close()
	// The certificate may have expired since the handshake.
	if _, err := to.identity.Identify(*response.TLS, pki.Pins{to.Peer.Name: to.Peer.Pin}, pki.Controller); err != nil {
		return Explain(address, err)
	}
	switch response.StatusCode {
	case http.StatusOK:
		return decode(response.Body, max(c.MaxReplyBytes, maxBodyBytes), reply)
	case http.StatusMisdirectedRequest:
		return ErrNotLeader
	case http.StatusNotFound:
		return RefusedError(fmt.Sprintf("it runs a release that has no %s: upgrade it", c.Path))
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes)) // a part of the reason is better than none
	refusal := RefusedError(fmt.Sprintf("it refuses: %q", strings.TrimSpace(string(reason))))
	if response.StatusCode == http.StatusForbidden {
		return forbiddenError{refusal}
	}
	return refusal
}

// RefusedError is a failure that an operator must mend. Any other may pass by itself.
type RefusedError string

func (e RefusedError) Error() string { return string(e) }

var errSilent = errors.New("does not answer in time")

// severity ranks the errors of a site's controllers by how much they tell an operator.
func severity(err error) int {
	if _, refused := errors.AsType[RefusedError](err); refused {
		return 3
	}
	if errors.Is(err, ErrNotLeader) {
		return 2
	}
	if errors.Is(err, errSilent) { // a dead controller fails first, and would hide that the others hang
		return 1
	}
	return 0
}

// Explain puts the failure of a connection to another site's node in an operator's terms.
func Explain(address string, err error) error {
	if _, notTLS := errors.AsType[tls.RecordHeaderError](err); notTLS {
		return RefusedError(address + " does not speak TLS, so it is not a peer address")
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "remote error" {
		return RefusedError(fmt.Sprintf("%s does not accept this node's certificate (%v): "+
			"its config must list this site as `ebbgate peer-entry` prints it, and the certificate must not have expired", address, failed.Err))
	}
	if untrusted, ok := errors.AsType[pki.UntrustedError](err); ok {
		return RefusedError(fmt.Sprintf("the certificate at %s is not accepted: %v", address, untrusted))
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s %w", address, errSilent)
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		err = failed.Err
	}
	return fmt.Errorf("%s cannot be reached: %w", address, err)
}
