package golden_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// digest is a record.Sink that hashes each kind of record apart, so that a diff shows whether only status changed, or decisions too.
type digest struct {
	kinds map[string]*hashed
	err   error
}

type hashed struct {
	hash.Hash
	records int
}

func newDigest() *digest { return &digest{kinds: map[string]*hashed{}} }

func (d *digest) add(kind string, value any) {
	h := d.kinds[kind]
	if h == nil {
		h = &hashed{Hash: sha256.New()}
		d.kinds[kind] = h
	}
	h.records++
	d.err = cmp.Or(d.err, json.NewEncoder(h).Encode(value))
}

func (d *digest) Request(r record.Request)     { d.add("request", r) }
func (d *digest) Engine(e record.Engine)       { d.add("engine", e) }
func (d *digest) Power(p record.Power)         { d.add("power", p) }
func (d *digest) Call(c record.Call)           { d.add("call", c) }
func (d *digest) Status(s record.Status)       { d.add("status", s) }
func (d *digest) Fault(f record.Fault)         { d.add("fault", f) }
func (d *digest) Switch(s record.Switch)       { d.add("switch", s) }
func (d *digest) Host(h record.HostSecond)     { d.add("host", h) }
func (d *digest) Generator(g record.Generator) { d.add("generator", g) }

func (d *digest) String() string {
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(d.kinds)) {
		fmt.Fprintf(&text, "%s records: %d, hash %.8x\n", kind, d.kinds[kind].records, d.kinds[kind].Sum(nil))
	}
	return text.String()
}

// summarize gives the figures by which a reader can judge the size of a change.
func summarize(report *score.Report) string {
	var text strings.Builder
	n := report.Requests
	fmt.Fprintf(&text, "firm %.1f kW, normal draw %.1f kW\n", report.FirmKW, report.Normal.TrueKW)
	fmt.Fprintf(&text, "requests: %d sent, %d completed, %d refused, %d late, %d recovered, %d sent away, %d waited\n",
		n.Sent, n.Completed, n.Refused, n.Late, n.Recovered, n.SentAway, n.Waited)
	for _, c := range report.Commands {
		fmt.Fprintf(&text, "command at %.0f s: asked %.1f kW, offered %.1f, t90 %.1f s, mean %.1f kW, least %.1f\n",
			c.AtS, c.CutKW, c.AvailableKW, c.T90S, c.MeanKW, c.LeastKW)
	}
	for _, found := range report.Violations {
		fmt.Fprintf(&text, "violation: %d %s\n", found.Count, found.Kind)
	}
	for _, found := range report.Misses {
		fmt.Fprintf(&text, "miss: %d %s\n", found.Count, found.Kind)
	}
	return text.String()
}
