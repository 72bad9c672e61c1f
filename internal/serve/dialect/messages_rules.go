package dialect

import (
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

var (
	hosted     = fields.Reject(chat.NeedsHosting)
	stored     = fields.Reject(chat.NeedsState)
	noCompacts = fields.Reject("would have the server shorten the conversation, which only the client can do here")
	// directCaller is for whoever may call a tool, or did. Any caller but the model is code that the server runs.
	directCaller   = fields.Reject(chat.NeedsHosting, `{"type":"direct"}`)
	directCallers  = fields.Reject(chat.NeedsHosting, `["direct"]`)
	requiredString = fields.String.Needed()
)

// The blocks of a message.
var (
	cacheable   = fields.Members{"cache_control": cacheHint}
	noCitations = fields.Members{"citations": fields.Reject("asks for citations, which engines do not make", "{}", `{"enabled":false}`)}
	base64Data  = fields.Object(fields.Members{"data": requiredString, "media_type": requiredString})

	textBlocks = fields.Variants{"text": fields.Object(cacheable, madeBySDK, fields.Members{
		"text": requiredString, "citations": fields.Ignore("they point into documents that the model is given"),
	})}
	imageBlocks = fields.Variants{"image": fields.Object(cacheable, fields.Members{
		"source": fields.OneOf("type", fields.Variants{
			"base64": base64Data, "url": fields.Object(fields.Members{"url": requiredString}), "file": stored,
		}).Needed(),
		"transformations": fields.Reject("cannot be kept to: engines scale an image as their model needs", "{}",
			`{"oversized_image":"downsize"}`),
	})}
	documentBlocks = fields.Variants{
		"document": fields.Object(cacheable, noCitations, fields.Members{
			"title": fields.String, "context": fields.String,
			"source": fields.OneOf("type", fields.Variants{
				"base64":  base64Data,
				"text":    fields.Object(fields.Members{"data": requiredString, "media_type": fields.Ignore("it is always text/plain")}),
				"content": fields.Object(fields.Members{"content": blocks(textBlocks, imageBlocks).Needed()}),
				"url":     fields.Reject("engines do not fetch for a document: send its data"),
				"file":    stored,
			}).Needed(),
		}),
		"search_result": fields.Object(cacheable, noCitations, fields.Members{
			"title": requiredString, "source": requiredString, "content": blocks(textBlocks).Needed(),
		}),
	}
	resultBlocks = fields.Variants{"tool_result": fields.Object(cacheable, fields.Members{
		"tool_use_id": requiredString, "is_error": fields.Bool, "status": fields.Word("running", "completed", "failed"),
		"toolset_name": fields.Ignore("the call's id says which tool it was"),
		"content": blocks(textBlocks, imageBlocks, documentBlocks, fields.Variants{
			"tool_reference": fields.Object(cacheable, fields.Members{"tool_name": requiredString}),
			"browser_state":  fields.Object(cacheable, fields.Members{"tabs": fields.AnyArray, "state_changes": fields.AnyArray}),
		}),
	})}
	assistantBlocks = fields.Variants{
		"tool_use": fields.Object(cacheable, fields.Members{
			"id": requiredString, "name": requiredString, "input": fields.AnyObject.Needed(), "toolset_name": fields.String, "caller": directCaller,
		}),
		"thinking":          fields.Object(cacheable, fields.Members{"thinking": requiredString, "signature": fields.String}),
		"redacted_thinking": fields.Ignore("only Anthropic's models can read it"),
		"fallback":          fields.Ignore("it is never shown to a model"),
	}
	toolReferences = fields.Variants{
		"tool_reference": fields.Object(fields.Members{"name": requiredString}), "mcp_tool_reference": hosted, "mcp_toolset_reference": hosted,
	}
	toolChangeBlocks = fields.Variants{
		"tool_addition": fields.Object(cacheable, fields.Members{"tool": fields.OneOf("type", toolReferences, fields.Variants{
			"tool_definition": fields.Object(fields.Members{"definition": messagesTool.Needed()}),
		}).Needed()}),
		"tool_removal": fields.Object(cacheable, fields.Members{"tool": fields.OneOf("type", toolReferences).Needed()}),
	}
	// otherBlocks are rejected in any message whose role does not list them.
	otherBlocks = fields.OneOf("type",
		fields.Each(fields.Reject("has no place in a message with this role"), "image", "document", "search_result", "tool_result",
			"tool_use", "thinking", "redacted_thinking", "fallback", "tool_addition", "tool_removal"),
		fields.Each(hosted, "server_tool_use", "web_search_tool_result", "web_fetch_tool_result", "advisor_tool_result",
			"code_execution_tool_result", "bash_code_execution_tool_result", "text_editor_code_execution_tool_result",
			"tool_search_tool_result", "mcp_tool_use", "mcp_tool_result", "mcp_tool_listing"),
		fields.Variants{"container_upload": stored, "compaction": noCompacts}).Variants

	messagesTurn = fields.OneOf("role", fields.Variants{
		"user": fields.Object(fields.Members{
			"content": blocks(otherBlocks, textBlocks, imageBlocks, documentBlocks, resultBlocks).Needed(),
		}),
		"assistant": fields.Object(fields.Members{"content": blocks(otherBlocks, textBlocks, assistantBlocks).Needed()}),
		"system": fields.Object(fields.Members{
			"content":       blocks(otherBlocks, textBlocks, toolChangeBlocks),
			"clear_at":      fields.Word("never", "next_user_message"),
			"output_config": fields.Object(fields.Members{"effort": fields.String}),
		}),
	})
)

func blocks(sets ...fields.Variants) fields.Rule {
	return fields.List(fields.OneOf("type", sets...)).OrString()
}

// The tools.
var (
	toolSettings = fields.Members{
		"name": requiredString, "strict": fields.Bool, "defer_loading": fields.Bool, "input_examples": fields.AnyArray,
		"allowed_callers": directCallers, "cache_control": cacheHint,
	}
	customTool = fields.Object(toolSettings, fields.Members{
		"description": fields.String, "input_schema": fields.AnyObject,
		"eager_input_streaming": fields.Ignore("it only says when a call's pieces are sent"),
	})
	hostedSearch = fields.Object(fields.Each(fields.Ignore("in place of a search, every deferred tool is offered at once"),
		"name", "strict", "defer_loading", "input_examples", "allowed_callers", "cache_control"))

	messagesTool = fields.OneOf("type",
		fields.Each(hosted, "web_search", "web_fetch", "code_execution", "advisor", "mcp_toolset"),
		fields.Variants{
			"": customTool, "custom": customTool,
			"bash":        fields.Object(toolSettings),
			"memory":      fields.Object(toolSettings),
			"wait":        fields.Object(toolSettings, fields.Members{"max_wait_seconds": fields.Number}),
			"text_editor": fields.Object(toolSettings, fields.Members{"max_characters": fields.Number}),
			"computer": fields.Object(toolSettings, fields.Members{
				"display_width_px": fields.Number, "display_height_px": fields.Number, "display_number": fields.Number, "enable_zoom": fields.Bool,
			}),
			"computer_toolset": toolsetRule(computerToolset), "browser_toolset": toolsetRule(browserToolset),
			"tool_search_tool_regex": hostedSearch, "tool_search_tool_bm25": hostedSearch,
		})

	oneCall = fields.Members{"disable_parallel_tool_use": fields.Bool}
)

func toolsetRule(tools []tool) fields.Rule {
	configs := fields.Members{}
	for _, tool := range tools {
		configs[tool.name] = fields.Object(fields.Members{"enabled": fields.Bool, "defer_loading": fields.Bool})
	}
	return fields.Object(cacheable, fields.Members{"configs": fields.Object(configs)})
}

// The request.
var (
	thinkingSettings = fields.Members{
		"display":       fields.Word("summarized", "omitted", "updates"),
		"block_binding": fields.Ignore("no thinking is tied to one conversation"),
	}
	outputFormat = fields.OneOf("type", fields.Variants{"json_schema": fields.Object(fields.Members{"schema": fields.AnyObject.Needed()})})
	contextEdit  = fields.OneOf("type", fields.Variants{
		"clear_thinking": fields.Object(fields.Members{"keep": fields.OneOf("type", fields.Variants{
			"all": fields.Object(), "thinking_turns": fields.Object(fields.Members{"value": fields.Number.Needed()}),
		}).OrString("all")}),
		"clear_tool_uses": noCompacts, "compact": noCompacts,
	})

	// countRule is that of count_tokens, which has no cap.
	countRule = fields.Object(chatOnly,
		fields.Each(stored, "container", "thread"),
		fields.Each(fields.Ignore("it says only how long Anthropic's servers may take"), "server_timeout_minutes"),
		fields.Each(billing, "service_tier", "speed", "inference_geo", "billing_policy", "diagnostics"),
		fields.Each(fields.Ignore("it applies only when Anthropic's policy refuses a request"), "fallbacks", "fallback_credit_token"),
		fields.Members{
			"model": requiredString, "stream": fields.Bool, "max_tokens": fields.Number,
			"temperature": fields.Number, "top_p": fields.Number, "top_k": fields.Number, "stop_sequences": fields.List(fields.String),
			"system":   blocks(textBlocks),
			"messages": fields.List(messagesTurn).Needed(),
			"tools":    fields.List(messagesTool),
			"tool_choice": fields.OneOf("type", fields.Variants{
				"auto": fields.Object(oneCall), "any": fields.Object(oneCall), "none": fields.Object(oneCall),
				"tool": fields.Object(oneCall, fields.Members{"name": requiredString}),
			}),
			"thinking": fields.OneOf("type", fields.Variants{
				"enabled":  fields.Object(thinkingSettings, fields.Members{"budget_tokens": fields.Number}),
				"adaptive": fields.Object(thinkingSettings), "between_tools": fields.Object(), "disabled": fields.Object(),
			}),
			"output_config": fields.Object(fields.Members{
				"effort": fields.String, "format": outputFormat, "task_budget": fields.Reject("is a budget that engines do not keep"),
			}),
			"output_format":        outputFormat,
			"context_management":   fields.Object(fields.Members{"edits": fields.List(contextEdit)}),
			"metadata":             fields.Object(fields.Members{"user_id": fields.String}),
			"chat_template_kwargs": fields.Object().AndOthers(),
			"cache_control":        cacheHint,
			"stream_options":       fields.Ignore("a stream always has its usage"),
			"resumption":           fields.Reject(chat.NeedsState, `{"type":"disabled"}`),
			"mcp_servers":          fields.Reject(chat.NeedsHosting, "[]"),
			"compaction":           noCompacts,
		}).AndOthers()

	messagesRule = fields.Object(countRule.Members, fields.Members{"max_tokens": fields.Number.Needed()}).AndOthers()
)
