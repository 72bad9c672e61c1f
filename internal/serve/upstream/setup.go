package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"regexp"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// An engine's setup is what else decides its answers, beside the weights that it lists: vLLM's chat template, and the
// adapters that llama.cpp applies to every request. Those questions can wait behind the engine's work, so only probes ask them.

// setupPatience keeps a busy engine's probe from timing out. The engine's earlier answers then stand.
const setupPatience = 500 * time.Millisecond

// setup has an engine's last answer to each question, since it last failed to list its models.
type setup struct {
	mu    sync.Mutex
	facts map[string]string
}

// update takes new answers, or nil to forget all. It returns a digest of what is known.
func (s *setup) update(found map[string]string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for question, fact := range s.facts {
		if _, answered := found[question]; !answered && found != nil {
			found[question] = fact
		}
	}
	if s.facts = found; len(found) == 0 {
		return ""
	}
	facts, _ := json.Marshal(found) // strings always can be, and the keys come in order
	return digest(gjson.ParseBytes(facts))
}

func (s *setup) known() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.facts != nil
}

// readSetup returns a digest of the engine's setup, or nothing if it shows none. A template changes only with the engine's process,
// so that is asked for only if mayHaveRestarted.
func (e *Engine) readSetup(ctx context.Context, model string, mayHaveRestarted bool) (string, error) {
	known, found := e.setup.known(), map[string]string{}
	if known {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, setupPatience)
		defer cancel()
	}
	var err error
	switch {
	case e.madeBy(vLLM) && (mayHaveRestarted || !known):
		err = e.renderSamples(ctx, model, found)
	case e.madeBy(sgLang) && (mayHaveRestarted || !known): // these change no answer, so they are not in the digest
		err = e.readSGLangSettings(ctx)
	case e.madeBy(llamaCpp):
		var page []byte
		page, err = retryBroken(ctx, func() ([]byte, error) { return e.get(ctx, "/lora-adapters") })
		if list := gjson.ParseBytes(page); err == nil && list.IsArray() {
			found["adapters"] = list.Get("#.[path,scale]").Raw
		}
	}
	if _, answered := errors.AsType[*chat.Error](err); err != nil && !answered && !known {
		return "", err
	}
	return e.setup.update(found), nil
}

// sampleChats have each kind of turn, and thinking in both settings. A template may reject some.
var sampleChats = map[string]fields{
	"question": {"messages": []fields{ping}},
	"turns": {
		"messages":             []fields{{"role": "system", "content": phrase}, ping, saying(spaced), ping},
		"chat_template_kwargs": fields{"enable_thinking": false, "thinking": false},
	},
	"tools": {
		"messages": []fields{ping, sampleCall, sampleResult},
		"tools":    []fields{{"type": "function", "function": fields{"name": "f", "description": word, "parameters": fields{"type": "object"}}}},
	},
}

const datePart = `(\d|[ ,./:-]|\b(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*)*`

// date matches the day that some templates print. Midnight must not make a new revision.
var date = regexp.MustCompile(datePart + `20\d\d` + datePart)

func (e *Engine) renderSamples(ctx context.Context, model string, found map[string]string) error {
	for name, sample := range sampleChats {
		request := maps.Clone(sample)
		request["model"], request["return_token_strs"] = model, true
		reply, err := e.post(ctx, "/tokenize", request)
		if _, answered := errors.AsType[*chat.Error](err); err != nil && !answered {
			return err
		}
		if prompt := chat.SpellPrompt(reply); prompt != "" {
			found[name] = date.ReplaceAllString(prompt, "")
		}
	}
	return nil
}
