package dialect

import (
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/fields"
)

// The tools.
var (
	waitsForResult = fields.Ignore("a model ends its turn at every call, and the result may come in any later request")
	namedTool      = fields.Members{
		"name": requiredString, "description": fields.String, "defer_loading": fields.Bool, "allowed_callers": directCallers,
		"async": waitsForResult,
	}
	namedTools = fields.Variants{
		"function": fields.Object(namedTool, fields.Members{"parameters": fields.AnyObject, "strict": fields.Bool,
			"output_schema": fields.AnyObject}),
		"custom": fields.Object(namedTool, fields.Members{"format": fields.OneOf("type", fields.Variants{
			"text": fields.Object(), "grammar": fields.Object(fields.Members{"syntax": requiredString, "definition": requiredString}),
		})}),
	}
	localShell = fields.OneOf("type", fields.Variants{
		"local": fields.Object(fields.Members{"skills": fields.AnyArray}), "container_auto": hosted, "container_reference": hosted,
	})
	// webSearches are offered by Codex with every request, whatever the server. Beside tools that the client runs
	// they are left out, and the response says so in OmittedToolsField. Otherwise they are rejected.
	webSearches = fields.Each(fields.AnyObject, "web_search", "web_search_2025_08_26", "web_search_preview", "web_search_preview_2025_03_11")

	responsesTools = fields.List(fields.OneOf("type", namedTools, webSearches,
		fields.Each(hosted, "file_search", "mcp", "code_interpreter", "programmatic_tool_calling", "image_generation"),
		fields.Variants{
			"namespace": fields.Object(fields.Members{
				"name": requiredString, "description": fields.String, "tools": fields.List(fields.OneOf("type", namedTools)).Needed(),
			}),
			"local_shell": fields.Object(),
			"shell":       fields.Object(fields.Members{"allowed_callers": directCallers, "environment": localShell}),
			"apply_patch": fields.Object(fields.Members{"allowed_callers": directCallers}),
			"computer":    fields.Object(),
			"computer_use_preview": fields.Object(fields.Members{
				"display_width": fields.Number, "display_height": fields.Number, "environment": fields.String,
			}),
			"tool_search": fields.Object(fields.Members{
				"execution": fields.Word("server", "client"), "description": fields.String, "parameters": fields.AnyObject,
			}),
		}))

	toolByName  = fields.Object(fields.Members{"name": requiredString, "namespace": fields.String})
	toolChoices = fields.OneOf("type",
		fields.Each(toolByName, "function", "custom"),
		fields.Each(fields.Object(), "local_shell", "shell", "apply_patch", "computer", "computer_use", "computer_use_preview"),
		fields.Each(hosted, "web_search", "web_search_preview", "web_search_preview_2025_03_11",
			"file_search", "mcp", "code_interpreter", "programmatic_tool_calling", "image_generation"))
)

