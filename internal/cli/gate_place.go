package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
)

// placeFlags say what the config cannot know of a gate that a scheduler has placed.
type placeFlags struct {
	labels                         []string
	labelsFile, powerURL, powerPod string
}

func (f *placeFlags) register(set *pflag.FlagSet) {
	set.StringArrayVar(&f.labels, "label", nil, "NAME=VALUE, such as rack=r7, over the config's labels; may be repeated")
	set.StringVar(&f.labelsFile, "labels-file", "", "more of those, apart by spaces or lines; the gate starts once the file has any")
	set.StringVar(&f.powerURL, "power-url", "", "the machine's DCGM exporter, in place of the config's power_url")
	set.StringVar(&f.powerPod, "power-pod", "", "NAMESPACE/NAME: read only the accelerators that the exporter labels as this pod's, and number them from 0")
}

// describe lays the flags over the config's machine. It waits for the labels, since they decide which feeds' limits bind the gate.
func (f *placeFlags) describe(ctx context.Context, n *node.Node, machine *config.Machine) error {
	if u, err := url.Parse(f.powerURL); f.powerURL != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
		return fmt.Errorf("--power-url is %q: give a URL such as http://10.0.3.17:9400/metrics", f.powerURL)
	}
	if f.powerPod != "" && !strings.Contains(f.powerPod, "/") {
		return fmt.Errorf("--power-pod is %q: give NAMESPACE/NAME", f.powerPod)
	}
	machine.PowerURL = cmp.Or(f.powerURL, machine.PowerURL)
	fromFile, err := f.awaitLabels(ctx, n)
	for _, label := range slices.Concat(f.labels, fromFile) {
		name, value, _ := strings.Cut(label, "=")
		if name == "" || value == "" {
			return fmt.Errorf("the label %q is not NAME=VALUE", label)
		}
		machine.Labels[name] = value
	}
	return err
}

func (f *placeFlags) awaitLabels(ctx context.Context, n *node.Node) ([]string, error) {
	const pollS, pollsPerLine = 0.2, 50
	for polls := 0; f.labelsFile != ""; polls++ {
		text, err := os.ReadFile(f.labelsFile)
		if err != nil {
			return nil, fmt.Errorf("--labels-file: %w", err)
		}
		if labels := strings.Fields(string(text)); len(labels) > 0 {
			return labels, nil
		}
		if polls%pollsPerLine == 0 {
			n.Log.Info("waiting for labels", "file", f.labelsFile)
		}
		if !n.Clock.Sleep(ctx, pollS) {
			return nil, fmt.Errorf("stopped while %s had no labels", f.labelsFile)
		}
	}
	return nil, nil
}
