# Checking the keys

An independent check of the request path, after keys moved to [a table](keys-on-a-table.md). All engines here are simulated.

## The records

Real processes ran in a network namespace, with no disk for gates or routers. Clients used all five APIs, streamed and not, with no key, a private one or their own: alone, through `connect`, in pairs on one key, with hang-ups, and again up to 116 s later.
Some repeated a key with another body, or another API key's key and event id. Each run's tokens had a mark of their own, so two runs differ. The checker shares no code with the product or its audit.

| | A changing fleet, 21 minutes | Nine records of faults, 42 minutes |
|---|---|---|
| What happened | Of 10 gates, 21 were replaced. Routers went down 11 times and up 11. A zone was lost with 4 gates, a router and the table's leader. A cut was in force, and nobody else acted | 427 kills, pauses, stops, splits, one-way cuts, and old or empty disks, at one controller, two or all, and at routers and gates together |
| Clients | 10,244, of which 9,499 had keys | 40,568 |
| Keys with two answers, of pairs compared | 0 of 2,863 | 0 of 9,416 |
| Whole answers with a token lost or repeated | 0 of 10,902 | 0 of 36,038 |
| Another API key's text | 0 of 292 | 0 of 970 |
| Keyed requests refused | 0 | None by the table through 30 faults of its leader. Otherwise only with no quorum, after a loss, or at a router that was at fault or short of CPU |
| Clients that got an error since the text died with its gate | 36 | 218 |
| Other errors of keyed requests, outside a lost table | 0 | 11, below |

Of those 11, one was the moved call below, three were X6102, and one was K4. Two were a fair 422: the first body had been refused, and the other took the key.
Four were repeats after a gate had stopped and other gates had then been killed, probably its heirs. With no gate killed, 42 faults that included many stops lost no answer.

Seven of about 6,200 answers under a fault waited over 3 s. Two were repeats of a finished answer at a silent gate, and one met the loss of the whole site. In three this check's client went to a paused router. One had 8,000 tokens of prompt read four times for its overlaps, which 0.5.0 had a test against. The changing fleet and the first record ran before the two fixes below, and the last record after both.
The host was busy, so lateness was not judged more finely. Stream-unsafe keys, slow readers, TLS, real engines and an upgrade were not covered.

## A move between text and a call

A sampled answer with tools ended in `answer_failed` if it moved while its call was held, on an engine that continues a message. The parser's trials had been deleted as rare, but a call is held for as long as it takes to write.
They are back in a smaller form, with their two tests. The trial for a stop string after a one-word answer is not, and that case falls under R1.

## A table that was put back

If every controller was restored from a backup and every router restarted, nothing was left to show that the table lacked answers. With every node restarted, 22 of 567 repeated keys got a second answer. With the stamp below, none did.
So it could on a site's first day after every disk was lost, if the certificates' directory was read-only, as the shipped units and chart make it.

| Option | Judgement |
|---|---|
| Refuse for 2 minutes after any start at which no router vouches for the table | It closes every case. But each ordinary restart of a whole site would pay, to guard against a restore without `recover`. Not built |
| Gates as witnesses | They would race the first claim, and cover nothing once they restart too. Not built |
| **A stamp that holds its own inode number and time of birth** | A copy of the files has others, and is dropped as a lost disk is. Ordinary restarts pay nothing. It cannot see a snapshot of a whole disk (X6101) |
| **A site is new only if that can be noted** | A read-only site refuses callers' keys for its first 2 minutes, once, as any site with an older authority already did |

The time of last change would also catch a copy that is written over the same files. But Kubernetes changes it whenever it sets a volume's group, so the stamp is made anew at each start instead.

### The first option after all

The stamp left a second answer: a snapshot of a whole disk keeps inodes. So did the note, which a fresh host lacks. Nothing on a disk can show that the disk is current, and only a process that kept running can.
The stamp is gone. A table now serves once a member that has not restarted, or a router that heard a serving leader in the last 2 minutes, vouches for it. Otherwise it waits 2 minutes.
Vouching lives only in memory. Members pass it on with their positions, so a rolling restart pays nothing, and neither does a restart of the only controller beside a running router.

The price is that a site which was wholly stopped refuses callers' keys for 2 minutes. Engines take about as long to load. Two tests that restarted the only controller and the only router together had expected service at once, and were changed.
Gates could vouch in that case, but they hear nothing from the table, and the plan would have to carry its count.

| To spare a new site its 2 minutes | Judgement |
|---|---|
| A note that the first start writes | Lost with the host |
| A token from `init` that the first start removes | A fresh host gets it again with its certificates |
| Helm's `.Release.IsInstall`, or a flag | It stays in the pod's spec for the next start |
| **That token, valid only as the original file and until a reboot** | Safe, and it covers `up`, drills and a trial on one host. Real installs wait, and status and each 503 say for how long |
| An operator's command that opens the table | Safe as a one-time act, but a new API to save 2 minutes once. Not built |

Two cases cannot be told even so: a snapshot that restores memory too, and a router that vouches though it was cut off before the lost answers.
