package cli

import (
	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/tools/annotate"
)

func newAnnotate() *cobra.Command {
	var flags node.Flags
	var options annotate.Options
	cmd := &cobra.Command{
		Use:     "annotate RELEASE",
		GroupID: groupDeploy,
		Short:   "Keep the annotations of a Helm release's pods up to date",
		Long: `Tell gates their nodes' labels, mark busy engine pods so that Kubernetes removes
idle ones first, and make kubelets deliver a changed config or key at once.
When a controller's node is lost, delete its pod by force, so that it is replaced.
The Helm chart runs this. No other part of Ebbgate calls the Kubernetes API.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			n, err := node.NewStandalone(flags, 1)
			if err != nil {
				return err
			}
			if options.API, err = annotate.InCluster(); err != nil {
				return err
			}
			options.Release, options.Clock, options.Log = args[0], n.Clock, n.Log
			annotator := annotate.New(options)
			n.Ready(annotator.Ready)
			return serveUntilDrained(cmd.Context(), n, annotator.Run)
		},
	}
	set := cmd.Flags()
	flags.RegisterStandalone(set, "127.0.0.1:7420")
	set.StringToStringVar(&options.NodeLabels, "node-label", nil, "a gate's label and the node's label that it copies, such as rack=example.com/rack")
	set.StringSliceVar(&options.Files, "files", nil, "what routers and controllers mount, such as configmaps/ebbgate-config,secrets/ebbgate-credentials")
	return cmd
}
