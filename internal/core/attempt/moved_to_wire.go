package attempt

import "github.com/ebbgate/ebbgate/internal/core/wire"

//revive:disable:exported These have moved to package wire, which documents them. They go once nothing uses them.

type (
	Key      = wire.Key
	RunID    = wire.RunID
	Try      = wire.Try
	Handle   = wire.Handle
	Model    = wire.Model
	Proposal = wire.Proposal
	Reply    = wire.Reply
	Pointer  = wire.Pointer
	Attach   = wire.Attach
	Streamer = wire.Streamer
	Attached = wire.Attached
	Extent   = wire.Extent
	Fate     = wire.Fate
	Decoder  = wire.Decoder
	Forward  = wire.Forward
	Verdict  = wire.Verdict
	Join     = wire.Join
	Harm     = wire.Harm
	Census   = wire.Census
	Outcome  = wire.Outcome
	End      = wire.End
)

const (
	TenantAt           = wire.TenantAt
	Joined             = wire.Joined
	Void               = wire.Void
	Diverged           = wire.Diverged
	Lost               = wire.Lost
	Silent             = wire.Silent
	Held               = wire.Held
	OtherBody          = wire.OtherBody
	KeepS              = wire.KeepS
	TakeOverS          = wire.TakeOverS
	HomeCopies         = wire.HomeCopies
	WindowBytes        = wire.WindowBytes
	LinksPerPeer       = wire.LinksPerPeer
	PeerPingS          = wire.PeerPingS
	LeastPeerSilenceS  = wire.LeastPeerSilenceS
	UrgentPeerSilenceS = wire.UrgentPeerSilenceS
	MostPeerSilenceS   = wire.MostPeerSilenceS
	CensusS            = wire.CensusS
	Completed          = wire.Completed
	Cancelled          = wire.Cancelled
	Overloaded         = wire.Overloaded
	Busy               = wire.Busy
	Unavailable        = wire.Unavailable
	Rejected           = wire.Rejected
	KeyReused          = wire.KeyReused
	Interrupted        = wire.Interrupted
	Failed             = wire.Failed
	CutOffReason       = wire.CutOffReason
	StoppingReason     = wire.StoppingReason
)

var (
	NewHandle = wire.NewHandle
	PlaceOf   = wire.PlaceOf
	RunOf     = wire.RunOf
	GateOf    = wire.GateOf
)
