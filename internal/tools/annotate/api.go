package annotate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/api"
)

const (
	accountDir   = "/var/run/secrets/kubernetes.io/serviceaccount/"
	writeTimeout = 5 * time.Second
	// watchTimeout bounds how long a connection that has died in silence can hide changes.
	watchTimeout = 2 * time.Minute
	// metadataOnly keeps a secret's contents, and a node's long status, at the server.
	metadataOnly = "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1"
)

// API is a Kubernetes API server. Only three of its calls are needed, which does not justify client-go: see journal/on-kubernetes.md.
type API struct {
	URL, Namespace string
	// TokenFile is read for each call, since kubelets rotate it.
	TokenFile string
	Client    *http.Client
}

// InCluster is the API as this pod's service account sees it.
func InCluster() (*API, error) {
	namespace, err := os.ReadFile(accountDir + "namespace")
	if err != nil {
		return nil, fmt.Errorf("this must run in a pod that has a service account: %w", err)
	}
	transport, err := api.Trusting(accountDir + "ca.crt")
	return &API{
		URL:       "https://" + net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")),
		Namespace: string(namespace), TokenFile: accountDir + "token", Client: &http.Client{Transport: transport},
	}, err
}

func (a *API) call(ctx context.Context, method, path, accept string, body []byte) (io.ReadCloser, error) {
	token, err := textfile.ReadSecret(a.TokenFile)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, a.URL+"/api/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Accept": {accept}, "Content-Type": {"application/json"}}
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := a.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		var refusal struct{ Message string }
		_ = json.NewDecoder(response.Body).Decode(&refusal) // the status says enough without it
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, refusal.Message)
	}
	return response.Body, nil
}

// annotate and forceDelete give the pod's uid, which keeps them from a later pod of the same name.
func (a *API) annotate(ctx context.Context, c change) error {
	return a.write(ctx, http.MethodPatch, c.pod, map[string]any{"metadata": map[string]any{"uid": c.pod.UID, "annotations": map[string]string{c.key: c.value}}})
}

func (a *API) forceDelete(ctx context.Context, pod metadata) error {
	return a.write(ctx, http.MethodDelete, pod, map[string]any{"gracePeriodSeconds": 0, "preconditions": map[string]string{"uid": pod.UID}})
}

func (a *API) write(ctx context.Context, method string, pod metadata, fields map[string]any) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	body, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	reply, err := a.call(ctx, method, "namespaces/"+a.Namespace+"/pods/"+pod.Name, metadataOnly, body)
	if err != nil {
		return err
	}
	defer reply.Close()
	_, err = io.Copy(io.Discard, reply)
	return err
}

type metadata struct {
	Name, UID, ResourceVersion string
	// DeletionTimestamp is when the grace period of a deleted pod ends.
	DeletionTimestamp          time.Time
	DeletionGracePeriodSeconds int64
	Labels, Annotations        map[string]string
}

// object has what is needed of a pod, a node, a config map or a secret.
type object struct {
	Metadata metadata
	Spec     struct{ NodeName string }
	Status   struct {
		PodIP      string
		Conditions []condition
	}
}

type condition struct {
	Type, Status, Reason string
	LastTransitionTime   time.Time
}

// watch mirrors the objects at one path, and is safe for concurrent use. It is empty while it is not connected, and partial just
// after, so an object's absence means nothing.
type watch struct {
	path, accept string

	mu      sync.Mutex
	objects map[string]object
}

func (w *watch) snapshot() map[string]object {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.objects)
}

func (w *watch) update(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
}

// follow mirrors one connection's events. A watch that names no resource version begins with every object that exists.
func (w *watch) follow(ctx context.Context, server *API) error {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	body, err := server.call(ctx, http.MethodGet, w.path, w.accept, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	w.update(func() { w.objects = map[string]object{} })
	defer w.update(func() { w.objects = nil })
	for events := json.NewDecoder(body); ; {
		var event struct {
			Type   string
			Object object
		}
		if err := events.Decode(&event); errors.Is(err, context.DeadlineExceeded) {
			return nil
		} else if err != nil {
			return fmt.Errorf("watch %s: %w", w.path, err)
		}
		w.update(func() {
			if event.Type == "DELETED" {
				delete(w.objects, event.Object.Metadata.Name)
			} else {
				w.objects[event.Object.Metadata.Name] = event.Object
			}
		})
	}
}
