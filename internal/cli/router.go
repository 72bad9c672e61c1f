package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/release"
	"github.com/ebbgate/ebbgate/internal/control/enrol"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/router"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
)

type routerFlags struct {
	node.Flags
	join                      joinFlags
	dataDir, requestLog       string
	peerListen, peerAdvertise string
	notice, drain             time.Duration
}

func newRouter() *cobra.Command {
	var flags routerFlags
	command := &cobra.Command{
		Use:     "router",
		GroupID: groupDeploy,
		Short:   "Serve the OpenAI and Anthropic APIs",
		Long: `Serve the OpenAI and Anthropic APIs, and place each request on an instance that the plan has open.
With a router's join token and a pin it needs no certificate file, and it needs no disk.

On SIGTERM /readyz fails at once, new requests get a 503 after --drain-notice, and
the router exits when its answers have ended.

It sends spans if OTEL_EXPORTER_OTLP_ENDPOINT is set, and heeds OpenTelemetry's other variables.`,
		Example: "  ebbgate router --config ebbgate.yaml --name router-1 --listen 10.0.1.1:8080 --data-dir /var/lib/ebbgate",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runRouter(command.Context(), flags) },
	}
	set := command.Flags()
	flags.Register(set, "127.0.0.1:8080")
	flags.RegisterFeeds(set)
	flags.RegisterPlainHTTP(set)
	flags.join.register(set)
	set.StringVar(&flags.dataDir, "data-dir", "",
		"where to cache the list of gates and the last plan (default: under $STATE_DIRECTORY, or the user's cache directory)")
	set.StringVar(&flags.requestLog, "request-log", "",
		"CSV file that gets a row for each request, without its prompt; it replays as a drill's trace")
	set.StringVar(&flags.peerListen, "peer-listen", "", "host:port for other sites' requests, such as on port 7404 (default: take none)")
	set.StringVar(&flags.peerAdvertise, "peer-advertise", os.Getenv("EBBGATE_PEER_ADVERTISE"),
		"host or host:port at which other sites reach that, also set by EBBGATE_PEER_ADVERTISE (default: --peer-listen)")
	set.DurationVar(&flags.notice, "drain-notice", time.Second, "how long to take requests after SIGTERM, while a balancer notices")
	registerDrain(set, &flags.drain, "how long answers may run after that")
	return command
}

