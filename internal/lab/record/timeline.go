package record

// Timeline is what the controllers say of a command's way to the nodes, as docs/control-api.md has it. Its times count from FromS.
type Timeline struct {
	CommandID string `json:"command_id"`
	// FromS rests on the leader's clock, and so has that clock's error.
	FromS         float64  `json:"from_s"`
	DurableS      *float64 `json:"durable_s,omitempty"`
	AcknowledgedS *float64 `json:"acknowledged_s,omitempty"`
	Delivery
	// Closed is by pool.
	Closed    map[string]Arrivals `json:"closed,omitempty"`
	Takeovers []Delivery          `json:"takeovers,omitempty"`
}

// Delivery is when a leader sent its first plan for a command, and when the nodes had it.
type Delivery struct {
	Leader string `json:"leader"`
	// LastPlanS is when the leader before it last planned, if it took over.
	LastPlanS float64  `json:"last_plan_s,omitempty"`
	PlannedS  float64  `json:"planned_s"`
	Routers   Arrivals `json:"routers"`
	Gates     Arrivals `json:"gates"`
}

// Arrivals says when half, 90% and all of Count nodes had a plan, or of so many instances were empty.
// A time is nil unless so many are Done. Last has the latest first.
type Arrivals struct {
	Count int       `json:"count"`
	Done  int       `json:"done"`
	HalfS *float64  `json:"half_s"`
	P90S  *float64  `json:"p90_s"`
	AllS  *float64  `json:"all_s"`
	Last  []Arrival `json:"last,omitempty"`
}

// Arrival is when one node had a plan. Or it is when an instance was empty, with the length and the start of its last answer.
type Arrival struct {
	Node     string  `json:"node,omitempty"`
	Machine  string  `json:"machine,omitempty"`
	Instance string  `json:"instance,omitempty"`
	AtS      float64 `json:"at_s"`
	Tokens   int     `json:"answer_tokens,omitempty"`
	BeganS   float64 `json:"answer_began_s,omitempty"`
}
