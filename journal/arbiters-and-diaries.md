# Arbiters and diaries

**Superseded** by [keys-on-a-table](keys-on-a-table.md). Arbiters and diaries were removed in 0.6.0.

[Sealing an answer](sealing-answers.md) made a key safe, and left small sites refusing keys that 0.4.0 served. All engines here are simulated or mock ones.

## The problem

A seal needs a majority of three registrars that remember. A site of two gates has no third, and a gate that restarts remembers nothing. So the two fixes are a third voter and a memory.

## A third voter

| Option | |
|---|---|
| The leader declares a silent gate out, and its vote lapses by a lease | A second or more of refusals at each death, and a gate must catch up before it may be alone again. That is a second protocol, with clocks in it |
| An accepted answer takes its seal at admission | It could then never move, and new keys are still refused |
| Routers vote | They have no links to each other, and no list of each other |
| One controller for each key | Two machines often hold the controllers too, so one death would take a third of the keys |
| **Most controllers together are the third registrar** | Chosen. No timing, and the same claims and memos. Two gates that both answer wait for no controller |

Only the last was built. Controllers vote through their feed port, and not through Raft, so an election does not matter. The roster names them, and a change of them counts as one of the gates.
A census needs most of them, since those meet any that won a seal. A site that has shrunk from two gates to one still asks them, so retiring the dead gate refuses nothing.

## A memory

| Option | |
|---|---|
| Refuse while young, unless no earlier life is provable | Every restart of a small site would refuse keys for 2 minutes |
| A clean stop vouches for the next process | Does nothing for a crash |
| Sync each seal before the vote | A slow disk would hold up the end of every keyed answer |
| Trust a diary that was closed cleanly, even after a reboot | Built and taken out. It would serve keys after a planned reboot, but a disk image that was restored looks the same |
| **Write before the vote, and sync just after** | Chosen. The kernel has it if the process dies. After a reboot the diary is used, but counts as having gaps |

A diary is trusted to have no gap only in the same boot, in the same file, unlocked, undamaged and unchanged since its last line. So a restored backup counts as an empty disk, but for the seals that it has.
A gate needs no new setting: it falls back to the user's cache directory. The file is named for the site's authority, so two sites on one host do not mix.

On real processes, a router that started while a gate was down still refused 12 of 12 keys. A new site's gates cannot show that they had no earlier life, and only the old router had their lists.
So a router with every list now **clears** the gates: it tells them the few keys that they may have missed, and they keep that in the diary.

## What it gained

Mock engines, 12 callers' keys in each case. One run each.

| Case | Before | After |
|---|---|---|
| One gate of two killed or frozen: new keys served | 4 | 12 |
| One of three dead, and another killed or stopped and started: new keys served | 0 | 12 |
| The same, at a router that has restarted too | 0 | 12 |
| Every node killed and started, with 1, 2 or 3 gates: second answers | 12 | 0 |

Two records of clients, on 2 and 8 simulated machines with 52 faults, had no second answer in 5,314 pairs.

## A strict model

`TestAKeyHasOneAnswer` now has arbiters, disks that are kept or lost, and hand-overs that take time and can fail. An error must have one of three causes, which the world judges from what happened.
At first 124 clients in 12,000 schedules had none. Each of these was found so:

- **A gate that leaves has passed everything on.** Not if its only router was on an island. That gave a second answer in 1 of about 15,000 schedules. The roster now names the keys that it left with, and a reminder that fails is sent again.
- **The registrars know where an answer was passed.** Not if they were stopping too, and then came back sure of their diaries. A router now asks the heirs before it calls a text lost, and never says so on an old roster.
- **A gate with a whole diary can always vote.** Not one that has left the roster meanwhile. No census had told it so, and it made a quorum for a router with the old roster. It now comes back as new.
- **A census need only list finished answers.** A twin then ran beside a running one, and its client got an error. Lists now name running ones too, though their gates need not answer.
- **Joining a run needs no votes.** A client on an island joined one that had been taken over from. It now needs the same proof as starting one.
- **A new registrar knows of no other reader, so there is none.** A move now waits 1.2 s for them, unless most voters saw the run begin. A router with an old roster still gets its reader heard.

With all of that, 25,000 schedules of each kind had no second answer. Some client got an error in 2.3% of those with any faults, 3.4% of those that strike all registrars, and 0.02% of rolling restarts.
About 1 in 10,000 has an error that the test cannot excuse. In those that were read, a twin started afresh as most registrars came back empty or were replaced, a twice-passed text was behind a split, or two runs each had one vote for a seal.
The old model had 4.8%, 4.5% and 0.4%. Three quarters of the errors are texts that died with their gate.

## What it costs

- On two gates, each claim of a caller's key also goes to every controller. With one gate down, such keys need most controllers.
- A gate writes about three short lines for each key that it registers, and syncs up to 20 times a second. A disk that hangs makes it a silent registrar at the end of an answer.
- A client that joins a running answer gets a 503 while two registrars are away. It could not have had the end anyway.
- A router with no plan for 20 s seals keys only while it reaches most gates.
- A leader that cannot hear most gates no longer drops them after 15 minutes, unless it has led them and hears every router. `ebbgate retire` still does.
