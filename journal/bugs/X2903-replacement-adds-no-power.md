# X2903: with no meter, a machine that replaced one that stayed on added no power

- **Found by:** the check of the fixes to status and admission.
- **How it showed:** Under a ceiling of 26 kW, a machine was retired but stayed on, and then another joined. Status said `holding` at 22.8 kW for a simulated 31.0.
- **Cause:** The floor [covered a total](X2501-joined-machines-left-out-of-power.md), so the newcomer passed for the one that left. And under a ceiling that did not bind, a machine came off as soon as it left.
- **Fix:** While any command stands, a machine that leaves is counted until a meter is believed, and status warns of it. A gate at its address, or with its hardware, is that machine again.
  Hardware is a hash of the host's boot id and the engines' URLs. Names and addresses alone would not do: the Helm chart changes both at each update, which would have added the whole fleet again.
- **After:** Status gives 27.8 kW for 27.4, and says `short`.
- **Test:** `TestAMachineThatReplacesOneThatStaysOnAddsItsPower`, `TestHardwareIsKnownByItsHostAndItsEngines`.
- **Cost:** With no meter, machines that are replaced and switched off add up for as long as some command stands. So does a host that reboots and comes back with a new name and address.
- **Limits:** A gate that moves under its name, without leaving the roster, is taken for the same machine. One that leaves while no command stands is other load, which only a meter or `site.other_load_kw` can tell of.
