# Upgrading to 0.6.0, as its first user

All of this ran on real processes with simulated accelerators, once each unless it says otherwise.

## Old data

Only ledgers and a few caches had fixtures that a release had really written. So each release was built from its commit, and [wrote](../e2e/testdata/releases/write) its config, credentials, profile, request log, report, drill and local cluster. All open.

Made again from the ledger, the reports of 0.3.0 to 0.5.0 have the same value in every field but the time of making. Those of 0.1.0 and 0.2.0 give the same energy, but two samples are now set aside as spikes.
Ledgers with snapshots from `e69f2ca`, `ccbbf51` and `2c3abce`, where formats changed between releases, also replay to what those programs answered. They are not kept.

Format 6's fixture had no command for a feed or an area, and the key table had no fixture. Both do now.

## The upgrade, and back

Five machines of 0.5.0 served 10 requests a second through 0.5.0's `connect`, in a cut of 6 kW from 65.7. Half had callers' keys. The site followed the changelog, and then the runbook's way back. Lateness was not judged.

- All 2,448 answers with private keys were exact. Power stayed under 58 kW from the first restart on.
- Callers' keys got a 503 for about 130 s on the way up, and for about 10 s on the way back. So 0.5.0 does not wait for 0.6.0's answers to lapse, and a key that is repeated across the way back can probably run again. No key was repeated in this run.
- No metric, label or field of the control API that 0.5.0 showed was missing afterwards, and its command line worked on the new controllers.

Of 0.5.0's flags only the gate's `--data-dir` has left the help. All 360 scenario files of the five releases load, and 0.5.0's chart values render.

## The chart

The new chart changes every pod's template. So the guide's first step, which stops the controllers, also restarted the old routers while no controller was up. A stopping router of 0.5.0 refuses requests on kept connections, so that cost refusals too.
Keeping the old template in the chart would be code only for an old release. The guide holds the StatefulSet with a `partition` instead.

| Steps | Whole | Refused in step 1 | Refused in step 3 | Lost |
|---|---|---|---|---|
| As first written | 1,552 | 5 | 9 | 0 |
| With the routers held | 1,558 | 0 | 8 | 0 |

`prefillFor` worked as it stood. Its first test wrongly expected the decoders' `prompt_tokens_total` to stay still, but that rose by the same prompts as the worker read. It now checks that the worker read each prompt once, and holds no context afterwards.

## As a new user

- The binary said `(devel)`, since it took its version from a tag and no release has one. The number is now in the source, and a test ties the chart and the changelog to it.
- `canaries: {large: {v2:0.05}}` passed `config check`, as a weight of 0 for a revision called `v2:0.05`. A name with no weight is now refused.
- Left as they are: a feed's `limit_kw:` with no value means no ceiling; `status --dir` on a local fleet's own directory says that no cluster is up; a URL in place of `meter: {url: ...}` gets an error that names a Go type.
