package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/power"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gate"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

type gateFlags struct {
	node.Flags
	join                                        joinFlags
	place                                       placeFlags
	linkListen, advertise, machineType, observe string
	revision, dataDir                           string
	drain                                       time.Duration
	trustsProxy                                 bool
}

// revisionPattern keeps a revision short, since it travels in each event's id.
var revisionPattern = regexp.MustCompile(`^[\w.-]{0,63}$`)

func newGate() *cobra.Command {
	var flags gateFlags
	command := &cobra.Command{
		Use:     "gate",
		GroupID: groupDeploy,
		Short:   "Run the gate in front of one machine's engines",
		Long: `Run the gate in front of one machine's engines. It admits a request only if every
admitted request will still be on time, and joins the site by itself. If the
engines want an API key, it is read from EBBGATE_ENGINE_KEY. With a join token and
a pin it needs no certificate file.

On SIGTERM it takes no new work and exits when its answers have ended.`,
		Example: "  ebbgate gate --config ebbgate.yaml --name gpu-17 --link-listen 10.0.3.17:7411",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runGate(command.Context(), flags) },
	}
	set := command.Flags()
	flags.Register(set, "127.0.0.1:7410")
	flags.RegisterFeeds(set)
	flags.join.register(set)
	flags.place.register(set)
	set.StringVar(&flags.linkListen, "link-listen", "127.0.0.1:7411", "host:port for routers' links, which use mutual TLS")
	set.StringVar(&flags.advertise, "advertise", os.Getenv("EBBGATE_ADVERTISE"),
		"host or host:port at which routers reach this gate, also set by EBBGATE_ADVERTISE (default: --link-listen)")
	set.StringVar(&flags.machineType, "machine-type", os.Getenv("EBBGATE_MACHINE_TYPE"),
		"the config's machine type, for a gate with no entry of its own; also set by EBBGATE_MACHINE_TYPE")
	set.StringVar(&flags.revision, "revision", os.Getenv("EBBGATE_REVISION"),
		"a name for the engines' weights, since answers move only between the same; also set by EBBGATE_REVISION (default: ask each engine)")
	set.BoolVar(&flags.trustsProxy, "trust-engine-proxy", false, "give work to an SGLang behind an HTTP proxy, which must then lead to only that engine")
	set.StringVar(&flags.observe, "observe", "", "take no work, and log what others send to the engines in this CSV file, for ebbgate offer")
	set.StringVar(&flags.dataDir, "data-dir", "",
		"directory for records of open fetches, llama.cpp's cache and the last plan (default: $STATE_DIRECTORY, or ebbgate in the user's cache or the temporary directory)")
	registerDrain(set, &flags.drain, "how long answers may run after SIGTERM; routers continue the rest elsewhere")
	return command
}

func runGate(ctx context.Context, flags gateFlags) error {
	if !revisionPattern.MatchString(flags.revision) {
		return errors.New("--revision: use up to 63 letters, digits, dots, dashes and underscores")
	}
	n, err := node.Open(flags.Flags)
	if err != nil {
		return err
	}
	enrolment, err := flags.join.identify(n)
	if err != nil {
		return err
	}
	n.Clock = n.Clock.Frugal(run.SweepS)
	machine, err := n.Config.Gate(n.Name, flags.machineType)
	if err != nil {
		return err
	}
	if err := flags.place.describe(ctx, n, &machine); err != nil {
		return err
	}
	listener, err := node.Listen(ctx, "--link-listen", flags.linkListen)
	if err != nil {
		return err
	}
	defer listener.Close()
	advertise, err := advertised(flags.advertise, listener.Addr().String())
	if err != nil {
		return fmt.Errorf("routers cannot reach this gate %w in --advertise", err)
	}
	accelerators := power.NewAccelerators(machine.PowerURL, n.Clock, n.Log)
	if accelerators != nil {
		accelerators.Pod = flags.place.powerPod
	}
	accelerators.Identify(ctx)
	lag, stopWatching, err := strain.Watch(n.Clock, n.Metrics)
	if err != nil {
		return err
	}
	defer stopWatching()
	helpers := []func(context.Context){accelerators.Run}
	var observed func(requestlog.Row)
	if flags.observe != "" {
		log, err := requestlog.Open(flags.observe)
		if err != nil {
			return err
		}
		observed, helpers = log.Add, append(helpers, func(ctx context.Context) { log.Run(ctx, n.Log) })
	}
	patient, stopCounting := secondSignal()
	defer stopCounting()
	g, err := gate.New(ctx, gate.Options{
		Observed: observed, Hurried: func() bool { return patient.Err() != nil },
		Identity: n.Identity, Advertise: advertise, Machine: machine, Models: n.Config.Models, Classes: n.Config.ClassTable(),
		Enrolled: enrolment != nil, NoJoin: !n.Config.JoinTokens, DrainS: drainS(flags.drain),
		Clock: n.Clock, Strain: lag, Log: n.Log, Metrics: n.Metrics,
		MeasuredW: accelerators.Watts, UUIDs: accelerators.UUIDs,
		EngineKey: os.Getenv("EBBGATE_ENGINE_KEY"), TrustsProxy: flags.trustsProxy,
		Revision: flags.revision, DataDir: gateDataDir(flags.dataDir),
		HasWorkers: n.Config.PoolsWithWorkers(),
	})
	if err != nil {
		return err
	}
	if accelerators != nil {
		accelerators.Identified = g.Redeclare
	}
	promauto.With(n.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ebbgate_gate_accelerator_power_too_slow", Help: "1 if the accelerators' power readings refresh too slowly to use.",
	}, func() float64 {
		if accelerators.TooSlow(n.Clock.NowS()) {
			return 1
		}
		return 0
	})
	options := feedOptions(n)
	options.About = func() report.About { return g.About(n.About()) }
	controllers := feed.NewGate(options, g.Declaration(), g.Report)
	if flags.observe == "" { // an observer has no say in whether its engines get work
		n.Ready(func() error {
			engines := g.Ready() // first, since engines that are ready have declared their revisions
			return cmp.Or(controllers.Listed(), engines)
		})
	}
	g.Register(n.Mux)
	n.Warn(g.Problems)
	n.Warn(func() []string { return powerProblems(n, accelerators, machine.Engines) })
	helpers = append(helpers, controllers.Run, reloadGate(n, g, flags.machineType),
		func(ctx context.Context) { node.SpareThreads(ctx, n.Clock) }, func(ctx context.Context) { node.LimitGarbage(ctx, n.Clock) })
	if enrolment != nil {
		enrolment.Granted, enrolment.Leader, enrolment.Detour = g.SetEnrolledBy, controllers.LeadersStage, controllers.DialAround
		enrolment.Refused = controllers.Refused
	}
	return serveGate(ctx, n, func(ctx context.Context) error {
		return whileEnrolled(ctx, n, enrolment, func(ctx context.Context) (err error) {
			// The directory is named for the site, which an enrolled gate has only now learned.
			if controllers.StateDir, err = nodeDir(filepath.Join(gateDataDir(flags.dataDir), "gates"), n.Identity); err != nil {
				n.Log.Info("the gate has nowhere to note its plan, so after a restart it cannot show controllers that they were restored", "reason", err)
			}
			controllers.Declare(g.Declaration()) // enrolment has added to it
			withHelpers(ctx, func(ctx context.Context) { g.Serve(ctx, listener, controllers) }, helpers...)
			return nil
		})
	})
}

