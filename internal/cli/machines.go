package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func newMachines() *cobra.Command {
	var o operator
	return o.command(&cobra.Command{
		Use:   "machines",
		Short: "List the machines that have joined",
		Args:  cobra.NoArgs,
	}, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		list, err := client.Machines(cmd.Context())
		if err != nil {
			return err
		}
		return o.print(cmd, list, func(w io.Writer) { printMachines(w, list) })
	})
}

func printMachines(w io.Writer, list api.Machines) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tADDRESS\tANSWERS\tDOWN\tINSTANCES")
	for _, m := range list.Machines {
		var instances []string
		for _, model := range slices.Sorted(maps.Keys(m.Instances)) {
			instances = append(instances, fmt.Sprintf("%d %s", m.Instances[model], model))
		}
		if m.Rest != nil {
			m.State += ": " + string(m.Rest.State)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n", m.Name, m.State,
			oneLine(m.Address), m.Answers, m.Down, oneLine(strings.Join(instances, ", ")))
	}
	_ = table.Flush()
	for _, m := range list.Machines {
		if m.Slow != nil {
			printSlow(w, *m.Slow)
		}
		if m.Rest != nil && m.Rest.Problem != "" {
			printFact(w, "Power hook", "%s: %s", m.Name, m.Rest.Problem)
		}
	}
	printNames(w, "Absent", "", list.Absent)
	printNames(w, "Retired", "", list.Retired)
}

func printSlow(w io.Writer, m planner.SlowMachine) {
	printFact(w, "Slow", "%s: the steps of %d of its %d engines take up to %.1f times as long as is usual in the pool %s",
		m.Name, m.Slow, m.Instances, m.Ratio, m.Pool)
}

func newRetire() *cobra.Command {
	var o operator
	return o.command(&cobra.Command{
		Use:   "retire MACHINE",
		Short: "Take a machine out for good, once its answers have ended",
		Long: `Take a machine out for good. It gets no new work, and leaves the roster and status
when its answers have ended. It then passes those that it keeps for repeats to
other gates. The command returns after that, and the machine can be switched
off. Its name cannot join again until ` + "`ebbgate uncordon MACHINE`.",
		Args:   cobra.ExactArgs(1),
		PreRun: o.namesItsSubject,
	}, func(cmd *cobra.Command, client *api.Client, args []string) error {
		const poll = 250 * time.Millisecond
		name := args[0]
		list, err := client.Retire(cmd.Context(), name)
		if err != nil {
			return api.Doubt(err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Recorded. Waiting for the answers on %s to end.\n", name)
		for slices.ContainsFunc(list.Machines, func(m api.Machine) bool { return m.Name == name }) {
			if !slices.Contains(list.Retired, name) {
				return exitError{fmt.Errorf("the retirement was recorded, but someone has uncordoned %s, so it stays", name), exitUnconfirmed}
			}
			time.Sleep(poll)
			list, err = client.Machines(cmd.Context())
			if err != nil {
				return exitError{fmt.Errorf("the retirement is recorded, but %s was not seen to leave: %w", name, err), exitUnconfirmed}
			}
		}
		return o.printRecorded(cmd, list, func(w io.Writer) { printFact(w, "Retired", "%s has left", name) })
	})
}
