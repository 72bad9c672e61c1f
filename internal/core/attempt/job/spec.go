package job

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Spec is what a router knows of a request as it arrives. The shell fills it in, and may read it between steps.
type Spec struct {
	Class *fleet.Class
	// Adapter names the LoRA adapter that it asks for, if any.
	Adapter string
	// PromptTokens is an estimate. MaxTokens is 0 for no bound, and Choices 0 for one.
	PromptTokens, MaxTokens, Choices int
	// Batch is set if PromptTokens is the sum of several prompts.
	Batch bool
	// Prompts is how many of them share out the choices.
	Prompts int
	// NoHandover is set if the engine that answers must read the prompt itself.
	NoHandover bool
	// Chain names the prompt's prefixes.
	Chain prefix.Chain
	// Traits, Conversation, Turns, Returning and NeverDowngrade are place.Request's.
	Traits                    estimate.Traits
	Conversation              uint64
	Turns                     *[]uint64
	Returning, NeverDowngrade bool
	Tenant                    admit.Tenant
	// MayRunIn is the API key's setting when the request came. MayRunInNow, if set, narrows it whenever the prompt could leave. It must not wait.
	MayRunIn    fleet.Residency
	MayRunInNow func() fleet.Residency
	// KeyAlias stands for the API key at other sites.
	KeyAlias string
	// Seal stands for a private key and its body at other sites, which keep its run for a Join with the same. BodyBytes is what a Forward carries.
	Seal      uint64
	BodyBytes int
	// MayWaitS is the API key's setting, or 0 to take the class's. AgeS is how long ago its client first sent it to any router.
	MayWaitS, AgeS float64
	// OnTurn tells the shell of a queued request that its turn has come. It must not wait.
	OnTurn func()
	// Cap is the API key's cap of concurrent requests, or 0.
	Cap int
	// Key is zero for a request with no idempotency key. Digest identifies its body.
	Key    wire.Key
	Digest uint64
	// Unscoped, if set, is what the table gave in place of the scope of a caller's key, so that Key is only a guess.
	Unscoped *keytable.Result
	// Try is what its client calls it.
	Try wire.Try
	// Repeated is set if the client says that an earlier try may have started work.
	Repeated bool
	// Screened is set if the router found CPU for the request before reading it, so that it is not drawn for twice.
	Screened bool
	// NeverResumes is set if its client is known not to go on from a broken stream.
	NeverResumes bool
	// HomeContextTokens has each pool's longest context at the site that a client has left for this one, if it has.
	HomeContextTokens map[fleet.Pool]int
	// WaitedS is how long the client says that it has gone without a token: for a repeat, or at routers that were busy.
	WaitedS float64
	// BlindS is how long the client says that the key table has not answered its earlier tries.
	BlindS float64
	// UnreadS is how long it lay on the router's host before it was begun, as in a stall. That counts only toward its being late.
	UnreadS float64
	// ClientQueue, if set, reads the present wait in the network between the router and this client. It must not wait.
	// A request that cannot be refused pauses while that path is congested, so a reading from its arrival would hold it for good.
	ClientQueue func() reach.Queue
	// Placer, if set, searches in place of the router's.
	Placer local.Placer
}

// Keyed reports whether the request has an idempotency key.
func (s *Spec) Keyed() bool { return s.Key != wire.Key{} }
