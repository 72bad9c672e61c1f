# With no meter and no ids, engines that shared a GPU doubled a cut

**Found by** the check of 0.6.0's journal. All figures are from simulated accelerators.

**How it showed.** With two engines on each set of accelerators, status said `holding` at 63 kW for a true 33.

**Cause.** With no exporter and no `accelerator_ids`, an accelerator is named after its engine's URL, so no two engines were taken to share one.

**Fix.** Such a gate now reports its host, and which engines may share. On a host with any of those, all work but the busiest engine's joins the work that may be counted twice. Its fall is no cut unless a meter shows it, and the offer and the promise for 30 s leave it out. A baseline's makeup keeps the figure for the next leader.

| Option | Verdict |
|---|---|
| Count a host's engines as one everywhere | Power would be too low where they do not share, and a ceiling would be passed |
| Count the host's GPUs on its PCI bus | It proves sharing only when engines outnumber them |
| Weigh each engine by its share of memory | That bounds power, but not its fall: eight engines on four GPUs can pack onto four and free none |
| Doubt every host with several engines | Sound, but an ordinary host of vLLM with no exporter would offer nothing |
| **Doubt a host unless each engine has over half its GPU's memory** | vLLM gives that in `cache_config_info`, and its default is 0.9 |

**Tests.** `TestEnginesThatShareAcceleratorsWithNoIDsAddNothingToACut` was expected to fail. Its gates now report their hosts, and it gives 67 kW for a true 71. `TestAGateReportsWhichEnginesMayShareAcceleratorsUnseen` has the gate's part.
On real processes, with eight mock engines on four GPUs, status had said `holding` at 2.08 kW for a true 1.00. It now gives -0.48 for 1.02.

**Cost.** A site with no meter, exporter or ids, and several engines of SGLang or llama.cpp on a host, offers little or nothing, and its cuts run deep: 0 kW on offer in place of 108 in that test. Status names the remedy. `TestTheMainJob` is such a site, since its vLLMs have caches of a fixed size, so it now gives ids.
If such a site's leader has neither a makeup nor a memory, it claims nothing of a cut that began before it.

**Left.** A gate of 0.6.0 reports no host, so its engines count as before until it is upgraded. Nothing shows that virtual machines or MIG slices are parts of one GPU, nor that engines are on one host while their gates are on several.
