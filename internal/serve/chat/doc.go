// Package chat is the OpenAI chat wire format, as routers and gates need it.
//
// A [Request] is checked against its endpoint's rule but not re-encoded, so fields that Ebbgate does
// not know reach the engine byte for byte. An [Answer] turns an engine's output
// into what the client receives.
//
// Every streamed answer has two parts. The reasoning and text of its first choice
// are sent as they come, and any instance of the same model can go on from a
// [Progress]. Its tail is what no engine can continue from (a tool call, constrained
// output, other choices, the finish reason). That is held back until the answer
// is whole, so that it can run again unseen.
package chat
