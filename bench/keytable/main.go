// Command keytable loads the key table of real controllers through the routers' client, and checks what it is told.
// Each key is claimed, finished two seconds later and confirmed, as a streamed request's is. Commands are timed meanwhile.
//
//	go build -o /tmp/ebbgate ./cmd/ebbgate
//	go run ./bench/keytable -binary /tmp/ebbgate -rate 25000 -for 200s
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/promtext"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/keygroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

var (
	program     = flag.String("binary", "", "the ebbgate program")
	rate        = flag.Float64("rate", 2500, "keys a second")
	length      = flag.Duration("for", 20*time.Second, "how long to send them; the table is at its full size after 125 s")
	routers     = flag.Int("routers", 8, "clients that share the load")
	controllers = flag.Int("controllers", 3, "members of the table")
	fault       = flag.String("fault", "", "kill or pause the table's leader for 3 s in every 10")
)

func main() {
	flag.Parse()
	if *program == "" || *fault != "" && *fault != "kill" && *fault != "pause" {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "keytable-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	syncs, err := timeSyncs(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	site, err := local.Start(ctx, local.Options{
		Dir: dir, Binary: *program, ClockScale: 1, Seed: 1, Fleet: scenario.Fleet{Large: 1, Small: 1, Routers: 1, Machines: 1, Controllers: *controllers},
	})
	if err != nil {
		return err
	}
	defer site.Kill()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	load, err := connect(ctx, site)
	if err != nil {
		return err
	}

	var commands timings
	var beside sync.WaitGroup
	loading, endLoad := context.WithTimeout(ctx, *length)
	defer endLoad()
	beside.Go(func() { timeCommands(loading, site, &commands) })
	beside.Go(func() { upsetLeader(loading, site) })
	load.send(loading, *rate)
	beside.Wait()

	fmt.Printf("%.0f keys a second for %v, in ms:\n", float64(load.claims.count())/length.Seconds(), *length)
	fmt.Println("  append and sync ", syncs, "\n  claim           ", &load.claims, "\n  finish          ", &load.finishes, "\n  command         ", &commands)
	printCosts(ctx, site)
	return errors.Join(load.check(ctx), site.Crashes())
}

// connect makes clients with a router's certificate, and waits until the table answers.
func connect(ctx context.Context, site *local.Cluster) (*load, error) {
	settings, err := config.Load(site.ConfigPath)
	if err != nil {
		return nil, err
	}
	identity, err := pki.Load(settings.Certificates, site.Routers[0].Name)
	if err != nil {
		return nil, err
	}
	l := &load{}
	for range *routers {
		client := keygroup.NewClient(keygroup.ClientOptions{
			Addresses: settings.VoterFeeds(), Dial: keygroup.DialTLS(identity, &net.Dialer{}), Clock: clock.New(1), Log: slog.New(slog.DiscardHandler),
		})
		go client.Run(ctx)
		l.clients = append(l.clients, client)
	}
	return l, l.await(ctx)
}

// timeSyncs times the disk, which bounds the table: an entry takes a sync at the leader, and then one at a follower.
func timeSyncs(path string) (*timings, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var syncs timings
	for range 500 {
		began := time.Now()
		if _, err := file.Write(make([]byte, 512)); err != nil {
			return nil, err
		}
		if err := file.Sync(); err != nil {
			return nil, err
		}
		syncs.add(time.Since(began))
	}
	return &syncs, nil
}

// timeCommands gives and releases a ceiling that holds nothing back, twice a second.
func timeCommands(ctx context.Context, site *local.Cluster, took *timings) {
	operator := api.NewClient(local.URLs(site.Controllers), site.OperatorToken, nil)
	for i := 0; clock.New(1).Sleep(ctx, 0.5); i++ {
		request, began := command.Request{ID: fmt.Sprint("bench-", i), LimitKW: new(1e4), ForS: 60, ReleaseS: new(0.0)}, time.Now()
		_, err := operator.Curtail(ctx, request)
		if err == nil {
			took.add(time.Since(began))
			_, err = operator.Release(ctx, request.ID)
		}
		if err != nil && ctx.Err() == nil {
			log.Print("a command failed: ", err)
		}
	}
}

func upsetLeader(ctx context.Context, site *local.Cluster) {
	for *fault != "" && clock.New(1).Sleep(ctx, 7) {
		for _, p := range site.Controllers {
			if metric(ctx, p, "leader") == 0 {
				continue
			}
			if *fault == "pause" {
				p.Pause()
				time.Sleep(3 * time.Second)
				p.Resume()
				break
			}
			p.Kill()
			time.Sleep(3 * time.Second)
			if err := p.Start(); err != nil {
				log.Print(err)
			}
			break
		}
	}
}

// metric is 0 if it cannot be read.
func metric(ctx context.Context, p *local.Process, name string) float64 {
	page, _ := p.Get(ctx, "/metrics")
	if samples, _ := promtext.Samples([]byte(page), "ebbgate_key_table_"+name); len(samples) > 0 {
		return samples[0].Value
	}
	return 0
}

func printCosts(ctx context.Context, site *local.Cluster) {
	for _, p := range site.Controllers {
		process, _ := procfs.NewProc(p.PID()) // A process that has gone shows as zeros, and as a crash.
		stat, _ := process.Stat()
		status, _ := process.NewStatus()
		entries := metric(ctx, p, "entries_total")
		fmt.Printf("  %s: %.2f cores, at most %d MB, %.0f records; as leader %.0f entries a second, of %.2f ms each\n",
			p.Name, stat.CPUTime()/length.Seconds(), status.VmHWM>>20, metric(ctx, p, "records"),
			entries/length.Seconds(), 1000*metric(ctx, p, "commit_seconds_total")/max(entries, 1))
	}
}
