# Drills that say where their time went

[0.7.0's table](where-the-time-goes-0.7.md) took a patched build, a separate monitor on each machine and four scripts. Thousands of requests were late in those runs, and only that monitor showed that nearly all had met a stalled machine.
A drill on separate machines now gives the table by itself, and the scorer applies the rule for stalls. [The manual](../docs/scoring.md#on-separate-machines) has both. A command's first steps come from [the product's own timeline](a-commands-timeline.md).

## The probe

Each host's drill already watched its own timer, but only for a table that the scorer never read. It now also times datagrams to up to eight other hosts of its site, 50 a second, and writes each second as a record.

- **The median of several peers,** so that one stalled host does not make all that ping it look stalled.
- **A lost echo counts for nothing.** Otherwise a partition, or a peer that has died, would excuse lateness on healthy hosts.
- **The probe runs in the drill's process.** No node has a part in it, but on a load host it shares that process with the generators. Their pauses are not Ebbgate's either.
- **An echo carries its host's time,** so the report says how far clocks were off. Records are not corrected by it. A request's hops and the timeline need no two clocks, and a command's arrival is held between its sending and its reply.
  On 84 machines the worst was 48 ms off. We scored that run again with each host's median taken out: 723 requests were late for 732, and no row of the command moved by over 10 ms. So we left it.

The same record has each role's CPU and memory, from `/proc`. The nodes' own metrics lacked the simulators and the generators, which are half of a drill's CPU.

## What a stall may excuse

A node that starves its own host would also make the timer slip. So nothing is excused if any host was over 70% busy, or if over 15% of punctual requests met a stall too. The rule says "machines are over 70% busy". A mean over all hosts would let one overloaded router hide, so each host is held to it.
For a late first token, only a stall before that token counts. The punctual share uses each request's whole life, which can only make it larger.

## Starting together

Hosts used to give up at a fixed time. One full run was lost since 6 s was too little for 1,000 gates to join, and another stood idle for 44 s, which spoilt its cut.
A least notice by the site's size would only have moved the guess. Now each host tells one of them when it is ready, and the run starts 5 s after the last. A start that was asked for still holds if all are ready, since faults from outside are planned by it.

Our first version passed a host's failure only to hosts that were ready. The other 12 of 15 waited out their 90 s, for a router that would never come. Now all ask while they wait, and all stop within 4 s.

## Open files

A host demanded 100 files for each request a second, which barred any run over 7,600 a second with 20,000 allowed. The plan now counts the streams that would be open if every answer only just met its target.

| The busiest router of 40 | Demanded before | Now | Used |
|---|---|---|---|
| One unit, 6,050 requests a second | 16,100 | 6,165 | 5,550, by 0.7.0 |
| 15,800 a second, shared evenly | 40,500 | 3,733 | |

That leaves out requests that wait, each on a connection. The first fleet on real machines had a stalled router, and one load host ran out of files at 219 s. Its probe then could not read `/proc`, and stopped recording.
Demanding files for every wait would bar runs that work, since the busiest router of a unit could then need over 20,000. So the plan only prints that figure. A generator now leaves 200 files to its records, and the score names it if it ran out.

## The size of records

Records are gathered from every host, and a full run has 2.2 million requests. These figures are from one run of 5,354 requests on seven hosts.

| Bytes for each request | The client's record | The engines' | Both, for 2.2 million |
|---|---|---|---|
| JSON lines with gzip | 38 | 23 | 135 MB |
| **The same lines in columns** | 12 | 9 | 46 MB |

A unit's run on 84 machines then took 45 MB for 2.0 million requests, or 23 bytes each. A binary form for each kind of record would do about as well, but would be a third place to change for each new field.
So the packer knows no record: it lifts the numbers out of any line, by their names, and guesses seven of them from earlier ones. Each line comes back byte for byte.

## Fleets

A plan is now a list of sites, and a site alone is a list of one. Hosts share their clients, their operator and the faults between sites with the fleet's drill on one machine.

**Faults between sites** need to know a caller's site. A proxy at the caller cannot be had, since routers learn each other's addresses from leases. So it stands before the callee, and goes by the caller's address.
A caller that it does not know would slip past every fault, so that fails the run. With faults from outside there is no proxy, and the delay is the network's own.

The first runs found two faults in the drill on one machine too, which no test had played with tenants' keys through a loss of power:

- A generator could first use a rare key during the outage. The client then knows nothing of its `may_run_in`, and rightly stays at home: 2 requests of 14,748 failed. Generators now ask for `/v1/models` with each key, as the manual tells real clients to.
- Each site deals residencies to its keys by its own seed, but all had one key for each name. So a key that might go anywhere was refused at the fallback: 5 of 87 failed. A name now has a key for each set of terms.

Sizing a run for three sites showed a limit of the product, in virtual time at a tenth of a unit each. If a site's clients all fall back on one receiver of its own size, about 1,000 requests are late and 900 refused, and the called site's cut dips from 150 kW to 92.
0.7.0 has 971, 885 and 75 kW. With a receiver of four times the lost site's size, the cut holds and nothing is refused, but 12 long prompts still come back up to 0.8 s later than their reading takes.

## What is still missing

- The time between a gate and its engine is not parted from the rest of the commit.
- A stalled router at another site excuses nothing, since no record names it.
- A host that has lost power does not come back within a run. A site does, if the drill injects its loss.
- A partition between sites from outside has been planned in tests, but never played.
