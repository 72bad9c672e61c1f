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

## The ledger remembers the last version

The first design kept an event's last version in the leader's memory, and let a new leader guess it from the commands. Four bugs came of
that within the hour: commands cannot show a version that asked nothing after the run, or tell a cancellation from a shortening.

| Tried on paper | Why not |
|---|---|
| Keep old events in the leader's memory for longer | A server that honours `active` does not list them, and the next edit may come during an election |
| Judge by the commands alone | A call released after 50 minutes and written again for 30 looks the same as one shortened to 30 and renamed |
| A cancelled command for each such version, as for withdrawals | Every cancellation would show twice in lists |

So the state has memos: texts by key, which no rule reads, 2,000 at most of each kind. A poll saves its verdict before it submits commands. One function
judges an edit from the memo and the commands, whoever leads. A version whose unit is not known yet is not judged. The same memos say why
a command was released, which had been guessed from the time of the last edit.

**What stays unknowable.** A poller cannot see a withdrawal that is undone between two polls. An event that says "now", and is written again
unchanged after its end, could be a new call or a server's housekeeping. It is [taken as a call](bugs/G2-same-call-of-now.md), which is what it says.
