package config

import (
	"errors"
	"fmt"
	"math"
	"time"
	_ "time/tzdata" // a container may have no zones of its own

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/core/commitment"
)

// Commitment is the firm cut to keep on offer, and no more: one number, or one for each span of the week.
type Commitment struct {
	// KW holds at all times if there are no Spans. 0 promises nothing, and nil says nothing.
	KW    *float64
	Spans map[string]float64
}

// IsZero reports whether the site has no commitment.
func (c Commitment) IsZero() bool { return c.KW == nil && c.Spans == nil }

// UnmarshalYAML takes a number, or a map of spans to numbers.
func (c *Commitment) UnmarshalYAML(node *yaml.Node) error {
	switch node.Kind {
	case yaml.MappingNode:
		return node.Decode(&c.Spans)
	case yaml.SequenceNode:
		return fmt.Errorf("line %d: commitment_kw is a list: give a number, or spans such as {mon-fri 14-20: 1200}", node.Line)
	default:
		return node.Decode(&c.KW)
	}
}

// MarshalYAML writes what UnmarshalYAML reads.
func (c Commitment) MarshalYAML() (any, error) {
	if c.Spans != nil {
		return c.Spans, nil
	}
	return c.KW, nil
}

// Zone is the site's time zone, or nil if it has none. The config must be valid.
func (c *Config) Zone() *time.Location {
	if c.TimeZone == "" {
		return nil
	}
	zone, _ := time.LoadLocation(c.TimeZone)
	return zone
}

// Week is a valid config's commitment, or nil if that is the same at all times.
func (c *Config) Week() *commitment.Week {
	if c.Commitment.Spans == nil {
		return nil
	}
	week, _ := commitment.NewWeek(c.Commitment.Spans, c.Zone())
	return week
}

func (c *Config) validateCommitment(found *problems) {
	if kw := c.Commitment.KW; kw != nil {
		found.check(*kw >= 0 && !math.IsInf(*kw, 0), "commitment_kw", "is %g: give the kW to keep on offer, or leave it out", *kw)
	}
	// Hosts may differ in their local time.
	named := c.TimeZone == "" || c.Zone() != nil && c.Zone() != time.Local
	found.check(named, "time_zone", "is %q: give a name such as America/Chicago or UTC", c.TimeZone)
	if c.Commitment.Spans == nil {
		return
	}
	found.check(c.TimeZone != "", "time_zone", "is needed, since commitment_kw goes by the hour: give a name such as America/Chicago")
	_, err := commitment.NewWeek(c.Commitment.Spans, time.UTC)
	if len(c.Commitment.Spans) == 0 {
		err = errors.New("has no spans: give some, or leave it out")
	}
	found.add("commitment_kw", err)
}
