# X2903 (open): with no meter, a machine that replaces one that stays on adds no power

- **Found by:** the check of the fixes to status and admission.
- **How it shows:** Under a ceiling of 26 kW, a machine is retired but stays on, and then another joins. Status says `holding` at 22.8 kW for a simulated 31.0.
- **Cause:** The floor [covers a total](X2501-joined-machines-left-out-of-power.md), so the newcomer passes for the one that left.
- **Not tried:** Counting by name. A gate that comes back under a new name on the same machine looks just like this, so each such update would add the whole fleet again while a command stands.
- **Test:** `TestAMachineThatReplacesOneThatStaysOnAddsItsPower` is expected to fail.
