# A grid interval has an identity apart from its commands

Up to 0.4.0 a command's id hashed the type, the value and the end of the *piece* that masking left. The id was also the only test of
"is this the same call?". So anything that moved a piece's end made a new call, with no opt-out and a fresh baseline, and anything that
left it alone was the old call for ever.

Now an interval is known by its event, its type and value, its own end, and the time of "now" if it said that. The id spells that out,
with a counter. Pieces are matched to commands by their times, and not by id.

| Question | Tried on paper | Why not | Chosen |
|---|---|---|---|
| What names an interval? | Its `id`, or its place in the list | Neither need be unique, and a rolling schedule renumbers both | Value and own end |
| When does an opt-out end? | At any edit | A rename would undo it | When a poll finds the interval gone |
| Who remembers that it was gone? | The leader | A new leader that first sees the next call drops it, silently | The ledger: one more command of the interval, cancelled at once |
| | A flag on the released command | A retired command cannot be changed | |
| How does a later piece keep the baseline? | No `fresh_baseline` | It takes the baseline of whichever command started last, which may be the masking one | `baseline_of` |
| | `baseline_kw` | Unknown while the first piece is only scheduled, and disputed when it is a tenth over the masking cut's | |
| Retired commands? | Read the archive at each change of leader | It only grows | Ask for the interval's ids in turn until one is missing, and keep the answers |

**Ids of 0.4.0** lack the interval's end. Such a command belongs to an interval of its event with the same type and value that holds its
end. Its opt-out covers its own time, as it did.

**What stays unknowable.** A poller cannot see a withdrawal that is undone between two polls. An event that says "now", is written again
unchanged after its end, and was not seen in any other form by this leader, is taken as no new call.
