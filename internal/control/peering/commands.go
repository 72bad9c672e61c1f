package peering

import (
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Summary asks a site's leader for its power and its offer, and for how its parts of commands for areas stand.
var Summary = Call[struct{}, area.Summary]{Path: "/summary", Role: pki.Controller, Commands: true}

// Evidence asks for a page of a site's record of its part. The reply is the JSON of GET /v1/curtailments/{id}/record.
var Evidence = Call[area.EvidenceAsk, []byte]{Path: "/evidence", Role: pki.Controller, Commands: true, MaxReplyBytes: 32 << 20}

// Deliver gives a site its part of a command for an area, or withdraws it. The reply comes once its ledger has that.
var Deliver = Call[command.Delivery, struct{}]{Path: "/part", Role: pki.Controller, Commands: true}
