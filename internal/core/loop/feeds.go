package loop

import (
	"fmt"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// CheckFeed returns a command.ErrInvalid for a ceiling that would limit nothing, and warns of one that cannot be met.
func (a Account) CheckFeed(name string, limitKW float64) (warning string, err error) {
	names := make([]string, len(a.Feeds))
	for at, feed := range a.Feeds {
		switch names[at] = feed.Name; {
		case feed.Name != name:
		case feed.Machines == 0:
			return "", fmt.Errorf("%w: no machine has the labels of the feed %s; `ebbgate machines` lists what they have", command.ErrInvalid, name)
		case limitKW < feed.IdleKW:
			return fmt.Sprintf("the ceiling of %.1f kW is out of reach: the feed %s draws %.1f kW with no work", limitKW, name, feed.IdleKW), nil
		default:
			return "", nil
		}
	}
	if len(names) == 0 {
		return "", fmt.Errorf("%w: feed is %q, but the site's config has no feeds", command.ErrInvalid, name)
	}
	return "", fmt.Errorf("%w: feed is %q, but the site's feeds are %.500s", command.ErrInvalid, name, strings.Join(names, ", "))
}

// FeedMeter takes a reading of a feed's meter.
func (l *Loop) FeedMeter(nowS float64, feed string, kw float64) {
	if l.spell != nil {
		l.spell.planner.FeedMeter(nowS, feed, kw)
	}
}