// The items of the input.
var (
	inputPart  = fields.Members{"prompt_cache_breakpoint": cacheHint}
	inputParts = fields.Variants{
		"input_text":  fields.Object(inputPart, fields.Members{"text": requiredString}),
		"input_image": fields.Object(inputPart, fields.Members{"image_url": requiredString, "detail": fields.String, "file_id": stored}),
		"input_file": fields.Object(inputPart, fields.Members{
			"file_data": requiredString, "filename": fields.String, "detail": fields.String, "file_id": stored,
			"file_url": fields.Reject("is an address that engines do not fetch: send file_data"),
		}),
	}
	outputParts = fields.Variants{
		"output_text": fields.Object(madeBySDK, fields.Members{
			"text":        requiredString,
			"annotations": fields.Ignore("they point from the text to its sources"), "logprobs": fields.Ignore("they only score the text"),
		}),
		"refusal": fields.Object(fields.Members{"refusal": requiredString}),
	}
	inputContent = blocks(inputParts, outputParts).Needed()
	textParts    = blocks(fields.Each(fields.Object(fields.Members{"text": requiredString}), "summary_text", "reasoning_text", "text"))

	anyItem = fields.Members{
		"id": fields.Ignore("it names a stored item"), "created_by": billing, "agent": hostedAgent,
		"status": fields.Ignore("the item's content shows how far it got"),
	}
	anyResult    = fields.Members{"status": fields.String}
	hostedAgent  = fields.Ignore("it tells apart agents that the server runs")
	anyCall      = fields.Members{"call_id": requiredString, "caller": directCaller}
	namedCall    = fields.Members{"name": requiredString, "namespace": fields.String, "async": waitsForResult}
	namedResult  = fields.Each(fields.Ignore("the call's id says which tool it was"), "name", "namespace")
	safetyChecks = fields.Ignore("only OpenAI's servers raise them")
	clientSearch = fields.Members{"call_id": requiredString, "execution": fields.Reject(chat.NeedsHosting, `"client"`)}

	messageItem = fields.Members{
		"role": fields.Word("user", "assistant", "system", "developer").Needed(), "content": inputContent,
		"phase": fields.Ignore("only OpenAI's models are shown it"),
	}
	textFormat = fields.OneOf("type", fields.Variants{
		"text": fields.Object(), "json_object": fields.Object(),
		"json_schema": fields.Object(fields.Members{
			"name": fields.String, "description": fields.String, "schema": fields.AnyObject, "strict": fields.Bool,
		}),
	})

	responsesItem = fields.OneOf("type",
		fields.Each(hosted, "file_search_call", "web_search_call", "image_generation_call", "code_interpreter_call",
			"mcp_list_tools", "mcp_approval_request", "mcp_approval_response", "mcp_call", "program", "program_output",
			"multi_agent_call", "multi_agent_call_output"),
		fields.Each(noCompacts, "compaction", "compaction_trigger"),
		fields.Each(fields.Object(anyItem, anyCall, anyResult, namedResult, fields.Members{"output": inputContent}),
			"function_call_output", "custom_tool_call_output"),
		fields.Variants{
			// With no type, an item is a message or a reference.
			"": fields.Object(anyItem, messageItem, fields.Members{
				"role": fields.Word(messageItem["role"].Words...), "content": blocks(inputParts, outputParts),
			}),
			"message":        fields.Object(anyItem, messageItem),
			"item_reference": fields.Object(fields.Members{"id": requiredString, "agent": hostedAgent}),
			"agent_message": fields.Object(anyItem, fields.Members{
				"author": requiredString, "recipient": requiredString,
				// Codex puts there what the model wrote, which only OpenAI's servers would have encrypted.
				"content": blocks(inputParts, fields.Variants{
					"encrypted_content": fields.Object(fields.Members{"encrypted_content": requiredString}),
				}).Needed(),
			}),
			"reasoning": fields.Object(anyItem, fields.Members{
				"summary": textParts, "content": textParts, "encrypted_content": fields.String,
			}),
			"function_call":    fields.Object(anyItem, anyCall, namedCall, madeBySDK, fields.Members{"arguments": requiredString}),
			"custom_tool_call": fields.Object(anyItem, anyCall, namedCall, fields.Members{"input": requiredString}),
			"local_shell_call": fields.Object(anyItem, anyCall, fields.Members{"action": fields.AnyObject.Needed()}),
			"local_shell_call_output": fields.Object(anyItem, anyResult, fields.Members{
				"id": fields.String, "call_id": fields.String, "output": requiredString,
			}),
			"shell_call": fields.Object(anyItem, anyCall, fields.Members{
				"action": fields.AnyObject.Needed(), "environment": fields.Ignore("the tool's definition says where it runs"),
			}),
			"shell_call_output": fields.Object(anyItem, anyCall, anyResult, fields.Members{
				"output": fields.AnyArray.Needed(), "max_output_length": fields.Ignore("it repeats the call's"),
			}),
			"apply_patch_call": fields.Object(anyItem, anyCall, fields.Members{"operation": fields.AnyObject.Needed()}),
			"apply_patch_call_output": fields.Object(anyItem, anyCall, fields.Members{
				"status": fields.Word("completed", "failed"), "output": fields.String,
			}),
			"computer_call": fields.Object(anyItem, anyCall, fields.Members{
				"action": fields.AnyObject, "actions": fields.AnyArray, "pending_safety_checks": safetyChecks,
			}),
			"computer_call_output": fields.Object(anyItem, anyCall, anyResult, fields.Members{
				"output": fields.OneOf("type", fields.Variants{
					"computer_screenshot": inputParts["input_image"], "input_image": inputParts["input_image"],
				}).Needed(),
				"acknowledged_safety_checks": safetyChecks,
			}),
			"tool_search_call":   fields.Object(anyItem, clientSearch, fields.Members{"arguments": fields.AnyObject.Needed()}),
			"tool_search_output": fields.Object(anyItem, anyResult, clientSearch, fields.Members{"tools": responsesTools.Needed()}),
			"additional_tools": fields.Object(anyItem, fields.Members{
				"tools": responsesTools.Needed(), "role": fields.Ignore("it is always developer"),
			}),
			"configuration_update": fields.Object(anyItem, fields.Members{
				"reasoning": fields.Object(fields.Members{"effort": fields.String}), "text": fields.Object(fields.Members{"format": textFormat}),
			}),
		})
)

