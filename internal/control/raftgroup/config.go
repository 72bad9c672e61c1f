package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// Config says where one member runs, and who the others are.
type Config struct {
	Name string
	// Members names every voting controller, this one included.
	Members []string
	Dir     string
	// Listener and Dial carry all traffic between members, and must let nobody else in.
	// The member closes Listener.
	Listener net.Listener
	Dial     func(ctx context.Context, name string) (net.Conn, error)
	Clock    clock.Clock
	// Boot, if set, is clock.Boot. It is for a state that keeps time across restarts.
	Boot func() (id string, uptime time.Duration)
	Log  *slog.Logger

	// MemoryDir, if set, is a directory in the host's memory, by which a member can tell that its disk is intact (intact.go).
	MemoryDir string
	// ProbePeriod, if set, is the longest that the disk goes untimed.
	ProbePeriod time.Duration

	// Tests set these. Unguarded joins without a floor. DiskFault runs before each write, and may delay or fail it.
	// Sync takes the place of each sync of the log and its directory.
	Unguarded bool
	DiskFault func() error
	Sync      func(*os.File) error
}

// Group says what the members replicate. Its functions are optional.
type Group struct {
	// Noun names the data in messages, such as "ledger". The log's file is Noun + ".db".
	Noun string
	// Format is the version of all that is in the directory. A member reads every earlier one, and refuses a later one.
	// Members work together only if they have the same EntryFormat.
	Format, EntryFormat uint64
	Machine             raft.FSM
	// OneSync halves the time of a write, but cannot name damage to the last one: see logfile.go and journal/key-table.md.
	// It is for data that matters only for minutes, and is part of the Format.
	OneSync bool

	// Check reads a directory's history at a start, without touching Machine, and returns an error if the history cannot be
	// used. The epoch that it returns matters only for data from before 0.5.0: see inheritedGeneration.
	Check func(History) (epoch uint64, err error)
	// Facts lists, in words, what a history must agree on with the same history on any other member: see compare.go.
	// It may be called from several goroutines at once.
	Facts func(History) ([]string, error)
	// Scrub verifies files that Machine keeps beside the member's, and makes damaged ones again from the history.
	// It returns the damage that it mended, and the error that it could not.
	Scrub func(History) (mended, err error)
	// EntryTime returns the time at which an entry was recorded.
	EntryTime func(entry []byte) time.Time
	// FirstGeneration names the history that begins when all members are blank. The default is the present time.
	FirstGeneration func() uint64
	// TakeLead runs on a new leader, once all earlier entries are applied and before it is Leading. It returns the Lead's Epoch.
	TakeLead func(ctx context.Context, term uint64) (epoch uint64, err error)
	// SiteTime is sent with this member's position. Heard is called with the clocks in each other member's position.
	SiteTime func() time.Time
	Heard    func(name string, clocks Clocks)
}

// Clocks is what a member has said of the time.
type Clocks struct {
	// Wall is its wall clock, and Site its SiteTime.
	Wall, Site time.Time
	Leading    bool
	AskedAt    time.Time
}

// History replays a directory. It calls restore with the snapshot, if there is one, and then apply with each later entry
// up to the index last, committed or not.
type History func(last uint64, restore func(index uint64, snapshot io.Reader) error, apply func(entry []byte) error) error

// AllEntries asks a History for every entry that it has.
const AllEntries = math.MaxUint64

// ErrLaterRelease marks data that this release cannot read. It is not damage.
var ErrLaterRelease = errors.New("from a later release")

// CheckFormat refuses a format that is later than the latest known.
func CheckFormat(found, latest uint64) error {
	if found > latest {
		return fmt.Errorf("it has format %d, %w; this one reads up to %d", found, ErrLaterRelease, latest)
	}
	return nil
}

// settings is all that a member is given.
type settings struct {
	Config
	Group
}

func newSettings(cfg Config, group Group) settings {
	cfg.Members = slices.Compact(slices.Sorted(slices.Values(cfg.Members)))
	if cfg.Sync == nil {
		cfg.Sync = (*os.File).Sync
	}
	return settings{Config: cfg, Group: group}
}

func (g Group) logName() string { return g.Noun + ".db" }

func (c Config) checkVotes() error {
	if !slices.Contains(c.Members, c.Name) {
		return fmt.Errorf("%q is not among the voting controllers %v", c.Name, c.Members)
	}
	return nil
}

func (c Config) others() []string {
	return slices.DeleteFunc(slices.Clone(c.Members), func(name string) bool { return name == c.Name })
}

func (c Config) quorum() int { return len(c.Members)/2 + 1 }

// Patience is how long a follower waits for a leader, and a leader for a
// quorum. Its floor is there because disks and schedulers do not speed up
// with a scaled clock.
func (c Config) Patience() time.Duration {
	const patienceS, floor = 0.2, 100 * time.Millisecond
	return max(c.Clock.Real(patienceS), floor)
}
