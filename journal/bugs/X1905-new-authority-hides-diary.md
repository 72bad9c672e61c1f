# X1905: a change of authority hid every diary

**Found by** the check of the newest fixes to keys.

**How it showed.** A site of one gate restarted on the new authority's certificates. 24 of 24 keys that had just been sealed got a second answer.

**Cause.** A diary's file is named for the authority that signed the node's certificate.

**Fix.** A node takes up its latest diary under any authority that it trusts, and removes the others once it has begun its own.

An enrolled gate that follows the change without a restart renames its diary within a second.

**Tests.** `TestADiaryOutlastsAChangeOfAuthority` and `TestADiaryFollowsTheAuthorityOfARunningGate` (`serve/registrar`).
