package dashboard

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// reportRows spares the leader's memory. It is about 55 hours, at a sample a second.
const reportRows = 200_000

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
	id := r.URL.Query().Get("id")
	evidence, err := c.Server.Evidence(r.Context(), id, time.Time{}, reportRows)
	if err != nil {
		return 0, nil, err
	}
	if !evidence.Next.IsZero() {
		return 0, nil, fmt.Errorf("%w: this record is too long to settle here; run: ebbgate report %s --out DIR", command.ErrInvalid, id)
	}
	report, err := settlement.New(settlement.Input{Command: evidence.Command, Record: evidence.Record, At: evidence.At})
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", command.ErrInvalid, err)
	}
	var page strings.Builder
	err = report.WriteHTML(&page)
	return http.StatusOK, map[string]string{"html": page.String()}, err
}
