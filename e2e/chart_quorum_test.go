//go:build long

package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// kubernetesWith answers what Helm asks in a dry run. It has one object: the controllers' StatefulSet.
func kubernetesWith(statefulSet string) http.Handler {
	resources := func(version string, kinds ...string) string {
		var list []string
		for i := 0; i < len(kinds); i += 2 {
			list = append(list, fmt.Sprintf(`{"kind": %q, "name": %q, "namespaced": true, "verbs": ["get", "list"]}`, kinds[i], kinds[i+1]))
		}
		return fmt.Sprintf(`{"kind": "APIResourceList", "groupVersion": %q, "resources": [%s]}`, version, strings.Join(list, ","))
	}
	replies := map[string]string{
		"/version": `{"major": "1", "minor": "34", "gitVersion": "v1.34.0"}`,
		"/api":     `{"kind": "APIVersions", "versions": ["v1"]}`,
		"/api/v1":  resources("v1", "Service", "services", "ServiceAccount", "serviceaccounts", "ConfigMap", "configmaps"),

		"/apis/apps/v1/namespaces/default/statefulsets/ebbgate-controller": statefulSet,
	}
	var groups []string
	for version, kinds := range map[string][]string{
		"apps/v1":                      {"StatefulSet", "statefulsets", "Deployment", "deployments"},
		"batch/v1":                     {"Job", "jobs"},
		"policy/v1":                    {"PodDisruptionBudget", "poddisruptionbudgets"},
		"autoscaling/v2":               {"HorizontalPodAutoscaler", "horizontalpodautoscalers"},
		"networking.k8s.io/v1":         {"NetworkPolicy", "networkpolicies"},
		"rbac.authorization.k8s.io/v1": {"Role", "roles", "RoleBinding", "rolebindings", "ClusterRole", "clusterroles", "ClusterRoleBinding", "clusterrolebindings"},
	} {
		replies["/apis/"+version] = resources(version, kinds...)
		groups = append(groups,
			fmt.Sprintf(`{"name": %q, "versions": [{"groupVersion": %q, "version": %q}]}`, filepath.Dir(version), version, filepath.Base(version)))
	}
	replies["/apis"] = `{"kind": "APIGroupList", "groups": [` + strings.Join(groups, ",") + `]}`
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if reply, found := replies[r.URL.Path]; found {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, reply)
		} else {
			http.NotFound(w, r)
		}
	})
}

func TestTheChartRestartsNoControllerThatTheQuorumNeeds(t *testing.T) {
	helm := needProgram(t, "helm")
	render := func(digest string, all, ready int, updating, values string, flags ...string) (string, error) {
		server := httptest.NewServer(kubernetesWith(fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "StatefulSet",
			"metadata": {"name": "ebbgate-controller", "annotations": {"ebbgate/pods": %q}}, "spec": {"replicas": %d},
			"status": {"readyReplicas": %d, "currentRevision": "a", "updateRevision": %q}}`, digest, all, ready, updating)))
		defer server.Close()
		config := filepath.Join(t.TempDir(), "config")
		require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
			"clusters": [{"name": "test", "cluster": {"server": %q}}], "contexts": [{"name": "test", "context": {"cluster": "test"}}]}`, server.URL), 0o600))
		command := exec.CommandContext(t.Context(), helm, "template", "ebbgate", "../deploy/helm/ebbgate", "--kubeconfig", config,
			"--namespace", "default", "--dry-run=server", "--disable-openapi-validation", "--take-ownership",
			"--set", fmt.Sprintf("image=old,publicTLS=true,controller.replicas=%d%s", all, values))
		command.Args = append(command.Args, flags...)
		command.Env = append(os.Environ(), "KUBECACHEDIR="+t.TempDir())
		text, err := command.CombinedOutput()
		return string(text), err
	}
	text, err := render("", 3, 3, "a", "")
	require.NoError(t, err, text)
	found := regexp.MustCompile(`ebbgate/pods: "(\w+)"`).FindStringSubmatch(text)
	require.NotEmpty(t, found)

	for name, test := range map[string]struct {
		all, ready       int
		updating, values string
		refused          bool
	}{
		"one of three is lost":   {3, 2, "a", ",image=new", true},
		"only routers change":    {3, 2, "a", ",image=new,controller.image=old", false},
		"a rollout is mended":    {3, 2, "b", ",image=new", false},
		"they stop, to recover":  {3, 2, "a", ",controller.stopped=true", false},
		"the quorum is lost too": {3, 1, "a", ",image=new", false},
		"one of five is lost":    {5, 4, "a", ",image=new", false},
	} {
		text, err := render(found[1], test.all, test.ready, test.updating, test.values)
		if test.refused {
			assert.Contains(t, text, "only 2 of 3 controllers are ready", name)
		} else {
			assert.NoError(t, err, "%s: %s", name, text)
		}
	}

	t.Run("a tool only renders the chart", func(t *testing.T) {
		text, err := render(found[1], 3, 2, "a", ",image=new", "--dry-run=client")
		require.NoError(t, err, text)
		require.NotContains(t, text, found[1], "the pods change")
		assert.Regexp(t, `preStop:\s+httpGet: \{path: /spared, port: 7400`, text, "nothing holds the rollout back")
		assert.Contains(t, text, "terminationGracePeriodSeconds: 604800")
	})
}
