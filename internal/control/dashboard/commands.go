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
	// Situation goes back with a change, which the leader refuses unless the open commands are still these.
	Situation string `json:"situation"`
}

func (c Config) list(past int) listing {
	list := listing{Open: []command.Command{}, Past: []command.Command{}}
	now := c.Ledger.Now()
	c.Ledger.View(func(state *command.State) {
		list.Situation = state.Situation(now)
		for _, recorded := range slices.Backward(state.AllCommands()) {
			if recorded.Open() {
				list.Open = append(list.Open, recorded)
			} else {
				list.Past = append(list.Past, recorded)
			}
		}
	})
	slices.SortStableFunc(list.Open, func(a, b command.Command) int { return a.Start.Compare(b.Start) })
	slices.SortStableFunc(list.Past, func(a, b command.Command) int { return b.End.Compare(a.End) })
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
