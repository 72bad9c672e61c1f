//go:build long

package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/config"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/resume"
)

// The south has no power for jobs, so each waits there until its time runs out. It then goes to the east, which has
// groups, and a feed whose ceiling allows no work. Meanwhile both sites' pods are replaced.
func TestKeyedJobsRunAtAPeerWithGroupsUnderACeilingWhilePodsAreReplaced(t *testing.T) {
	const cappedMachine = 0
	sites := startFleet(t,
		siteOfPods("south", scenario.Fleet{Large: 2, Machines: 2}),
		siteOfPods("east", scenario.Fleet{Large: 8, Group: 2, Machines: 4}))
	south, east := sites[0], sites[1]
	// The feed's one group draws 3.4 kW when idle, and 5.9 with a request.
	_, err := operatorOf(east, east.Controllers...).Curtail(t.Context(), commands.Request{ID: "hot", Feed: "a", LimitKW: new(4.5), ForS: 3600})
	require.NoError(t, err)
	_, err = operatorOf(south, south.Controllers...).Curtail(t.Context(), commands.Request{ID: "dark", LimitKW: new(1.0), ForS: 3600})
	require.NoError(t, err)
	trickle(t, south)
	awaitPeer(t, south, east.Site, func(peer gjson.Result) bool { return peer.Get("leased.large").Float() > 0 })

	jobs := startKeyedJobs(t, south)
	// awaitGuest returns a job whose answer has just begun in the east, and the gate that has it.
	awaitGuest := func() (job int64, gate *local.Process) {
		earlier := jobs.begun.Load()
		require.Eventually(t, func() bool {
			job = jobs.begun.Load()
			if runs := runsOf(east)[job]; job != earlier && len(runs) > 0 {
				gate = east.Machines[runs[len(runs)-1]].Gate
			}
			return gate != nil
		}, patience, poll)
		return job, gate
	}
	kill, stop := (*local.Process).Kill, func(p *local.Process) { p.Stop(t.Context()) }
	struck, gate := awaitGuest()
	replacePod(t, gate, kill)
	_, gate = awaitGuest()
	replacePod(t, east.Routers[0], kill)
	replacePod(t, gate, stop)
	awaitGuest()
	replacePod(t, south.Routers[1], kill)
	replacePod(t, east.Routers[1], stop)
	for _, gate := range south.Gates() { // they keep the answers that were copied home
		replacePod(t, gate, stop)
	}
	jobs.stop()

	// The east is gone, and so is every gate that kept an answer when it ended.
	east.Stop()
	for job, answer := range jobs.answers {
		if answer != "" {
			assert.Equal(t, answer, jobs.ask(job), "a repeat of job %d", job)
		}
	}
	atHome, away := runsOf(south), runsOf(east)
	t.Logf("of %d jobs, %d ran in the east", len(jobs.answers), len(away))
	assert.Greater(t, len(atHome[struck])+len(away[struck]), 1, "the answer on the gate that was killed has moved")
	for job, answer := range jobs.answers {
		assert.NotContains(t, away[job], cappedMachine, "job %d ran on the feed", job)
		if answer == "" {
			assert.Empty(t, slices.Concat(atHome[job], away[job]), "job %d was refused", job)
		}
	}
}

// siteOfPods has nodes that enrol, a feed on its first machine, and a key for jobs that may wait and leave.
func siteOfPods(area string, size scenario.Fleet) local.SiteOptions {
	size.Routers, size.Controllers = 2, 1
	options := local.Options{
		ClockScale: 1, Seed: 1, Enrol: true, Witness: true, Fleet: size,
		Feeds:   []scenario.Feed{{Name: "a", Machines: scenario.MachineRange{End: 1}, Meter: true}},
		Tenants: []string{"jobs"}, TenantTerms: map[string]local.Terms{"jobs": {MayRunIn: fleet.Anywhere, MayWaitS: 1}},
		Edit: func(site *config.Config) {
			site.MachineTypes = map[string]config.Machine{}
			for name, gate := range site.Gates {
				site.MachineTypes[name] = gate.Machine
			}
		},
	}
	laxTargets(&options)
	return local.SiteOptions{Location: fleet.Location{Site: area + "-1", Area: area}, Options: options}
}

// replacePod ends a gate or a router, and starts one in its place that has a new name and an empty disk.
func replacePod(t *testing.T, pod *local.Process, end func(*local.Process)) {
	t.Helper()
	end(pod)
	pod.Edit(func(argv []string) []string {
		argv[slices.Index(argv, "--name")+1] += "-new"
		argv[slices.Index(argv, "--data-dir")+1] += "-new"
		if argv[1] == "gate" {
			argv = append(argv, "--machine-type", pod.Name)
		}
		return argv
	})
	require.NoError(t, pod.Start())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, pod.WaitReady(ctx))
}

// runsOf gives the machine of each of a request's runs, by its sim_request_id, from the engines' own records.
func runsOf(site *local.Cluster) map[int64][]int {
	runs := map[int64][]int{}
	for index, machine := range site.Machines {
		lines, _ := os.ReadFile(site.RecordPath(machine.Sim))
		for line := range strings.Lines(string(lines)) {
			if id := gjson.Get(line, "engine.id").Int(); id > 0 && gjson.Valid(line) && gjson.Get(line, "engine.step").Str == "start" {
				runs[id] = append(runs[id], index)
			}
		}
	}
	return runs
}

// keyedJobs are a few clients that each send one job after another, under keys of their own.
type keyedJobs struct {
	t      *testing.T
	client *openai.ChatCompletionService
	// begun is the job whose answer began last.
	begun atomic.Int64
	// stop returns once the last answer has ended. answers may then be read without mu.
	stop func()

	mu sync.Mutex
	// answers has an empty one for a job that was refused.
	answers map[int64]string
}

func startKeyedJobs(t *testing.T, site *local.Cluster) *keyedJobs {
	const clients = 8
	transport, err := resume.New(resume.Config{Routers: local.URLs(site.Routers)})
	require.NoError(t, err)
	j := &keyedJobs{t: t, answers: map[int64]string{}}
	j.client = officialClient("http://ebbgate", site.TenantKeys["jobs"], option.WithHTTPClient(&http.Client{Transport: transport}), option.WithMaxRetries(0))
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	j.stop = func() { cancel(); sending.Wait() }
	t.Cleanup(j.stop)
	for first := range int64(clients) {
		sending.Go(func() {
			for job := first + 1; ctx.Err() == nil && !t.Failed(); job += clients {
				answer := j.ask(job)
				j.mu.Lock()
				j.answers[job] = answer
				j.mu.Unlock()
			}
		})
	}
	return j
}

var simTag = regexp.MustCompile(`\.\w+`)

// ask returns a job's answer, which is sampled, so that a second one would differ. It returns none for a refusal.
func (j *keyedJobs) ask(job int64) string {
	key, tokens := fmt.Sprint("job-", job), 150+int(job%7)*15
	begin := sync.OnceFunc(func() { j.begun.Store(job) })
	whole, err := streamWhole(j.t.Context(), j.client, question("large", key), func(int) { begin() },
		simTokens(tokens), withKey(key), option.WithJSONSet("sim_sampled", true), option.WithJSONSet("sim_request_id", job))
	if refusal, ok := errors.AsType[*openai.Error](err); ok && refusal.StatusCode == http.StatusTooManyRequests || !assert.NoError(j.t, err, key) {
		return ""
	}
	text := whole.Choices[0].Message.Content
	assert.Equal(j.t, simTag.ReplaceAllString(simText("L", key, tokens), simTag.FindString(text)), text, key)
	return text
}
