# After a whole site of 0.4.0 was stopped and upgraded, no gate could enrol

- **Found by:** the check of the fixes to keys.
- **How it showed:** Every node got SIGTERM and started on 0.5.0. Each gate that used a join token was refused its own name, so nothing was served.
- **Cause:** A fix to [S10](S10-token-takes-a-silent-name.md) kept the name of every gate of 0.4.0 that was not known to have enrolled. We had taken that to cost only a gate that crashed during the upgrade.
- **Fix:** Only a name that is known to have a certificate file is kept.
- **Test:** `TestEnrolledGatesOfASiteThatWasStoppedForItsUpgradeComeBack`.
- **Cost:** S10 stays open for a gate that was never heard. That gate takes its name back when it starts, which is the smaller harm.
