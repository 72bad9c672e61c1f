package record

import (
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// The two common records are written by hand, as encoding/json would write them. Its reflection took 5% of a virtual drill.

// text is a line so far. Each of its methods adds some punctuation and a value.
type text []byte

func (t text) word(before, value string) text { return append(append(t, before...), value...) }

func (t text) whole(before string, value int) text {
	return strconv.AppendInt(append(t, before...), int64(value), 10)
}

func (t text) id(before string, value uint64) text {
	return strconv.AppendUint(append(t, before...), value, 10)
}

func (t text) real(before string, value float64) text {
	return strconv.AppendFloat(append(t, before...), value, 'f', -1, 64)
}

func (t text) unlessZero(before string, value int) text {
	if value == 0 {
		return t
	}
	return t.whole(before, value)
}

func (e *Engine) appendLine(t text) text {
	t = t.real(`{"engine":{"at_s":`, e.AtS).word(`,"step":"`, string(e.Step)).id(`","id":`, e.RequestID)
	t = t.word(`,"pool":"`, e.Pool.String()).whole(`","index":`, e.Index)
	if e.Site != "" { // a site's name needs no escaping
		t = append(t.word(`,"site":"`, e.Site), '"')
	}
	if e.Worker {
		t = append(t, `,"worker":true`...)
	}
	t = t.unlessZero(`,"cached_tokens":`, e.CachedTokens).unlessZero(`,"loaded_tokens":`, e.LoadedTokens)
	if e.Evicted {
		t = append(t, `,"evicted":true`...)
	}
	t = t.unlessZero(`,"prompt_tokens":`, e.PromptTokens)
	t = t.unlessZero(`,"prefix_tokens":`, e.PrefixTokens).unlessZero(`,"output_tokens":`, e.OutputTokens)
	if e.Handed {
		t = append(t, `,"handed":true`...)
	}
	if e.Decoder != nil {
		t = t.whole(`,"decoder":`, *e.Decoder)
	}
	return append(t, "}}\n"...)
}

// ordinary reports whether a request has only what appendLine writes.
func (r *Request) ordinary() bool {
	return r.Retries == nil && r.Sites == nil && r.Hops == nil && r.Error == "" && !r.CallersKey &&
		r.Code|r.Repeated|r.Skipped|r.Foreign|r.Garbled|r.Restarts == 0
}

func (r *Request) appendLine(t text) text {
	t = t.id(`{"request":{"id":`, r.ID).word(`,"class":"`, r.Class.String()).whole(`","prompt_tokens":`, r.PromptTokens)
	if r.Turn {
		t = append(t, `,"turn":true`...)
	}
	if r.MayRunIn != larkspur.InSite {
		t = append(t.word(`,"may_run_in":"`, r.MayRunIn.String()), '"')
	}
	if r.MayWaitS != 0 {
		t = t.real(`,"may_wait_s":`, r.MayWaitS)
	}
	t = t.whole(`,"want_tokens":`, r.WantTokens)
	t = t.unlessZero(`,"reasoning_tokens":`, r.ReasoningTokens).unlessZero(`,"held_tokens":`, r.HeldTokens)
	t = t.real(`,"sent_s":`, r.SentS).real(`,"end_s":`, r.EndS).whole(`,"router":`, r.Router)
	t = t.word(`,"outcome":"`, string(r.Outcome)).word(`","pool":"`, r.Pool.String()).whole(`","tokens":`, r.Tokens)
	t = t.real(`,"first_s":`, r.FirstS).real(`,"last_s":`, r.LastS).real(`,"max_gap_s":`, r.MaxGapS).real(`,"pace_s":`, r.PaceS)
	return append(t, "}}\n"...)
}
