# A join token that is removed while the controllers' data is lost stays in force (open)

**Found by** a check of the operator's tools, on real processes.

**How it shows.** The controllers were killed, the token was removed, and they started empty or from a backup older than the token. 30 s later its gate started 23 requests in 6 s, with no warning.

**Cause.** A controller revokes only a token that it has known, and it keeps that list in its data directory. Nodes tell it only of tokens that are already revoked ([X8304](X8304-recovery-lifts-a-revocation.md)).

**What was tried.** No fix was built. These were judged by reading:

- Revoke any token that a certificate names and the credentials lack. A controller whose credentials are merely old would then make every node of a newer token exit, which `TestOldCredentialsRevokeNoNewerToken` forbids. A recovery is just when credentials may be old.
- Do so only if the file is newer than the certificate. A copy of an old file has a new time.
- Have `keys remove` leave the token's id in the credentials. That is sound, and is the fix to make, but it changes a stored format that 0.6.0 must also read.

Until then the manual says to put the token back for 10 s and remove it again. On real processes, its gate then started no request.

**Test.** `TestATokenThatIsRemovedWhileTheControllersDataIsLostIsRevoked`, expected to fail.
