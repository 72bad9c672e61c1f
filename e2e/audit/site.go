//go:build long

package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// Site is a cluster.json: where a running cluster is, and its credentials.
type Site struct {
	Routers     []Endpoint `json:"routers"`
	Controllers []Endpoint `json:"controllers"`
	Machines    []struct {
		GatePID int    `json:"gate_pid"`
		SimPID  int    `json:"sim_pid"`
		GateURL string `json:"gate_url"`
		SimURL  string `json:"sim_url"`
	} `json:"machines"`
	MeterURL      string  `json:"meter_url"`
	APIKey        string  `json:"api_key"`
	OperatorToken string  `json:"operator_token"`
	ClockScale    float64 `json:"clock_scale"`
	// CappedKey is the audit's own addition: a key whose max_concurrent is the plan's Cap.
	CappedKey string `json:"capped_key"`
	// TenantKeys is another: more chat keys, of which the first is never downgraded.
	TenantKeys []string `json:"tenant_keys"`
}

const neverDowngraded = 1

func (s Site) keyOf(request *Request) string {
	switch {
	case request.Capped:
		return s.CappedKey
	case request.Tenant > 0:
		return s.TenantKeys[request.Tenant-1]
	default:
		return s.APIKey
	}
}

// Endpoint is a router or a controller.
type Endpoint struct {
	URL  string `json:"url"`
	PID  int    `json:"pid"`
	Name string `json:"name"`
}

// ReadSite reads a cluster.json.
func ReadSite(path string) (Site, error) {
	site := Site{ClockScale: 1}
	if err := readJSON(path, &site); err != nil {
		return site, err
	}
	if len(site.Routers) < 2 || len(site.Controllers) == 0 || site.ClockScale <= 0 {
		return site, fmt.Errorf("%s: the audit needs two routers, a controller and a positive clock_scale", path)
	}
	return site, nil
}

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// get returns the body of a 200 reply.
func get(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return body, err
}