var responsesRule = fields.Object(chatOnly,
	fields.Each(stored, "previous_response_id", "conversation", "prompt", "background_options"),
	fields.Each(billing, "service_tier", "access_programs", "client_metadata"),
	fields.Members{
		"model": requiredString, "stream": fields.Bool, "max_output_tokens": fields.Number,
		"temperature": fields.Number, "top_p": fields.Number, "top_logprobs": fields.Number,
		"user": fields.String, "safety_identifier": fields.String, "prompt_cache_key": fields.String, "metadata": fields.AnyObject,
		"instructions":        fields.String,
		"input":               fields.List(responsesItem).OrString().Needed(),
		"include":             fields.List(fields.String),
		"tools":               responsesTools,
		"parallel_tool_calls": fields.Bool,
		"tool_choice": fields.OneOf("type", toolChoices.Variants, fields.Variants{
			"allowed_tools": fields.Object(fields.Members{"mode": fields.Word("auto", "required"), "tools": fields.List(toolChoices).Needed()}),
		}).OrString("auto", "none", "required"),
		"text": fields.Object(fields.Members{"format": textFormat, "verbosity": fields.String}),
		"reasoning": fields.Object(fields.Members{
			"effort": fields.String, "summary": fields.String, "generate_summary": fields.String,
			"context": fields.Word("auto", "current_turn", "all_turns"),
			"mode":    fields.Reject("is a way of reasoning that engines do not have", `"standard"`),
		}),
		"prompt_cache_options": fields.Object(fields.Each(cacheHint, "mode", "ttl", "comparison_response_id"), fields.Members{
			"prewarm": fields.Reject("cannot be served: to fill a cache, ask for one token", "false"),
		}),
		"image": fields.Object(fields.Members{
			"context_compression": fields.Reject("is something that engines cannot do", `"auto"`, `"disabled"`),
		}),
		"prompt_cache_retention": cacheHint,
		"store":                  fields.Ignore("it only allows a later request to refer to this one, which is then rejected"),
		"truncation":             fields.Ignore("a prompt that does not fit is rejected, never cut"),
		"max_tool_calls":         fields.Ignore("it limits only tools that the server runs"),
		"stream_options":         fields.Ignore("it only pads or times a stream's events"),
		"background":             fields.Reject(chat.NeedsState, "false"),
		"context_management":     fields.Reject(noCompacts.Why, "[]"),
		"multi_agent":            fields.Reject("needs agents on the server, and Ebbgate runs none", `{"enabled":false}`),
		"moderation":             chat.NoModeration,
	}).AndOthers()
