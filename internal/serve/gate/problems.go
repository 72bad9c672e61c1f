package gate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

const (
	// unreadScrapes in a row are more than a busy engine's hiccup.
	unreadScrapes = 3
	// blankRuns in a row that gave nothing are named for blankRunsS after the last, even if the engine passes its canaries.
	blankRuns, blankRunsS = 8, 60.0
)

// symptoms are what is wrong with an engine that may still take work. The instance's mutex guards them.
type symptoms struct {
	// scrapeErr is why the last failedScrapes have failed.
	scrapeErr     error
	failedScrapes int
	// blanks counts the runs in a row that gave nothing. The last ended at blankS, on the awake clock.
	blanks int
	blankS float64
	// rejections counts the requests that the engine has called invalid since it last served one.
	rejections int
	// uncounted is set if the engine lacks the metrics that observing needs.
	uncounted bool
	// These are on the awake clock. Until then, a worker is taken to have no KV connector, and a decoder to make other prompts than its workers.
	noConnectorUntilS, otherPromptUntilS float64
	// Until stallsUntilS, status says that a prompt was turned away since it would have stopped the engine's answers.
	stallsUntilS float64
	// isolationErr is why the last try of an isolation proof did not end it.
	isolationErr error
}

func (s *symptoms) scraped(err error) {
	if s.scrapeErr, s.failedScrapes = err, s.failedScrapes+1; err == nil {
		s.failedScrapes = 0
	}
}

// ended takes a run that its engine was sent.
func (s *symptoms) ended(nowS float64, served bool) {
	if s.blanks, s.blankS = s.blanks+1, nowS; served {
		s.blanks, s.rejections = 0, 0
	}
}

// rejected takes a request that the engine has called invalid. Its client is told at once, but a few in a row put the engine in doubt.
func (in *instance) rejected() {
	const doubtful = 2
	in.update(func(now core.Now) {
		if in.symptoms.rejections++; in.symptoms.rejections%doubtful == 0 {
			in.state.Doubt(now)
		}
	})
}

// noteLongPrompt takes a proposal that has been turned down. The caller holds mu.
func (in *instance) noteLongPrompt(now core.Now, proposal *wire.Proposal) {
	const namedS = 600
	if !in.engine.ReadsPromptsFirst() || in.account.Len() == 0 {
		return
	}
	readS := in.spec.Profile.PrefillS(float64(proposal.PromptTokens))
	if slices.ContainsFunc(*in.gate.classes.Load(), func(class fleet.Class) bool { return class.Name == proposal.Class && readS > class.MaxGapS }) {
		in.symptoms.stallsUntilS = now.AwakeS + namedS
	}
}

// Problems says, for status, which engines take less work than they should, and why.
func (g *Gate) Problems() (problems []string) {
	for _, in := range g.instances {
		// Status names the gate, and joins the gates whose problems read the same.
		subject := "engine " + strings.TrimPrefix(in.name(), g.Identity.Name+"/")
		in.mu.Lock()
		for _, problem := range in.problems() {
			problems = append(problems, fmt.Sprintf("%s %.400s", subject, problem))
		}
		in.mu.Unlock()
	}
	return problems
}

// problems each finish a sentence about the engine. The caller holds mu.
func (in *instance) problems() (found []string) {
	if state := in.state.Health(); state == health.Unknown {
		return nil
	} else if state != health.Up {
		return []string{"takes no work: " + in.whyOut().Error()}
	}
	s := &in.symptoms
	if s.uncounted {
		found = append(found, "is not observed: "+upstream.ErrNoTallies.Error())
	}
	if s.failedScrapes >= unreadScrapes {
		found = append(found, "has metrics that cannot be read, so hangs and other senders' work show late or never: "+s.scrapeErr.Error())
	}
	if in.state.Buffered() {
		found = append(found, "has its streams held back in blocks, which makes tokens late: turn off buffering in any proxy between it and its gate")
	}
	if s.blanks >= blankRuns && in.gate.Strain.AwakeS() < s.blankS+blankRunsS {
		found = append(found, fmt.Sprintf("answers the gate's own requests, but gave no output for its last %d or more clients' requests", blankRuns))
	}
	if in.gate.Strain.AwakeS() < s.noConnectorUntilS {
		found = append(found, "gets no prompts, since it read one and did not offer the context: start it with --kv-transfer-config and NixlConnector")
	}
	if in.transfersStall(in.gate.now()) {
		found = append(found, "gets no prompts, since a fetch from it has stalled: restart it, or the decoder that waits, if that lasts")
	}
	if in.gate.Strain.AwakeS() < s.stallsUntilS && in.engine.ReadsPromptsFirst() {
		found = append(found, "takes long prompts only while it has no answers, since it would stop those to read one: start it with --enable-mixed-chunk")
	}
	if in.engine.CacheOwnerUnknown() {
		found = append(found, "reads every prompt whole, since its gate does not know whose prompts it has cached: restart the engine if it serves only one API key")
	}
	if in.connector.Load().uncounted.Load() {
		found = append(found, "reads its prompts itself, since only its metrics could show that no fetch was lost: start it without --disable-log-stats")
	}
	if in.lacksConnector() {
		found = append(found, "reads its prompts itself, since it cannot fetch them from prefill workers: start it with --kv-transfer-config and NixlConnector")
	}
	if in.gate.Strain.AwakeS() < s.otherPromptUntilS {
		found = append(found, "counts other prompt tokens than a prefill worker, and so cannot use its contexts: give both the same tokenizer and chat template")
	}
	if in.fetches.lost > 0 {
		found = append(found, "takes no work: "+in.whyLost().Error())
	}
	return slices.Concat(found, in.isolationProblems(), in.fetches.problems(in.gate.Strain.AwakeS()), in.groupProblems(), in.adapterProblems())
}

func (in *instance) adapterProblems() (found []string) {
	var missing []string
	for _, class := range *in.gate.classes.Load() {
		for _, name := range class.Adapters {
			if class.Allows(in.spec.Pool.Served()) && class.AllowsModel(in.spec.Model) && !slices.Contains(in.adapters.listed, name) {
				missing = append(missing, name)
			}
		}
	}
	if len(missing) > 0 {
		found = append(found, "gets no requests for the adapters that it has not loaded: "+strings.Join(missing, ", "))
	}
	if proved := in.proved.Load(); len(in.adapters.listed) > 0 && !proved.adaptersKnown && proved.adaptersTried != nil {
		found = append(found, "lists adapters but is not seen to apply them, so it gets none of their requests: "+strings.Join(in.adapters.listed, ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(in.adapters.failing)) {
		found = append(found, fmt.Sprintf("gets no requests for the adapter %s, which fails: %v", name, in.adapters.failing[name]))
	}
	return found
}
