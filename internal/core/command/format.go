package command

import "cmp"

// EntryFormat is the version of the rules in State.Apply. An entry always replays by the rules of the format in which it
// was stored, so a changed rule needs a new format, and a test of the entry's age beside it.
//
//   - 2 added Started. There is no 3.
//   - 4: naming a scheduled command cancels it at once. Before, it still ran until its replacement started.
//   - 5: operators' changes are counted, and a command that has ended cannot be named in Replaces.
//   - 6: a correction of the time can undo any end that time alone made, and a release after a command's end is noted.
//   - 7: a call for an area has one Ending, which every site merges.
//   - 8: a ceiling replaces a command, or is replaced, only by name. Added schedules.
const EntryFormat = 8

func (e Entry) format() uint64 { return cmp.Or(e.Format, EntryFormat) }

// since reports whether the rules that came with a format apply to the entry.
func (e Entry) since(format uint64) bool { return e.format() >= format }

func (e Entry) before(format uint64) bool { return !e.since(format) }

// mayEndUnnamed reports whether c, as it starts, may replace a command that it does not name. Only a cut may, and only
// another cut: a ceiling often stands for a contract or a breaker that the giver of another command knows nothing of.
// Two commands from before format 8 keep the rule under which both were given.
func (c *Command) mayEndUnnamed(other *Command) bool {
	if c.Alongside || other.Alongside {
		return false
	}
	return c.LimitKW == nil && other.LimitKW == nil || max(c.Format, other.Format) < 8
}
