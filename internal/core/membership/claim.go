package membership

import (
	"fmt"
	"slices"
)

// claimS is how long a name is kept for a node that has just enrolled, and has yet to report.
const claimS = 5.0

// Applicant is a gate or a router that has shown a join token.
type Applicant struct {
	Role Role
	Name string
	// Token is the token's name, and Key the applicant's public key.
	Token, Key string
}

type claim struct {
	key string
	atS float64
}

// Claim keeps a name for an applicant, or says why it cannot have that name now.
func (t *Tracker) Claim(nowS float64, applicant Applicant) error {
	name := applicant.Name
	if nowS-t.sinceS < LiveS {
		return fmt.Errorf("the leader is new, and cannot tell yet whether the name %s is in use", name)
	}
	heardAtS := 0.0
	for _, role := range [...]Role{RoleGate, RoleRouter} {
		if holder := t.holders[nodeName{role, name}]; holder.live(nowS) {
			return fmt.Errorf("a live node has the name %s", name)
		} else if holder != nil {
			heardAtS = max(heardAtS, holder.heardAtS)
		}
	}
	if router := t.holders[nodeName{RoleRouter, name}]; applicant.Role == RoleGate && router != nil && nowS-router.heardAtS < DropS && t.member(name) == nil {
		return fmt.Errorf("the name %s belongs to a router that may be restarting", name)
	}
	if member := t.member(name); member != nil && member.EnrolledBy != applicant.Token || slices.Contains(t.record.Absent, name) {
		return fmt.Errorf("the name %s belongs to a silent gate that did not enrol with this token; "+
			"to free it, run `ebbgate retire %[1]s` and then `ebbgate uncordon %[1]s`", name)
	}
	// A claim has done its work once its node has reported.
	if earlier, claimed := t.claims[name]; claimed && earlier.key != applicant.Key && nowS-earlier.atS < claimS && heardAtS < earlier.atS {
		return fmt.Errorf("another node has just enrolled as %s", name)
	}
	t.claims[name] = claim{applicant.Key, nowS}
	return nil
}
