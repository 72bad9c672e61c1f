# Renaming an API key loses the runs of its private keys (open)

**Found by** the check of clients' records, on real processes.

**How it shows.** An API key with `stream_unsafe` was renamed while `connect` streamed eight schema-bound answers, and a router was killed. Three ended in `answer_failed`, though no instance failed. 0.6.0 does the same.

**Cause.** A private key is hashed with its API key's name, so a repeat after a rename is another key. Only callers' keys have [a scope](../scope-of-a-key.md), which needs the key table.

**The attempt** is commit c8dc5d8b, which was reverted. It hashed a private key with its secret's alias. A router of 0.6.0 still uses the name, so that moved the failure to every upgrade, with no rename.

| A router is killed under eight answers | Without it | With it |
|---|---|---|
| After a rename | 3 fail | 0 |
| It runs 0.6.0, and the other is upgraded | 0 | 4 fail |

A router that remembers a secret's first name would disagree for good with one that starts later. A sound fix has the gate find a run by either hash, which changes the link's protocol.

**Test.** `TestAPrivateKeyFindsItsRunWhenItsAPIKeyIsRenamed`, expected to fail.
