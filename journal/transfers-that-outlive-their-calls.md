# Transfers that outlive their calls

**Partly superseded** by [what-an-engine-remembers](what-an-engine-remembers.md). That replaces "With no record".

vLLM 0.10.2 frees a request's blocks when its connection closes, and does not cancel the transfer that is filling them ([LK1](bugs/LK1-aborted-fetch-writes-into-other-answers.md)).
A live gate can simply keep the call open. The hard part is a gate that is killed: its successor must learn that a transfer is outstanding, and then that it has ended.
The options were compared by reading vLLM's source. Only those in bold were built.

## Learning of it

| Option | Drawback |
|---|---|
| Ask the engine | No gauge counts an aborted request's transfer |
| Make a call that vLLM does not abort | Both endpoints cancel on a disconnect |
| Treat every restart as a lost fetch | The gate would need a context from every worker, and one hung worker would keep out each decoder whose gate restarts |
| Ask the workers' gates or the routers | All of them would have to answer first |
| **A file for each open fetch** | The directory must last as long as the engine. It needs no sync, since a loss of power ends the transfer too |

## Learning that it has ended

| Option | Drawback |
|---|---|
| Wait a fixed time | A frozen worker can wake at any time |
| **Wait for the engine to restart** | Alone, it would cost minutes and a person for each gate that dies under load. `process_start_time_seconds` shows a restart. A refused connection is trusted only if the engine lacks that, since a proxy's death looks the same |
| Fetch one block from the same worker | It shows that the path works, but can overtake a large transfer |
| A call with the lost id and no worker's address | It ends exactly when the lost transfer does, but never if that had not begun |
| **Fetch one block under the lost id, between two under new ids** | Three small calls, and the worker logs "Potentially invalid KV blocks". If the worker has died meanwhile, the empty decoder may exit or wait |

The connector keeps a list of transfers for each request id, and reports the id only when all have ended. So the second call is a proof, and needs no order among transfers.
My first plan was that call alone. But the scheduler remembers an aborted id whose transfer has ended, so the call would return before its own block had been written, and leave a small transfer of the same kind.
The third call covers that one, by order alone. For the same reason the gate sends that id no more.
The first is for real NIXL, where vLLM would release a finished handle again at each step while another under its id is in progress.

## With no record

This is the design of 0.7.0. [A later one](what-an-engine-remembers.md) took the first option, and made it rare.

An empty directory once meant "no open fetch". Then a file named `complete` meant that, but it outlived its truth. Now [the engine's count of aborted tokens](bugs/LK1-aborted-fetch-writes-into-other-answers.md#a-directory-that-is-out-of-date) must match the one that the directory has.

| Option | Drawback |
|---|---|
| Stay out until the engine restarts | Every upgrade, and every gate without a lasting directory, would cost a restart of its engine |
| **Compare `prefix_cache_queries_total` with `prompt_tokens_total`** | Equal counts show that no prompt was aborted before its first token. One client that leaves early makes them differ for good, so a gate writes down the difference that it has seen |
| Have routers or workers remember open fetches | They can restart too, and those of 0.6.0 remember none |
| **Fetch one block from every rank of every worker, on every rank, and again 2 s later** | It rests on order and time, since the lost id is unknown. A worker that is down keeps the decoder out |

A router carries those contexts. It asks workers with the messages of 0.6.0, so decoders and workers can be upgraded in any order, after routers.
For 50 s afterwards the decoder declines releases, since one could have a lost fetch's id.

A decoder that picks its own ranks may take any of these calls on another rank than the lost fetch's. So with a record it stays out until it restarts. With none, [its counters](bugs/X7411-decoder-group-out-after-upgrade.md) must show that every rank has fetched.

## What is left

- A worker whose gate has left cannot be asked, so [the decoder may have to restart](bugs/LK1-aborted-fetch-writes-into-other-answers.md#a-worker-whose-gate-was-enrolled-or-retired).
- None of this has met real NIXL.
