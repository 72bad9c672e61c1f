package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
	"github.com/ebbgate/ebbgate/internal/tools/calibrate"
)

func newCalibrate() *cobra.Command {
	var (
		options        calibrate.Options
		out, workerURL string
		clockScale     float64
		asJSON, force  bool
	)
	cmd := &cobra.Command{
		Use:     "calibrate ENGINE_URL",
		GroupID: groupDeploy,
		Short:   "Measure an engine and write its profile",
		Long: "Measure an engine and write its profile. This loads the engine fully for about four minutes,\n" +
			"so take it out of service first. An engine's API key is read from EBBGATE_ENGINE_KEY.",
		Example: "  ebbgate calibrate http://127.0.0.1:8000 --power-url http://127.0.0.1:9400/metrics --gpus 0,1,2,3 --out llama-70b.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if !(clockScale > 0) {
				return errors.New("--clock-scale: must be above 0")
			}
			if err := checkProfilePath(out, force); err != nil {
				return fmt.Errorf("--out: %w", err)
			}
			options.Engine, err = upstream.New(args[0], os.Getenv("EBBGATE_ENGINE_KEY"))
			if err != nil {
				return err
			}
			defer options.Engine.Close()
			if workerURL != "" {
				if options.Worker, err = upstream.New(workerURL, os.Getenv("EBBGATE_ENGINE_KEY")); err != nil {
					return fmt.Errorf("--prefill-url: %w", err)
				}
				defer options.Worker.Close()
			}
			options.Clock = clock.New(clockScale)
			options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			var endBar func()
			options.Progress, endBar = progressBar(cmd.ErrOrStderr())
			result, err := calibrate.Run(cmd.Context(), options)
			endBar()
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			} else {
				err = result.Print(cmd.OutOrStdout())
			}
			err = errors.Join(err, result.Save(out))
			if err == nil {
				cmd.PrintErrln("Wrote", out)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "profile.yaml", "the profile file to write")
	flags.BoolVar(&force, "force", false, "replace the file if it exists")
	flags.StringVar(&options.PowerURL, "power-url", "", "the machine's DCGM exporter, refreshed every second (default: measure only speed)")
	flags.IntSliceVar(&options.GPUs, "gpus", nil, "the engine's accelerators, by their gpu label there")
	flags.Float64Var(&options.Stated.IdleW, "idle-w", 0, "with no exporter, the watts that the engine draws when idle")
	flags.Float64Var(&options.Stated.BusyW, "busy-w", 0, "with no exporter, the watts that it draws when busy")
	flags.IntVar(&options.MaxRunning, "max-running", calibrate.DefaultMaxRunning, "the largest batch to try on each data-parallel rank")
	flags.StringVar(&workerURL, "prefill-url", "", "a prefill worker, to check and time the engine's fetching of contexts from it")
	flags.StringVar(&options.Name, "name", "", "the profile's name (default: the model's)")
	flags.IntVar(&options.ContextTokens, "context-tokens", 0, "the longest context (default: ask the engine)")
	flags.IntVar(&options.KVTokens, "kv-tokens", 0, "KV memory in tokens, over all ranks (default: from the engine's gauge, or else one context)")
	flags.Float64Var(&clockScale, "clock-scale", 1, "the clock scale of a simulated engine")
	flags.BoolVar(&asJSON, "json", false, "print the fit as JSON")
	return cmd
}

// checkProfilePath finds out before the sweep what would stop the write after it.
func checkProfilePath(path string, force bool) error {
	if filepath.Ext(path) == "" {
		return fmt.Errorf("%q needs an extension such as .yaml, or the site config would take it for a built-in profile", path)
	}
	if _, err := os.Stat(path); err == nil && !force {
		return fmt.Errorf("%s exists: pass --force to replace it", path)
	}
	probe, err := os.CreateTemp(filepath.Dir(path), ".calibrate")
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// progressBar ignores write errors, which must not stop the work that it shows.
func progressBar(w io.Writer) (show func(done, total int, doing string), end func()) {
	var bar *progressbar.ProgressBar
	show = func(done, total int, doing string) {
		if bar == nil {
			bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(w), progressbar.OptionShowCount(),
				progressbar.OptionShowDescriptionAtLineEnd(), progressbar.OptionSetWidth(24))
		}
		bar.Describe(doing)
		_ = bar.Set(done)
	}
	return show, func() {
		if bar != nil {
			_ = bar.Clear()
		}
	}
}
