# Open leads

[Known issues](../docs/known-issues.md) has the bugs that have been shown. These have not, or were seen once and not traced. `FAULTS(N)` is `ebbgate lab faults conditions/random-faults --scale 0.04 --seeds 1 --seed N`.

## Checks that are still too lenient

- CI's audits that fail on lateness have no faults of routers or gates. With `-timing`, the audit flags a keyed answer that waits for its registrars.
- The test of every scenario plays a larger fleet when a small one misses its deadline, and drops the small one's error of over 10% at that deadline. It never asserts `too_deep` or `not_steady`.
- The router's tests wait for the first survey, which could hide a refusal.
- The audit cannot tell which gate inherits a stopping gate's answers, so it lets the kill of any gate after that stop explain a lost one. The drills' scorer counts a failover's extra calls as runs.
- The dashboard's tests press buttons by key, and no longer by mouse.
- The linearizability of operators' calls was checked on real processes with only operators' links delayed, by a checker that was not tried on a planted fault.
- After most fixes the case that showed the bug was run again, but not its control.

## Seen once, or not traced

- `FAULTS(1040679)` has no status for 2.7 s, and `FAULTS(820415)` two late answers. `FAULTS(4000861)` has a status that is 2.5 kW high, and [the other wrong statuses](honest-status.md#what-is-left-by-cause) are sorted by cause.
- A private key ran twice, with one whole answer, after all three of its registrars had been down.
- With no controller, a scheduled cut of 3.1 kW on 16 busy instances ran about 6 kW deep.
- `power_kw` was 20% low for 15 s, in a cut that followed an outage of all gates.
- With 6 bytes a token, a burst of long prompts on 100 instances made 79 late, on 0.4.0. On one load, keeping places for the high key cut the middle key's share from 91 to 72%.
- Shortening a "now" event that has completed runs its cut again, as in 0.4.0. After an outage of the controllers, status says for a second that a dead gate still reports.
- An opt-out that 0.4.0 recorded survived the utility's extension of the event, after an upgrade.
- These did not show in smaller runs, which is weak evidence: lateness just after idle on hundreds of machines; gaps in a deep cut with no controller; long answers past `latency_allowance`; answers that fail or run twice on a starved host.

## From reading alone

- A gate's `/readyz` and a router's do not say whether routers can reach gates.
- A stale hub of the same numbering may give a moved gate its old seat, which makes it unready. A router whose `--feeds` names only relays cannot carry gates' renewals.
- A command that waits for a leader past the end of a ceiling's release may be measured on the held power. Nodes stay with a stand-in of their own epoch for as long as it feeds them.
- A slack ceiling can lend an ended cut's baseline for 30 s. The dashboard words a slack ceiling as a cut in force.
- A server that honours `active` can hide a cancellation that was written after a run's end. `--align` over an hour may be wrong on a day when clocks change.
- On llama.cpp a stop sequence is still run past in markup that the gate does not know.
- The hand-over of very large replies has a limit of 1 s, and a census may be costly above 100,000 keys.
- Disk writes of over 2.5 s mean that no command is acknowledged. A router with no plan has its overflow refused in a cut.

## Not yet tried from outside

Prometheus and Modbus meters, and faulty sensors; the dashboard, evidence, slow disks and certificates since their fixes; `resume` on TLS, HTTP/2 and slow uplinks; HAProxy with TLS, or newer than 2.6; real vLLM and SGLang.
