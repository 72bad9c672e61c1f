package openadr

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

// The bounds on what a VTN may send.
const (
	pageSize     = 50
	maxBodyBytes = 16 << 20
)

// neededScopes read events and programs, read the site's own reports, and send them.
var neededScopes = []string{"read_targets", "read_ven_objects", "write_reports"}

// vtn is the client of the utility's server.
type vtn struct {
	grid  config.Grid
	http  *http.Client
	token atomic.Pointer[oauth2.Token]
	// renewing holds a place while a token is fetched, so that calls in flight share it.
	renewing chan struct{}
}

// statusError is a reply that is not a success. It leaves out the body, which may echo a secret.
type statusError struct {
	call string
	code int
}

func (e statusError) Error() string { return fmt.Sprintf("%s: HTTP %d", e.call, e.code) }

func hasStatus(err error, code int) bool {
	failed, ok := errors.AsType[statusError](err)
	return ok && failed.code == code
}

func pageAt[T any](ctx context.Context, v *vtn, path string, query url.Values, skip int) (page []T, err error) {
	query = maps.Clone(query)
	query.Set("skip", strconv.Itoa(skip))
	query.Set("limit", strconv.Itoa(pageSize))
	if err := v.call(ctx, http.MethodGet, path+"?"+query.Encode(), nil, &page); err != nil {
		return nil, err
	}
	if page == nil {
		return nil, fmt.Errorf("GET %s: the reply is not a list", path)
	}
	return page, nil
}

// firstPages reads a list up to its end, or its first 10,000 objects.
func firstPages[T any](ctx context.Context, v *vtn, path string, query url.Values) (all []T, err error) {
	const most = 200 * pageSize
	for len(all) < most {
		page, err := pageAt[T](ctx, v, path, query, len(all))
		if len(page) == 0 {
			return all, err
		}
		all = append(all, page...)
	}
	return all, nil
}

// program marks one as hidden, with no error, if the VTN keeps it from the site.
func (v *vtn) program(ctx context.Context, id string) (p program, err error) {
	refused := func() bool { return hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusForbidden) }
	if err = v.call(ctx, http.MethodGet, "/programs/"+url.PathEscape(id), nil, &p); !refused() {
		return p, err
	}
	// One with targets may be shown only to a query that has them.
	if len(v.grid.Targets) > 0 {
		var listed []program
		listed, err = firstPages[program](ctx, v, "/programs", url.Values{"targets": v.grid.Targets})
		if i := slices.IndexFunc(listed, func(p program) bool { return p.ID == id }); i >= 0 {
			return listed[i], nil
		}
	}
	if err != nil && !refused() {
		return program{}, err
	}
	return program{hiddenAt: time.Now()}, nil
}

// storedReports names the site's reports that the VTN has for the event of a report.
func (v *vtn) storedReports(ctx context.Context, like report) (names []string, err error) {
	type named struct {
		Name string `json:"reportName"`
	}
	stored, err := firstPages[named](ctx, v, "/reports", url.Values{"eventID": {like.EventID}, "clientName": {like.ClientName}})
	for _, r := range stored {
		names = append(names, r.Name)
	}
	return names, err
}

func (v *vtn) event(ctx context.Context, id string) (event, error) {
	var raw json.RawMessage
	if err := v.call(ctx, http.MethodGet, "/events/"+url.PathEscape(id), nil, &raw); err != nil {
		return event{}, err
	}
	e, err := readEvent(raw)
	if err == nil && e.ID != id {
		err = fmt.Errorf("asked for the event %s and got %s", id, e.ID)
	}
	return e, err
}

// report takes a conflict for success only if the VTN shows that it has the report, from an
// earlier leader or a try whose reply was lost. Otherwise it goes under another name: better twice than never.
func (v *vtn) report(ctx context.Context, r report) error {
	if err := v.call(ctx, http.MethodPost, "/reports", r, nil); !hasStatus(err, http.StatusConflict) {
		return err
	}
	if names, _ := v.storedReports(ctx, r); r.isAmong(names) {
		return nil
	}
	r.ReportName += "-" + rand.Text()[:8]
	return v.call(ctx, http.MethodPost, "/reports", r, nil)
}

// isAmong also finds a report that went under another name.
func (r report) isAmong(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, r.ReportName) })
}

// call gets a new token, once, if the VTN no longer takes the one it gave.
func (v *vtn) call(ctx context.Context, method, path string, request, reply any) error {
	for retried := false; ; retried = true {
		token, err := v.validToken(ctx)
		if err != nil {
			return fmt.Errorf("cannot get a token: %w", err)
		}
		err = v.send(ctx, token, method, path, request, reply)
		if !hasStatus(err, http.StatusUnauthorized) && !hasStatus(err, http.StatusForbidden) || retried {
			return err
		}
		v.token.CompareAndSwap(token, nil)
	}
}

func (v *vtn) validToken(ctx context.Context) (*oauth2.Token, error) {
	v.renewing <- struct{}{}
	defer func() { <-v.renewing }()
	if token := v.token.Load(); token.Valid() {
		return token, nil
	}
	secret, err := textfile.ReadSecret(v.grid.SecretFile)
	if err != nil {
		return nil, err
	}
	server := struct {
		TokenURL string `json:"tokenURL"`
	}{v.grid.TokenURL}
	if server.TokenURL == "" {
		if err := v.send(ctx, nil, http.MethodGet, "/auth/server", nil, &server); err != nil {
			return nil, err
		}
		if !strings.HasPrefix(server.TokenURL, "https://") && !strings.HasPrefix(server.TokenURL, v.base()+"/") {
			return nil, errors.New("the VTN names a token endpoint without TLS; the secret was not sent")
		}
	}
	credentials := clientcredentials.Config{
		ClientID: v.grid.ClientID, ClientSecret: secret, TokenURL: server.TokenURL, AuthStyle: oauth2.AuthStyleInParams,
	}
	credentials.Scopes = v.grid.Scopes
	if v.grid.Scopes == nil {
		credentials.Scopes = neededScopes
	}
	ctx = context.WithValue(ctx, oauth2.HTTPClient, v.http)
	token, err := credentials.Token(ctx)
	if _, refused := errors.AsType[*oauth2.RetrieveError](err); refused && v.grid.Scopes == nil {
		// A server with scopes of its own, or none, gives its default to a request without any.
		credentials.Scopes = nil
		token, err = credentials.Token(ctx)
	}
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return nil, fmt.Errorf("the token endpoint answered HTTP %d %.40q", refused.Response.StatusCode, refused.ErrorCode)
	}
	v.token.Store(token)
	return token, err
}

func (v *vtn) base() string { return strings.TrimSuffix(v.grid.URL, "/") }

func (v *vtn) send(ctx context.Context, token *oauth2.Token, method, path string, request, reply any) error {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	r, err := http.NewRequestWithContext(ctx, method, v.base()+path, &body)
	if err != nil {
		return err
	}
	r.Header.Set("Accept", "application/json")
	if request != nil {
		r.Header.Set("Content-Type", "application/json")
	}
	if token != nil {
		token.SetAuthHeader(r)
	}
	response, err := v.http.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	call, _, _ := strings.Cut(method+" "+path, "?")
	text, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes+1))
	switch {
	case response.StatusCode >= http.StatusMultipleChoices:
		return statusError{call, response.StatusCode}
	case len(text) > maxBodyBytes:
		err = fmt.Errorf("the reply is larger than %d bytes", maxBodyBytes)
	case err == nil && reply != nil:
		err = json.Unmarshal(text, reply)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", call, err)
	}
	return nil
}
