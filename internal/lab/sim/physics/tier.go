package physics

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// TokenBytes is the size of one token's keys and values in each pool: layers × 8 heads × 128 values × 2 tensors × 2 bytes.
var TokenBytes = [larkspur.PoolCount]int64{larkspur.Large: 327_680, larkspur.Small: 131_072}

// Tier is a cache of contexts in hosts' memory. Its figures are assumed. Times and power are those of the large model,
// and the small model's are in proportion to its TokenBytes. Drill records store it.
type Tier struct {
	// Shared lets a machine load the blocks that other machines hold.
	Shared       bool  `json:"shared,omitempty"`
	MachineBytes int64 `json:"machine_bytes"`
	// HostMs is the time to copy a token from a machine's own memory to its accelerators. LinkMs comes before it, if another machine holds the token.
	HostMs float64 `json:"host_ms"`
	LinkMs float64 `json:"link_ms"`
	// Duplex lets a machine's link carry one load in each direction. Without it, the link carries one load in all.
	Duplex bool `json:"duplex,omitempty"`
	// LoadW is the power of a load while its bytes move.
	LoadW float64 `json:"load_w"`
}

func sizeShare(pool larkspur.Pool) float64 {
	return float64(TokenBytes[pool]) / float64(TokenBytes[larkspur.Large])
}

// HostS is the time to copy tokens from a machine's own memory.
func (t *Tier) HostS(pool larkspur.Pool, tokens int) float64 {
	return t.HostMs * sizeShare(pool) * float64(tokens) / 1000
}

// LinkS is the time to bring tokens from one machine's memory to another's.
func (t *Tier) LinkS(pool larkspur.Pool, tokens int) float64 {
	return t.LinkMs * sizeShare(pool) * float64(tokens) / 1000
}

// MovingW is the power of one of a pool's loads.
func (t *Tier) MovingW(pool larkspur.Pool) float64 { return t.LoadW * sizeShare(pool) }

// The values of TierChoice.CacheTier.
const (
	NoTier     = "none"
	HostTier   = "host"
	SharedTier = "shared"
)

// TierChoice is a scenario's choice of tier. The zero value is none.
type TierChoice struct {
	CacheTier string `yaml:"cache_tier,omitempty"`
	// TierLinkMs and TierDuplex replace a shared tier's LinkMs and Duplex. They are for reports beside the yardstick's; see journal/cache-tiers.md.
	TierLinkMs float64 `yaml:"tier_link_ms,omitempty"`
	TierDuplex bool    `yaml:"tier_duplex,omitempty"`
}

// Tier returns the chosen tier, or nil.
func (c TierChoice) Tier() *Tier {
	if cmp.Or(c.CacheTier, NoTier) == NoTier {
		return nil
	}
	return &Tier{
		Shared: c.CacheTier == SharedTier, MachineBytes: 1e12, HostMs: 0.004, LinkMs: cmp.Or(c.TierLinkMs, 0.010), Duplex: c.TierDuplex, LoadW: 200,
	}
}

// Check names the first field that is wrong for engines that have a prefix cache, or that have none.
func (c TierChoice) Check(prefixCache bool) error {
	switch kind := cmp.Or(c.CacheTier, NoTier); {
	case kind != NoTier && kind != HostTier && kind != SharedTier:
		return fmt.Errorf("cache_tier: is %q, but must be none, host or shared", kind)
	case kind != NoTier && !prefixCache:
		return errors.New("cache_tier: holds the blocks of a prefix cache, so it needs prefix_cache too")
	case kind != SharedTier && (c.TierLinkMs != 0 || c.TierDuplex):
		return errors.New("tier_link_ms and tier_duplex: have no meaning unless cache_tier is shared")
	}
	return within("tier_link_ms", cmp.Or(c.TierLinkMs, 1), 0.0001, 10)
}
