package keytable

const (
	// KeepS is how long a finished run stays its key's answer.
	KeepS = 120
	// LeaseS is how long an unfinished record lasts after its last Claim, Move or Renew.
	LeaseS = 180
	// RenewS is how often the reader of a run should send Renew, or Keep once the run is finished.
	RenewS = 60
	// RecentTicks is how much of the table's time a request may miss, and still take a key with no record for new.
	RecentTicks = 30
	// MaxPlaceBytes bounds a Place.
	MaxPlaceBytes = 1024
	// MaxPlaces bounds the distinct places in a table, and is far above the gates and models that a site has within LeaseS.
	MaxPlaces = 1 << 16
)

// Key is a hash of an idempotency key and the API key that sent it.
type Key [16]byte

// RunID names one attempt at an answer. It is random, and never 0.
type RunID uint64

// Place says where a run is: its gate and any other site, as routers encode them. The table only stores it, and keeps one copy of equal places.
type Place string

// Try names one try of a client's call. It is zero if the client does not say.
type Try struct {
	Call   uint64
	Number uint32
}

// Replaces reports whether the client has given up an earlier try for this one.
func (t Try) Replaces(earlier Try) bool {
	return t.Call != 0 && t.Call == earlier.Call && t.Number > earlier.Number
}

// Verb says what an Op asks. The values are stored in the log.
type Verb uint8

// The verbs. Each lists the fields of Op that it uses beside Key.
const (
	// Lookup changes nothing.
	Lookup Verb = iota
	// Claim makes Run the key's run if the key has no record. It uses Run, Place, Digest, Tenant and Try.
	Claim
	// Move puts Run in the place of From, if From is current and either unfinished or finished only by tries that Try replaces.
	// It uses From, Run, Place and Try.
	Move
	// Finish records that Try's client may be sent the end of Run, if Run is current. Every reader needs its own Finish,
	// also one that found the run finished. Until Confirm, each Finish starts KeepS again.
	Finish
	// Confirm says that a client has been sent the end of Run, so that later readers do not prolong the record. Losing it is safe.
	Confirm
	// Renew starts the lease of Run again, if Run is current and unfinished. It uses Run and Try.
	Renew
	// Release frees the key, if Run is current and unfinished. It is for a run that never started.
	Release
	// Relocate says that a stopping gate has copied the answer of Run to Place. Copies must be more than the record's,
	// so that a late Relocate cannot point back at a gate that has stopped since. A Renew or a Finish with a Place and Copies does that too.
	Relocate
	// Keep starts KeepS again, if Run is current and finished. It says that a client is still being sent that answer.
	Keep

	verbs
)

// Op is one request to the table.
type Op struct {
	Verb Verb
	Key  Key
	Run  RunID
	From RunID
	// Digest identifies the request's body, and Tenant the API key whose share of the table the record takes.
	Digest, Tenant uint64
	Try            Try
	Place          Place
	Copies         uint8
}

// Outcome says what came of an Op. The values are sent between nodes.
type Outcome uint8

// The outcomes.
const (
	// Unknown is never the table's answer. A client reports it when it got none in time: the Op may have taken effect, or may yet.
	Unknown Outcome = iota
	// Done says that the Op has taken effect, now or earlier. For a Lookup it says that the key has a record.
	Done
	// Held refuses the Op because of the record in the Result: another run is current, or the run is finished.
	Held
	// Absent says that the key has no record. A router that still has a run of it may Claim again.
	Absent
	// Closed refuses every Op while the table may lack a record that has not lapsed.
	Closed
	// Full refuses a Claim because the table, or the tenant's share of it, has no room. It also refuses a Place beyond MaxPlaces.
	Full
	// Invalid refuses an Op that no router should send.
	Invalid
)

func (o Outcome) String() string {
	return [...]string{"unknown", "done", "held", "absent", "closed", "full", "invalid"}[min(o, Invalid)]
}

// Record is what the table knows of a key.
type Record struct {
	Run    RunID
	Place  Place
	Digest uint64
	// Turn is 1 for a key's first run, and one more after each Move. It stops at 65,535.
	Turn uint16
	// Copies is that of the run's last Relocate.
	Copies   uint8
	Finished bool
	// By is the try that last claimed, moved or renewed an unfinished run. For a finished run it is the latest try of the
	// only call that may have had the end, and zero if several may have, or if that call gave no name.
	By Try
	// AgeS is the time since the record's lease, or its KeepS, last started.
	AgeS uint32
}

// Result answers an Op.
type Result struct {
	Outcome Outcome
	// Record is the key's record after the Op. It comes with Done and Held, except after a Release that is Done.
	Record Record
	// OpensInS comes with Closed, and is the least time until the table opens.
	OpensInS uint32
	// RecentS may come with Absent, and is how long the last RecentTicks have taken. The leader adds it.
	RecentS uint32
}

// Valid reports whether the table would look at the Op.
func (op *Op) Valid() bool {
	return op.Verb < verbs && len(op.Place) <= MaxPlaceBytes && (op.Run != 0 || op.Verb == Lookup)
}
