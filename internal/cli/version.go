package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/release"
)

// version also gives the commit, if Go stamped one into the binary.
func version() string {
	commit, modified := release.Commit()
	if commit != "" {
		commit = "commit " + commit + ", "
	}
	if modified {
		commit += "modified, "
	}
	return fmt.Sprintf("%s (%s%s, %s/%s)", release.Number, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "ebbgate version", version()) },
	}
}
