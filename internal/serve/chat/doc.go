// Package chat is the OpenAI chat wire format, as routers and gates need it.
//
// A [Request] is checked against its endpoint's rule but not re-encoded, so fields that Ebbgate does
// not know reach the engine byte for byte. An [Answer] turns an engine's output into what the client
// receives, which is what the engine would have given it directly. One that is not streamed is the engine's reply (reply.go).
//
// Every streamed answer has two parts. The reasoning and text of its first choice
// are sent as they come, and any instance of the same model can go on from a
// [Progress]. Its tail is what no engine can continue from (a tool call, constrained
// output, other choices, the finish reason). That is held back until the answer
// is whole, so that it can run again unseen.
//
// An answer that has moved may take several calls to its engine, which calls.go chooses. It goes on from token ids if it can
// (ids.go, raw.go), or else as an unfinished message (message.go), or else afresh. joint.go fits each call's output to what the client has.
package chat