func runRouter(ctx context.Context, flags routerFlags) error {
	n, err := node.Open(flags.Flags)
	if err != nil {
		return err
	}
	if err := n.CheckClientAddress(); err != nil {
		return err
	}
	enrolment, err := flags.join.identifyRouter(n)
	if err != nil {
		return err
	}
	keys, err := n.OpenKeys()
	if err != nil {
		return err
	}
	table := keygroup.NewClient(keygroup.ClientOptions{
		Addresses: n.FeedsOr(n.Config.VoterFeeds()), Dial: keygroup.DialTLS(n.Identity, n.Dialer), Clock: n.Clock, Log: n.Log,
	})
	helpers := []func(context.Context){
		table.Run, func(ctx context.Context) { node.LimitGarbage(ctx, n.Clock) }, func(ctx context.Context) { keys.Watch(ctx, n.Log) },
	}
	lag, stopWatching, err := strain.Watch(n.Clock, n.Metrics)
	if err != nil {
		return err
	}
	defer stopWatching()
	lag.WatchSurges()
	settings := router.Options{
		Identity: n.Identity, Dialer: n.Dialer, Classes: n.Config.ClassTable(), Keys: keys, Table: table, AllowedOrigins: n.Config.AllowedOrigins,
		NoticeS: flags.notice.Seconds(), DrainS: drainS(flags.drain), Clock: n.Clock, Strain: lag, Log: n.Log, Metrics: n.Metrics,
	}
	settings.Config, settings.NoticeEnded = n.Current, n.CloseIdle
	if flags.peerListen != "" {
		if settings.Guests, err = node.Listen(ctx, "--peer-listen", flags.peerListen); err != nil {
			return err
		}
		defer settings.Guests.Close()
		if settings.PeerAddress, err = advertised(flags.peerAdvertise, settings.Guests.Addr().String()); err != nil {
			return fmt.Errorf("other sites cannot reach this router %w in --peer-advertise", err)
		}
	}
	droppedRows := func() float64 { return 0 }
	if flags.requestLog != "" {
		log, err := requestlog.Open(flags.requestLog)
		if err != nil {
			return err
		}
		droppedRows = func() float64 { return float64(log.Dropped()) }
		settings.Finished = log.Add
		helpers = append(helpers, func(ctx context.Context) { log.Run(ctx, n.Log) })
	}
	promauto.With(n.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "ebbgate_router_request_log_dropped_total", Help: "Rows that a slow or failing disk has lost.",
	}, droppedRows)
	if settings.Tracer, err = tracing.FromEnvironment(ctx, release.Number, n.Config.Name, n.Clock, n.Log, n.Metrics); err != nil {
		// A cluster may set these variables for all its programs, so they must not keep a router from serving.
		n.Log.Error("the router will make no spans", "error", err)
	}
	defer settings.Tracer.Close(context.WithoutCancel(ctx))
	patient, stopCounting := secondSignal()
	defer stopCounting()
	settings.Hurried = func() bool { return patient.Err() != nil }
	rt := router.New(settings)
	options := feedOptions(n)
	options.About = func() report.About {
		about := rt.About(n.About())
		about.Enrolled = enrolment != nil
		return about
	}
	controllers := feed.NewRouter(options, rt.Tally)
	rt.Follow(controllers)
	open := mountClosed(n, rt)
	n.Ready(rt.Ready)
	n.Advise = rt.Advise
	run := func(ctx context.Context) {
		drainEnded, endDrain := context.WithCancel(patient)
		defer endDrain()
		if flags.drain >= 0 {
			context.AfterFunc(ctx, func() { time.AfterFunc(n.Clock.Real(settings.NoticeS+settings.DrainS), endDrain) })
		}
		rt.Run(ctx)
		n.AwaitDelivery(drainEnded)
		controllers.Leave(context.WithoutCancel(ctx))
	}
	if enrolment != nil {
		enrolment.Leader, enrolment.Detour = controllers.LeadersStage, controllers.DialAround
		enrolment.Refused = controllers.Refused
	}
	return serveRouter(ctx, n, enrolment, func(ctx context.Context) (err error) {
		// The default directory is named for the site, which an enrolled router has only now learned.
		if controllers.StateDir, err = routerDataDir(flags.dataDir, n.Identity); err != nil {
			n.Log.Info("the router has nowhere to keep its plan, so after a restart it will need a running controller", "reason", err)
		}
		open()
		withHelpers(ctx, run, append(helpers, controllers.Run, reloadRouter(n, rt, table))...)
		return nil
	})
}

// serveRouter has the node's HTTP server run from before the router enrols until it has drained.
func serveRouter(ctx context.Context, n *node.Node, enrolment *enrol.Client, serve func(context.Context) error) error {
	var lifeErr error
	err := serveUntilDrained(ctx, n, func(ctx context.Context) { lifeErr = whileEnrolled(ctx, n, enrolment, serve) })
	return cmp.Or(err, lifeErr)
}

// mountClosed adds a router's API, which refuses every request until open is called. So its probes can be served while it waits to enrol.
func mountClosed(n *node.Node, rt *router.Router) (open func()) {
	const reason = "the router is waiting to enrol"
	var opened atomic.Bool
	n.Ready(func() error {
		if !opened.Load() {
			return errors.New(reason)
		}
		return nil
	})
	api := http.NewServeMux()
	rt.Register(api)
	n.Mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if opened.Load() {
			api.ServeHTTP(w, r)
		} else {
			dialect.WriteError(w, r.URL.Path, chat.Unavailable(reason+": use another", time.Second).Because(wire.RouterHasNoGates))
		}
	})
	return func() { opened.Store(true) }
}
