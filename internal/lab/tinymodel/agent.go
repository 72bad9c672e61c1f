package tinymodel

import (
	"io"
	"strings"
)

// The agent model says Plan and calls a tool. Once the tool has answered, it says Report. Each character is a token.
var (
	Plan   = characters('倀', 120)
	Report = characters('儀', 120)
)

// agentContextTokens has room for what coding agents send, and for the answers that they allow.
const agentContextTokens = 1 << 17

// agentTemplate has Qwen's form of tool calls, and like Qwen 3.5's it rejects a system message that is not the first.
// It shows only the end of each message, so that one CPU core reads an agent's prompt at once.
// The model's answer depends on the prompt's last token, which is a tab once a tool has answered.
const agentTemplate = `{%- set ns = namespace(answered=false) -%}
{%- if tools -%}{{ '<|im_start|>system\n<tools>' }}
{%- for tool in tools -%}{{ '\n' + tool.function.name }}{%- endfor -%}{{ '\n</tools><|im_end|>\n' }}{%- endif -%}
{%- for m in messages -%}
{%- if m.role == 'system' and not loop.first -%}{{ raise_exception('System message must be at the beginning.') }}{%- endif -%}
{%- if m.role == 'tool' -%}{%- set ns.answered = true -%}{%- endif -%}
{{ '<|im_start|>' + m.role + '\n' + (m.content or '')[-400:] }}
{%- for call in m.tool_calls or [] -%}
{{ '<tool_call>\n{"name": "' + call.function.name + '", "arguments": ' + (call.function.arguments | tojson) + '}\n</tool_call>' }}
{%- endfor -%}{{ '<|im_end|>\n' }}
{%- endfor -%}
{%- if add_generation_prompt -%}{{ '<|im_start|>assistant\n' }}{%- if ns.answered -%}{{ '\t' }}{%- endif -%}{%- endif -%}`

// WriteAgent writes a model that calls one tool, with arguments that are a JSON object.
func WriteAgent(w io.Writer, tool, arguments string) error {
	m := newModel()
	m.say(normal, "\n")
	m.say(normal, strings.Split(Plan, "")...)
	m.say(tag, "<tool_call>")
	m.say(normal, "\n"+`{"name": "`+tool+`", "arguments": `, arguments+"}\n")
	m.say(tag, "</tool_call>")
	m.goTo(endOfTurn)
	m.say(normal, "\t")
	m.say(normal, strings.Split(Report, "")...)
	m.goTo(endOfTurn)
	return m.write(w, agentTemplate, agentContextTokens, 1)
}

// characters returns so many different ones.
func characters(first rune, count int) string {
	text := make([]rune, count)
	for i := range text {
		text[i] = first + rune(i)
	}
	return string(text)
}
