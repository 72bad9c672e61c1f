package load

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
)

// introduceKeys has the home site say where each key may run, as docs/clients.md advises. A real client has long known that,
// but a generator may first use a rare key while its site has no power, and that key would have to stay at home.
func (g *Generator) introduceKeys(ctx context.Context) {
	const atOnce = 4
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, key := range slices.Concat(slices.Collect(maps.Values(g.ResidencyKeys)), slices.Collect(maps.Values(g.TenantKeys))) {
		asking.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.Routers[(g.Shard+i)%len(g.Routers)]+"/v1/models", nil)
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+key)
			response, err := g.transport.RoundTrip(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
			return err
		})
	}
	_ = asking.Wait() // A key that got no reply learns from its first request.
}