// powerProblems tells status of a power_url that cannot be read. The planner then has only the profiles, which may overstate a cut.
func powerProblems(n *node.Node, accelerators *power.Accelerators, engines []config.Engine) []string {
	var gpus []int
	for _, engine := range engines {
		gpus = append(gpus, engine.GPUs...)
	}
	if err := accelerators.Unreadable(n.Clock.NowS(), gpus); err != nil {
		return []string{fmt.Sprintf("its power_url cannot be read, so its engines' power is only estimated: %.400v", err)}
	}
	return nil
}

// serveGate answers probes for all of a gate's life, also while it waits to enrol.
//
// An engine asks for /drained before it stops. A stopping gate replies at the end of its life, so that the engine outlives its answers.
// Any other gate replies after stopsTogetherWithin: its engine is being restarted alone, as after a failed liveness probe.
func serveGate(ctx context.Context, n *node.Node, life func(context.Context) error) error {
	const stopsTogetherWithin = 5 * time.Second
	drained := make(chan struct{})
	n.Mux.HandleFunc("GET /drained", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-ctx.Done():
		case <-time.After(stopsTogetherWithin):
			return
		}
		select {
		case <-drained:
		case <-r.Context().Done():
		}
	})
	var lifeErr error
	err := serveUntilDrained(ctx, n, func(ctx context.Context) {
		defer close(drained)
		lifeErr = life(ctx)
	})
	return cmp.Or(err, lifeErr)
}

// advertised returns the host:port at which others reach this node. A bare host gets the listener's port, since a pod is
// told only its IP address.
func advertised(given, listening string) (string, error) {
	address := cmp.Or(given, listening)
	if bare := strings.Trim(address, "[]"); net.ParseIP(bare) != nil || !strings.Contains(bare, ":") {
		_, port, _ := net.SplitHostPort(listening)
		address = net.JoinHostPort(bare, port)
	}
	if host, _, err := net.SplitHostPort(address); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("at %q: give its host:port", address)
	}
	return address, nil
}

// whileEnrolled enrols, unless enrolment is nil, and then serves for as long as the certificate can be renewed.
func whileEnrolled(ctx context.Context, n *node.Node, enrolment *enrol.Client, serve func(context.Context) error) error {
	if enrolment == nil {
		return serve(ctx)
	}
	if err := enrolment.Join(ctx); err != nil {
		return err
	}
	n.Warn(enrolment.Problems)
	ctx, stop := context.WithCancel(ctx)
	expired := make(chan error, 1)
	go func() {
		defer stop()
		var expiring error
		enrolment.Expiring = func(why error) {
			expiring = why
			stop()
		}
		err := enrolment.Renew(ctx)
		expired <- cmp.Or(err, expiring)
	}()
	err := serve(ctx)
	stop()
	return cmp.Or(err, <-expired)
}
