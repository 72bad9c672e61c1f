package powerhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// callTimeout is in real time, since disks and networks do not follow the site's clock.
const callTimeout = 5 * time.Second

var errLate = errors.New("the hook takes every call for a late one")

// Client is the leader's side. It is not safe for concurrent use.
type Client struct {
	url, tokenFile string
	http           *http.Client
	seenS          *float64
}

// NewClient returns a client of the hook at base. It reads tokenFile for each call, so that the token can be changed.
func NewClient(base, tokenFile string, transport http.RoundTripper) *Client {
	return &Client{url: strings.TrimSuffix(base, "/") + Path, tokenFile: tokenFile, http: &http.Client{
		Transport: transport, Timeout: callTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Send gives the hook what orders returns, and returns its readings of those machines. After an error the hook may or may
// not have taken the orders. orders is called after the reply that the call quotes, so that they are no older than that.
func (c *Client) Send(ctx context.Context, orders func() rest.Orders) (rest.Readings, error) {
	readings, err := c.put(ctx, orders())
	if errors.Is(err, errLate) {
		return c.put(ctx, orders())
	}
	return readings, err
}

func (c *Client) put(ctx context.Context, orders rest.Orders) (rest.Readings, error) {
	token, err := textfile.ReadSecret(c.tokenFile)
	if err != nil {
		return rest.Readings{}, err
	}
	body, err := json.Marshal(call{Orders: orders, SeenS: c.seenS})
	if err != nil {
		return rest.Readings{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.url, bytes.NewReader(body))
	if err != nil {
		return rest.Readings{}, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := c.http.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return rest.Readings{}, failed.Err // The URL may hold a secret.
	} else if err != nil {
		return rest.Readings{}, err
	}
	defer response.Body.Close()
	var got reply
	err = json.NewDecoder(io.LimitReader(response.Body, maxBodyBytes)).Decode(&got)
	if err == nil {
		c.seenS = &got.ClockS
	}
	switch {
	case response.StatusCode == http.StatusUnauthorized:
		return rest.Readings{}, errors.New("it refuses the token in power_hook.token_file")
	case got.Error != nil && got.Error.Code == codeLate:
		return rest.Readings{}, errLate
	case got.Error != nil:
		return rest.Readings{}, fmt.Errorf("it answers %d: %s", response.StatusCode, clipped(got.Error.Message))
	case response.StatusCode != http.StatusOK:
		return rest.Readings{}, fmt.Errorf("it answers %d", response.StatusCode)
	case err != nil:
		return rest.Readings{}, fmt.Errorf("its reply is not the protocol's JSON: %w", err)
	}
	return believable(got.Readings, orders)
}

// believable refuses a reply unless it has just one reading for each order, so that some other service, or a cache in
// front of the hook, is not taken for a hook that has the times to wake.
func believable(readings rest.Readings, orders rest.Orders) (rest.Readings, error) {
	unread := make(map[string]uint64, len(orders.Machines))
	for _, order := range orders.Machines {
		unread[order.Machine] = order.Rest
	}
	for i, r := range readings.Machines {
		switch id, ordered := unread[r.Machine]; {
		case !ordered || id != r.Rest:
			return rest.Readings{}, fmt.Errorf("its reply has the rest %d of %.80q twice, or without an order", r.Rest, r.Machine)
		case r.Power != rest.PowerUnknown && r.Power != rest.PowerOn && r.Power != rest.PowerOff:
			return rest.Readings{}, fmt.Errorf(`its reply has the power %.20q for %.80q, which is not "on", "off" or ""`, r.Power, r.Machine)
		}
		delete(unread, r.Machine)
		readings.Machines[i].Problem = clipped(r.Problem)
	}
	if readings.Machines == nil || len(unread) > 0 {
		return rest.Readings{}, errors.New("its reply lacks machines, or a reading for one that was ordered")
	}
	return readings, nil
}

func clipped(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxProblemBytes)], "")
}
