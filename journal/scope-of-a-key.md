# What a caller's key is hashed with

Release 0.6.0 hashed it with the API key's name, so a rename gave second answers. Four changes must each keep a key's answer, or keep two API keys apart. The options were judged by reading, and only the last was built.

| Scope | Rename | New secret, same name | Upgrade from 0.6.0 | Name given to another API key |
|---|---|---|---|---|
| The name | Second answer | Kept | Kept | Gets the other's answers |
| The secret's alias | Kept | Second answer | Second answer for every key in flight | Apart |
| The name, and former names that a router remembers | Second answer at a new router, or between two that reload at different times | Kept | Kept | Gets the other's answers |
| Two records for each key, by name and by alias | Kept | Kept | Kept | Gets the other's answers. It also halves the table |
| A scope that the table keeps for each secret | Kept | Kept | Kept | Apart |

The alias is simplest, but an upgrade to it would have to refuse callers' keys for 2 minutes, as the one from 0.5.0 does.

The scope begins as the name, so routers of 0.6.0 agree with it. It lapses 3 minutes after the secret's last use, and then follows the name again. Since a busy secret keeps its old name as its scope for good, a second record names the scope's owner. Without it, a new API key of that name would share the scope for good.

A check of this fix found that such a secret, whose scope is not its name, lost its keys when it was later replaced. So a third record then leads from the name to the scope. A router writes it as soon as it sees a rename, since a further check replaced the secret within the 15 s between renewals.

A scope once changed when another secret took it, which [gave second answers](bugs/X7602-restored-secret-got-a-second-answer.md).

Three cases remain:

- If an old secret is kept under another name while a new one takes its name, the new one begins a new scope, where 0.6.0 gave it the old one's answers. That edit looks just like giving the name to another customer, and a leak is worse.
- A router of 0.6.0 still goes by the name, so a rename during the upgrade is not safe, and [going back needs a pause](bugs/X10600-going-back-after-a-rename-gave-second-answers.md).
- If an idle API key's name is given to another, and some router still has the old file, both can hold that scope until the next renewal, 15 s later. One of them is then refused until its record lapses.

Private keys need no table, so they stay hashed with the name. Across a rename, a repeat of one goes on from its client's text, or [fails if it cannot](bugs/X10604-rename-loses-a-private-keys-run.md).
