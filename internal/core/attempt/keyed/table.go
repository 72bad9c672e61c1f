package keyed

import (
	"fmt"
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// tableWaitS is the usual wait for the table's reply, in real seconds.
const tableWaitS = 1.0

// Table is what one router's requests have found of the key table.
type Table struct {
	// trouble is why the last operation was not served, and is zero if it was. troubleS is when one last was not, or 0.
	trouble  trouble
	troubleS float64
	// lastReader counts on from the router's seed, so that no two routers give the same Reader.
	lastReader uint64
}

// trouble says why the table has not served an operation.
type trouble struct {
	reason  wire.Reason
	message string
}

func (t trouble) interruption() wire.End {
	return wire.Interruption(t.reason, t.message+": repeat the request")
}

// NewTable is for a router with that seed.
func NewTable(seed uint64) *Table { return &Table{lastReader: rand.NewPCG(seed, 1).Uint64()} }

// Failing reports whether the table did not serve the router's last operation.
func (t *Table) Failing() bool { return t.trouble.reason != "" }

// Trouble says why the router has lately been unable to serve callers' keys, or is empty.
func (t *Table) Trouble(nowS float64) string {
	const latelyS = 10.0
	if nowS > t.troubleS+latelyS {
		return ""
	}
	return t.trouble.message
}

// hear returns zero if the table has served the operation.
func (t *Table) hear(nowS float64, result *keytable.Result) (found trouble) {
	switch result.Outcome {
	case keytable.Done, keytable.Held, keytable.Absent:
	case keytable.Full: // perhaps only for one API key
		return trouble{wire.TableUnavailable, wire.TableMessage + " is full, or this API key has its whole share of it. " +
			"A key leaves it 2 minutes after its answer has ended, and a private key takes no room"}
	case keytable.Closed:
		found = trouble{wire.TableUnavailable, wire.TableMessage + " is closed for 2 minutes after a start of the whole site " +
			"or a loss of its data, since it may lack keys that have had an answer"}
		if result.OpensInS > 0 {
			found.message += fmt.Sprintf(" (%d s are left)", result.OpensInS)
		}
	default:
		found = trouble{wire.TableSilent, wire.SilentTableMessage + ": it needs most of the controllers"}
	}
	if t.trouble = found; t.Failing() {
		t.troubleS = nowS
	}
	return found
}
