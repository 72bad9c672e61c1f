# Runs and origins

**Superseded** by [keys-on-a-table](keys-on-a-table.md) and [roster-in-the-ledger](roster-in-the-ledger.md). Origins were removed in 0.6.0.

[Fencing](fencing-rosters.md) and [diaries](arbiters-and-diaries.md) left keys with two answers where a node had just started and was taken for the one before it. All engines here are simulated or mock ones.

## Routers

The roster listed a router's directory, and any process that had it could go on with no leader. But the leader counts a router out once it has a later roster, or is retired. An old copy, or a later start, undid that.

Three things cannot all hold. A lone router that restarts with no leader sees the same whether the controllers have died or have gone on beyond a split:

1. It serves keys.
2. A leader that hears no earlier gate can go on, by the word of the routers or an operator.
3. A key has one answer.

| Option | |
|---|---|
| A new run needs every gate to vouch, and a fence needs one of them | Gives up 2. A site whose gates all vanish would refuse keys for good |
| A new run inherits its place if it starts within seconds | It can be stopped, retired and started within seconds, and a clone starts at any time |
| A clean stop leaves its place with the gates | The leader may retire it, or take another successor's word, unknown to those gates |
| **The roster lists runs. A new one needs a leader, or a pass from a listed one** | Gives up 1, and only once every router has restarted |

Only the last was built. A listed run that still has the roster blocks a fence by routers, so its pass is as good as a listing for 20 s. Gates post the requests and the passes.
A pass is dated by the asker's clock, so a gate that was paused cannot prolong it. It cannot be passed on. Its signer's reminders excuse no gate for 140 s, since the leader may not know of the router that used it.

The leader had the same flaw: a copy on its side spoke for an original that ran on beyond the split. A successor now names only runs that it knows to have ended, by their own last word or by taking their lock.

Deleted: a router's lasting id, and its report of the roster on its disk.

## Gates

A census believed gates that had come back empty, since a new site's gates look the same. But the roster knows which process took each place, and a diary knows which processes have handed it on whole.
If that one is not among them, the gate may have lost seals. While every holder of a seal may have, no census is proof.

| Option | |
|---|---|
| Sync each seal before its vote | Covers a loss of power, but not a disk that is lost or restored. A slow disk would hold up every answer's end |
| Refuse after every start | Each new site and each rolling restart would refuse keys for 2 minutes |
| Refuse only if a router has restarted too | Its reminder may be late, or it may be cut off |
| **Refuse if two gates have lost their memory, or one that may have held a seal alone** | Built |

The leader renews an origin once the loss has lapsed ([X4303](bugs/X4303-origin-never-renewed.md)), and restores it for a gate that returns whole ([X4302](bugs/X4302-restart-after-retirements.md)).
A mark in the diary that it is old enough would need no leader, but would miss a gate that goes back to an earlier directory.

The same test shows that a newcomer has forgotten nothing, which a router could tell before only if it had seen the join. That record is deleted.

## Wrong guesses

`TestAKeyHasOneAnswerThroughAnyChangesOfTheGates` has three more kinds of history. One restarts, copies, clones and retires routers. One wipes gates that have seals, moves them, and has them leave and return. One replaces every node at once.

- **Only members can have lost seals.** A gate that came back empty and then left was believed, in 19 of 2,000 histories. Its last word and the roster's change now carry what is needed to tell.
- **A gate's latest change speaks for its address.** Not if it had left, returned empty and then moved: 2 in 2,000. Every listed change now counts.
- **A gate that was retired and returns on its host may be another.** Not if its memory goes back to the same process. That stalled answers in `TestAKeyHasOneAnswer`.

## What it costs

- With no leader, callers' keys are refused once every router has restarted, and for up to 6 s at a router that restarts beside one that has not.
- They are refused for up to 2 minutes after two gates start from a reboot or with no diary, if the key's registrars are among the young ones. On a site of one gate, one does it. Clean stops count too.
- A router that crashes with its host counts as silent until half of the gates know of that, 20 s later. If most gates vanish in that time, it must be retired.
