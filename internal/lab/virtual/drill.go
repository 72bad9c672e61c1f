package virtual

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/fitted"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// Run plays a scenario to its end and scores it.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*score.Report, error) {
	d, err := newDrill(s, options)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(d.play(ctx), d.close()); err != nil {
		return nil, err
	}
	if options.OutDir == "" {
		return d.scorer.Report(), nil
	}
	return d.scorer.Report(), d.scorer.WriteFiles(options.OutDir)
}

// drill is one site's world, and what takes its records.
type drill struct {
	*world
	recorder *recorder
	scorer   *score.Scorer
	// history is nil if none is written.
	history *record.Writer
}

func newDrill(s *scenario.Scenario, options Options) (*drill, error) {
	policy := options.Policy.withDefaults().at(options.Site)
	run, profiles, err := describe(s, options)
	if err != nil {
		return nil, err
	}
	run.Policy, run.Virtual = policy.Name, true
	followUps, err := traffic.ReadFollowUps(s)
	if err != nil {
		return nil, err
	}
	arrivals, err := traffic.Open(s)
	if err != nil {
		return nil, err
	}
	d := &drill{scorer: score.New(run)}
	if err := d.openHistory(&run, options); err != nil {
		return nil, errors.Join(err, arrivals.Close())
	}
	sinks := record.Tee{d.scorer}
	if options.Sink != nil {
		sinks = append(sinks, options.Sink)
	}
	if d.history != nil {
		sinks = append(sinks, d.history)
	}
	d.recorder = newRecorder(sinks)
	d.world = newWorld(s, run, profiles, policy, d.recorder, arrivals).with(options)
	d.followUps = followUps
	return d, nil
}

// engineProfiles has the profile of each pool's engines, and that of the prefill workers.
type engineProfiles struct {
	byPool [larkspur.PoolCount]model.Profile
	worker model.Profile
}

// describe returns what the scorer is told of a run, and what Ebbgate is told of its engines.
func describe(s *scenario.Scenario, options Options) (run record.Run, profiles engineProfiles, err error) {
	if run, err = record.Describe(s); err != nil {
		return run, profiles, err
	}
	if options.OpenJobs > 0 { // how many are sent depends on the site
		run.PlannedRequests = 0
	}
	if options.Site != nil {
		for id, class := range options.Site.Classes {
			run.Targets[id] = record.Target(class.Target)
		}
	}
	if options.Profiles != nil {
		run.Physics = fitted.Twins(*options.Profiles)
		return run, engineProfiles{byPool: *options.Profiles}, nil
	}
	profiles.byPool, err = fitted.Profiles(s.Fleet, s.Engines)
	if err == nil && s.Fleet.Prefill > 0 {
		profiles.worker, err = fitted.Worker(s.Engines)
	}
	return run, profiles, err
}

func (d *drill) openHistory(run *record.Run, options Options) (err error) {
	if options.OutDir == "" {
		return nil
	}
	if err := os.MkdirAll(options.OutDir, 0o750); err != nil {
		return err
	}
	path := filepath.Join(options.OutDir, record.HistoryFile)
	if options.NoHistory {
		return os.RemoveAll(path) // an earlier run's would be taken for this one's
	}
	d.history, err = record.Create(path, record.Header{Run: run})
	return err
}

// close returns once the scorer has had every record.
func (d *drill) close() error {
	d.recorder.close()
	if d.history == nil {
		return d.arrivals.Close()
	}
	return errors.Join(d.arrivals.Close(), d.history.Close())
}
