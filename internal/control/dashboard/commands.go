package dashboard

import (
	"net/http"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// listing is the commands as the page shows them.
type listing struct {
	// Open is in order of start. Past has the last to end first, and leaves out Older more.
	Open  []command.Command `json:"open"`
	Past  []command.Command `json:"past"`
	Older int               `json:"older"`
	// Calls has the open calls for areas that this site took, or was given a part of. EndedCalls has the last to end,
	// for a receipt to follow until every site has confirmed the end.
	Calls      []command.Command `json:"calls,omitempty"`
	EndedCalls []command.Command `json:"ended_calls,omitempty"`
	// Site is this site's name, if it is in a fleet.
	Site string `json:"site,omitempty"`
	// Situation goes back with a change, which the leader refuses unless the open commands are still these.
	Situation string `json:"situation"`
}

func (c Config) list(past int) listing {
	list := listing{Open: []command.Command{}, Past: []command.Command{}, Site: c.Server.SiteName()}
	now := c.Ledger.Now()
	c.Ledger.View(func(state *command.State) {
		list.Situation = state.Situation(now)
		list.Calls = state.OpenCalls(list.Site, now)
		for _, call := range slices.Backward(state.AreaCommands) {
			if call.Open() {
				continue
			}
			list.EndedCalls = append(list.EndedCalls, call)
			if call.Origin.Giver == "" && !slices.Contains(call.Sites(), list.Site) { // No part stands for it here.
				list.Past = append(list.Past, call)
			}
		}
		for _, recorded := range slices.Backward(state.AllCommands()) {
			if recorded.Open() {
				list.Open = append(list.Open, recorded)
			} else {
				list.Past = append(list.Past, recorded)
			}
		}
	})
	slices.SortStableFunc(list.Open, func(a, b command.Command) int { return a.Start.Compare(b.Start) })
	lastToEnd := func(a, b command.Command) int { return b.End.Compare(a.End) }
	slices.SortStableFunc(list.EndedCalls, lastToEnd)
	list.EndedCalls = list.EndedCalls[:min(len(list.EndedCalls), past)]
	for i, call := range list.EndedCalls {
		list.EndedCalls[i] = c.Server.AsConfirmed(call)
	}
	slices.SortStableFunc(list.Past, lastToEnd)
	list.Older = max(len(list.Past)-past, 0)
	list.Past = list.Past[:len(list.Past)-list.Older]
	return list
}

// report gives the page of `ebbgate report --format html`.
func (c Config) report(r *http.Request) (int, any, error) {
	report, err := c.Server.Report(r.Context(), r.URL.Query().Get("id"))
	if err != nil {
		return 0, nil, err
	}
	var page strings.Builder
	err = report.WriteHTML(&page)
	return http.StatusOK, map[string]string{"html": page.String()}, err
}
