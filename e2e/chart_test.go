//go:build long

package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// workload is the part of a StatefulSet or a Deployment that Ebbgate has a say in.
type workload struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Template struct {
			Spec struct {
				Containers []struct {
					Args []string
					Env  []struct{ Name, Value string }
				}
				Volumes []struct {
					Projected struct {
						Sources []struct {
							Secret struct{ Items []struct{ Path string } }
						}
					}
				}
			}
		}
	}
}

func TestTheChartFitsASiteMadeByItsGuide(t *testing.T) {
	helm := needProgram(t, "helm")
	rendered, err := exec.CommandContext(t.Context(), helm, "template", "ebbgate", "../deploy/helm/ebbgate",
		"--values", "../deploy/helm/example-values.yaml", "--set", "router.statefulReplicas=2,peers.enabled=true,peers.routerHost=south.example").Output()
	require.NoError(t, err)
	assert.Equal(t, 3, bytes.Count(rendered, []byte("port: 7403")))
	assert.Equal(t, 3, bytes.Count(rendered, []byte("--peer-listen")))
	dir := t.TempDir()
	succeeds := func(args ...string) {
		output, code := ebbgate(t, args...)
		require.Zero(t, code, output)
	}
	var controllers []string
	for i := range 3 {
		controllers = append(controllers, fmt.Sprintf("ebbgate-controller-%d.ebbgate-controller", i))
	}
	succeeds("init", "--dir", dir, "--large-model", "m", "--enrol", "--controllers", strings.Join(controllers, ","))
	succeeds("certs", "router", "ebbgate-router-0", "ebbgate-router-1", "--config", filepath.Join(dir, "ebbgate.yaml"))

	var roles []string
	for documents := yaml.NewDecoder(bytes.NewReader(rendered)); ; {
		var w workload
		err := documents.Decode(&w)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		pod := w.Spec.Template.Spec
		for _, container := range pod.Containers {
			roles = append(roles, container.Args[0])
			succeeds(append(container.Args, "--help")...) // It still refuses an unknown flag.
			if w.Kind != "StatefulSet" {                  // the others have no certificate file
				continue
			}
			for _, variable := range container.Env {
				if variable.Name == "EBBGATE_NAME" {
					name := strings.Replace(variable.Value, "$(POD)", w.Metadata.Name+"-0", 1)
					assert.FileExists(t, filepath.Join(dir, "certs", name+".pem"))
				}
			}
			for _, source := range pod.Volumes[0].Projected.Sources {
				for _, item := range source.Secret.Items {
					assert.FileExists(t, filepath.Join(dir, item.Path))
				}
			}
		}
	}
	assert.ElementsMatch(t, []string{"controller", "router", "router", "gate", "annotate"}, roles)
}

func TestTheChartRecoversAndUpgradesOneRoleAtATime(t *testing.T) {
	helm := needProgram(t, "helm")
	render := func(values string) (string, error) {
		text, err := exec.CommandContext(t.Context(), helm, "template", "ebbgate", "../deploy/helm/ebbgate",
			"--values", "../deploy/helm/example-values.yaml", "--set", values).CombinedOutput()
		return string(text), err
	}
	text, err := render("controller.stopped=true,router.image=next")
	require.NoError(t, err, text)
	assert.Equal(t, 1, strings.Count(text, `image: "next"`))
	assert.Equal(t, 1, strings.Count(text, "replicas: 0\n"))
	assert.Equal(t, 3, strings.Count(text, "kind: Job"))
	assert.NotContains(t, text, "--yes")
	assert.Equal(t, 1, strings.Count(text, "kind: StatefulSet"), "only controllers have volumes")

	text, err = render("router.replicas=null,router.requestLog=false")
	require.NoError(t, err, text)
	assert.Equal(t, 3, strings.Count(text, "  replicas: "), "an autoscaler's number of routers is left alone")
	assert.NotContains(t, text, "emptyDir: {}")

	text, err = render("controller.stopped=null,controller.recoverFrom=null")
	require.NoError(t, err, text)
	assert.NotContains(t, text, "kind: Job")

	text, err = render("controller.stopped=true,controller.recoverFrom=ebbgate-controller-1")
	require.NoError(t, err, text)
	assert.Equal(t, 1, strings.Count(text, "kind: Job"))
	assert.Contains(t, text, `["recover","--name","ebbgate-controller-1.ebbgate-controller","--data-dir","/data/controller","--revision","1","--yes"]`)
	assert.Contains(t, text, "claimName: data-ebbgate-controller-1}")

	for _, wrong := range []string{"controller.recoverFrom=ebbgate-controller-1", "controller.stopped=true,controller.recoverFrom=0"} {
		text, err = render(wrong)
		require.Error(t, err)
		assert.Contains(t, text, "controller.recoverFrom")
	}
}

func TestTheChartGivesOtherWeightsAnotherRevision(t *testing.T) {
	helm := needProgram(t, "helm")
	revision := func(values string) string {
		text, err := exec.CommandContext(t.Context(), helm, "template", "ebbgate", "../deploy/helm/ebbgate",
			"--values", "../deploy/helm/example-values.yaml", "--set", "machines.large-pod."+values).Output()
		require.NoError(t, err)
		_, rest, _ := strings.Cut(string(text), `"EBBGATE_REVISION","value":`)
		value, _, _ := strings.Cut(rest, "}")
		return value
	}
	assert.Equal(t, revision("replicas=1"), revision("replicas=9"))
	assert.NotEqual(t, revision("replicas=1"), revision("engine.image=next"))
	assert.Equal(t, `"v7"`, revision("revision=v7"))
}

