# X4751: a diary that its gate had no permission to reach counted as removed

**Found by** reading, and then shown in a test.

**How it showed.** A gate lost the permission to search `keys/`, and went on voting. Once that was mended and it had restarted, it trusted a diary that lacked those seals. With two such registrars, a repeat would run again.

**Cause.** A gate that cannot write must spoil its diary before it votes. It took a refusal to look as proof that there was none.

**Fix.** It gives no vote until it can spoil the diary, and status says so.

**Test.** `TestARegistrarGivesNoVoteWhileItLacksPermissionToReachItsDiary` (`serve/registrar`).

**Cost.** Such a gate is a silent registrar. One with no `--data-dir`, whose `$HOME` is closed to it as it starts, runs with no diary as before: otherwise a site of 0.4.0 that ran so would refuse every key after its upgrade.
If its `$HOME` is then opened, it goes back to an earlier directory, which [needs a reboot](../../docs/requests.md#idempotency-keys).

**At the start.** Three gates whose own directory was another user's started, passed `/readyz`, and refused 5 keys of 5. Such a gate now exits with an error that names the directory, and so serves nothing until that is mended (`TestOnlyADirectoryThatWouldCostTheVotesFailsItsCheck`).
With `$HOME` closed, read-only or unset, gates served 5 of 5. The shipped units and chart give a gate its own directory.
