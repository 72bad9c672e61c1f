// Package annotate is the one part of Ebbgate that calls the Kubernetes API. It sets annotations on the pods of one Helm release,
// and frees those of its controllers from lost nodes. It keeps no state, and each act follows from what it sees now, so several copies may run at once.
package annotate

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	periodS, costPeriodS = 1.0, 2.0
	// mostChanges in one period bounds the load on the API server. The rest wait for the next.
	mostChanges = 40
	gatesAtOnce = 64
	gatePort    = "7410"
)

// Options are an annotator's settings.
type Options struct {
	API     *API
	Release string
	// NodeLabels maps a gate's label to the label of its node from which it is copied.
	NodeLabels map[string]string
	// Files are the objects that routers and controllers mount, such as secrets/ebbgate-credentials.
	Files []string
	Clock clock.Clock
	Log   *slog.Logger
}

// Annotator keeps the pods' annotations up to date.
type Annotator struct {
	Options
	pods, nodes *watch
	files, all  []*watch
	gates       *http.Client
}

// New returns an annotator that has yet to Run.
func New(options Options) *Annotator {
	namespace := "namespaces/" + options.API.Namespace + "/"
	a := &Annotator{
		Options: options,
		pods:    &watch{path: namespace + "pods?watch=1&labelSelector=" + url.QueryEscape(releaseLabel+"="+options.Release), accept: "application/json"},
		nodes:   &watch{path: "nodes?watch=1", accept: metadataOnly},
		gates:   &http.Client{Timeout: time.Second, Transport: socket.PollingTransport()},
	}
	for _, file := range options.Files {
		resource, name, _ := strings.Cut(file, "/")
		a.files = append(a.files, &watch{path: namespace + resource + "?watch=1&fieldSelector=" + url.QueryEscape("metadata.name="+name), accept: metadataOnly})
	}
	a.all = slices.Concat(a.files, []*watch{a.pods})
	if len(options.NodeLabels) > 0 { // otherwise it has no right to see nodes
		a.all = append(a.all, a.nodes)
	}
	return a
}

// Ready says which watch is not connected, or returns nil.
func (a *Annotator) Ready() error {
	for _, w := range a.all {
		if w.snapshot() == nil {
			return fmt.Errorf("it is not watching %s", w.path)
		}
	}
	return nil
}

// Run annotates until ctx ends.
func (a *Annotator) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, w := range a.all {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := w.follow(ctx, a.API); err != nil && a.Clock.Sleep(ctx, periodS) {
					a.Log.Warn("cannot watch", "error", err)
				}
			}
		})
	}
	running.Go(func() {
		a.Clock.Every(ctx, costPeriodS, func() {
			gates := withRole(a.pods.snapshot(), "gate")
			a.apply(ctx, costChanges(gates, a.countAnswers(ctx, gates)))
		})
	})
	version := ""
	a.Clock.Every(ctx, periodS, func() {
		pods := a.pods.snapshot()
		// The version is a period old, so that kubelets' own watches have seen it too.
		a.apply(ctx, fileChanges(withRole(pods, "router", "controller"), version))
		version = a.filesVersion()
		a.apply(ctx, labelChanges(withRole(pods, "gate"), a.nodes.snapshot(), a.NodeLabels))
		for _, pod := range stranded(pods, a.Clock.UTC()) {
			a.Log.Warn("deleting a controller's pod by force, since its node does not answer", "pod", pod.Name)
			if err := a.API.forceDelete(ctx, pod); err != nil && ctx.Err() == nil {
				a.Log.Warn("cannot delete the pod", "error", err)
			}
		}
	})
}

// filesVersion is empty unless every file is known.
func (a *Annotator) filesVersion() string {
	var versions []string
	for _, w := range a.files {
		for _, file := range w.snapshot() {
			versions = append(versions, file.Metadata.ResourceVersion)
		}
	}
	if len(versions) < len(a.files) {
		return ""
	}
	return strings.Join(versions, ",")
}

func (a *Annotator) apply(ctx context.Context, changes []change) {
	for _, c := range changes[:min(len(changes), mostChanges)] {
		if err := a.API.annotate(ctx, c); err != nil && ctx.Err() == nil {
			a.Log.Warn("cannot annotate", "error", err)
		}
	}
}

// countAnswers leaves out gates that do not answer. Their pods are not ready, so Kubernetes removes them first anyway.
func (a *Annotator) countAnswers(ctx context.Context, gates []object) map[string]uint {
	var mu sync.Mutex
	answers := map[string]uint{}
	var asking errgroup.Group
	asking.SetLimit(gatesAtOnce)
	for _, pod := range gates {
		if pod.Status.PodIP == "" {
			continue
		}
		asking.Go(func() error {
			count, err := a.askGate(ctx, pod.Status.PodIP)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[pod.Metadata.Name] = count
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		a.Log.Debug("a gate gave no count of its answers", "error", err)
	}
	return answers
}

func (a *Annotator) askGate(ctx context.Context, address string) (answers uint, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(address, gatePort)+"/answers", http.NoBody)
	if err != nil {
		return 0, err
	}
	response, err := a.gates.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = fmt.Fscanln(response.Body, &answers)
	return answers, err
}
