//go:build long

package audit

import (
	"fmt"
	"strings"
)

// checkText checks every token, also of an answer that broke off.
func (c *checker) checkText(name string, request *Request, answer *Answer) {
	text, whole := answer.Text, answer.Outcome == Completed
	if whole {
		call := strings.TrimSuffix(strings.TrimPrefix(answer.Arguments, `{"text":"`), `"}`)
		text += call
		got := [3]int{strings.Count(answer.Reasoning, " "), strings.Count(text, " "), strings.Count(call, " ")}
		if want := [3]int{request.ReasoningTokens, request.OutputTokens, request.CallTokens}; got != want {
			c.breach("wrong_length", "%s: %v tokens of reasoning, answer and call, in place of %v", name, got, want)
		}
	}
	tag := request.Tag
	if request.Sampled {
		first, _, _ := strings.Cut(answer.Reasoning+text, " ")
		_, tag, _ = strings.Cut(first, ".")
	}
	c.checkTokens(name, answer.Reasoning, "R", tag)
	if text == "" && answer.Vectors == 0 {
		return
	}
	pool := request.Class
	if text != "" {
		c.checkTokens(name, text, text[:1], tag)
		pool = map[string]string{"L": "large", "S": "small"}[text[:1]]
	}
	if pool == "" || !request.mayUse(pool) || len(answer.Models) != 1 || !strings.Contains(answer.Models[0], pool) {
		c.breach("misrouted", "%s: class %s, pool %q, models %v", name, request.Class, pool, answer.Models)
	}
	if request.Class == "flex" && pool == "small" {
		c.Counts["flex served small"]++
	}
}

func (q *Request) mayUse(pool string) bool {
	if q.Class == "flex" {
		return pool == "large" || q.Tenant != neverDowngraded
	}
	return pool == q.Class
}

func (c *checker) checkTokens(name, text, letter, tag string) {
	if text == "" {
		return
	}
	for k, token := range strings.Split(strings.TrimSuffix(text, " "), " ") {
		if want := fmt.Sprintf("%s%d.%s", letter, k, tag); token != want {
			c.breach("wrong_token", "%s: %q in place of %q", name, token, want)
			return
		}
	}
}

func (c *checker) checkFraming(name string, request *Request, answer *Answer) {
	got := [4]int{len(answer.IDs), answer.Roles, answer.Finishes, answer.Vectors}
	want := [4]int{1, 1, 1, 0}
	switch request.API {
	case Completions:
		want = [4]int{1, 0, 1, 0}
	case Embeddings:
		want = [4]int{0, 0, 0, 1}
	default:
	}
	if got != want {
		c.breach("bad_framing", "%s: %v ids, roles, finish reasons and vectors, in place of %v", name, got, want)
	}
	if answer.ReasonedAfterText {
		c.breach("bad_framing", "%s: reasoning came, or started again, after the text had begun", name)
	}
	usage := (Usage{request.PromptTokens, request.tokens()})
	if len(answer.Usages) != 1 || answer.Usages[0] != usage {
		c.breach("wrong_usage", "%s: %v in place of %v", name, answer.Usages, usage)
	}
}