func renderChart(t *testing.T, flags ...string) (string, error) {
	args := append([]string{"template", "ebbgate", "../deploy/helm/ebbgate"}, flags...)
	text, err := exec.CommandContext(t.Context(), needProgram(t, "helm"), args...).CombinedOutput()
	return string(text), err
}

func TestTheChartServesPlainHTTPOnlyIfAllowed(t *testing.T) {
	render := func(values string) (string, error) {
		return renderChart(t, "--values", "../deploy/helm/example-values.yaml", "--set", values)
	}
	text, err := render("publicTLS=false")
	require.Error(t, err)
	assert.Contains(t, text, "keys and prompts would travel in the clear")
	for values, allowing := range map[string]int{"publicTLS=true": 0, "publicTLS=false,allowPlainHTTP=true": 2} {
		text, err = render(values)
		require.NoError(t, err, text)
		assert.Equal(t, allowing, strings.Count(text, "EBBGATE_ALLOW_PLAIN_HTTP"), "the controllers and the routers")
	}
}

func TestTheChartUsesOrRefusesEveryValue(t *testing.T) {
	example := func(value string) (string, error) {
		return renderChart(t, "--values", "../deploy/helm/example-values.yaml", "--set", value)
	}
	used := []string{"podLabels.a", "podAnnotations.a", "router.serviceAnnotations.a", "router.strategy.type", "machines.large-pod.strategy.type"}
	used = append(used, "machines.large-pod.machineType", "router.httpRoute.parentRefs[0].name", "router.httpRoute.hostnames[0]", "router.httpRoute.filters[0].type")
	for _, pod := range []string{"controller", "router", "annotator", "machines.large-pod"} {
		for _, setting := range []string{
			"podLabels.b", "podAnnotations.b", "podSecurityContext.a", "nodeSelector.a", "tolerations[0].key", "affinity.a",
			"topologySpreadConstraints[0].topologyKey", "priorityClassName", "runtimeClassName", "schedulerName", "serviceAccountName",
		} {
			used = append(used, pod+"."+setting)
		}
	}
	for _, container := range []string{"controller", "router", "annotator", "gate"} {
		for _, setting := range []string{"image", "extraArgs[0]", "env[0].name", "envFrom[0].prefix", "volumeMounts[0].name", "volumes[0].name"} {
			used = append(used, container+"."+setting)
		}
	}
	for i := range used {
		used[i] += fmt.Sprintf("=mark%dmark", i)
	}
	text, err := example(strings.Join(used, ","))
	require.NoError(t, err, text)
	for _, value := range used {
		_, mark, _ := strings.Cut(value, "=")
		assert.Positive(t, strings.Count(text, mark), value)
	}

	for value, named := range map[string]string{
		"router.replcas=9":                                          "replcas",
		"gate.args={--observe}":                                     "args",
		"gate.extraArgs={--observe,/data/o.csv}":                    "trial",
		"trial.large-pod.app=vllm":                                  "a release of its own",
		"gate.nodeLabels.rack=rack,annotator.replicas=0":            "annotator.replicas",
		"machines.large-pod.revision=two words":                     "revision",
		"machines.large-pod.revision=20270108":                      "want string", // YAML's numbers would also make 3.1 and 3.10 one revision
		"attached.own.engineContainer=vllm,attached.own.revision=3": "want string",
		"machines.router.engine.image=would-replace-router":         "router",
	} {
		text, err := example(value)
		assert.Error(t, err, value)
		assert.Contains(t, text, named)
	}
}

func TestTheChartsMonitorsCarryTheAlerts(t *testing.T) {
	text, err := renderChart(t, "--set", "image=i,allowPlainHTTP=true,monitors.enabled=true,attached.pair.engineContainer=vllm,attached.pair.engines=2",
		"--set-file", "monitors.alerts=../deploy/alerts.yaml", "--show-only", "templates/monitors.yaml")
	require.NoError(t, err, text)
	assert.Equal(t, 3, strings.Count(text, "kind: PodMonitor"))
	assert.Equal(t, 2, strings.Count(text, "path: /engines/"))
	assert.Contains(t, text, "alert: EbbgateShortfall")
}

// A filter such as the gateway's check of keys would answer a probe with 401, which a client that resumes takes for a ready router.
func TestTheChartsRouteFiltersOnlyTheAPI(t *testing.T) {
	text, err := renderChart(t, "--set", "image=i,allowPlainHTTP=true,router.httpRoute.parentRefs[0].name=edge,router.httpRoute.filters[0].type=ExtensionRef",
		"--show-only", "templates/route.yaml")
	require.NoError(t, err, text)
	var route struct {
		Spec struct {
			Rules []struct {
				Matches []struct{ Path struct{ Value string } }
				Filters []any
			}
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(text), &route))
	filters := map[string]int{}
	for _, rule := range route.Spec.Rules {
		for _, match := range rule.Matches {
			filters[match.Path.Value] = len(rule.Filters)
		}
	}
	assert.Equal(t, map[string]int{"/v1": 1, "/readyz": 0}, filters)
}
