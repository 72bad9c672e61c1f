# What the new features of 0.8.0 promise

This list was drawn from the manual and the changelog by a checker who wrote none of the code. It adds to the five [guarantees](../docs/guarantees.md), which bind every new feature too.
A **!** marks a promise whose breach would be lost confirmed data, a leak, a wrong or second answer, or an overstated cut. [The check](checking-0.8.md) says which were judged.

## Placement

1. **!** A router may ask several gates for one request, but only one engine starts it. A refused request starts nowhere.
2. A slow network does not turn into power. A closed instance wakes only when the busy ones have declined, or the request would be late.
3. A router that is short of CPU refuses new requests with a 429, lowest priority first, and still ends those that it has.
4. At a site of up to 12,000 gates, any router finds a turn's context and a resumed answer's run.

## Agents

5. **!** An agent's next turn may run anywhere that its key allows. No running answer moves for a cut, and each turn's answer is whole.
6. **!** The offer allows for turns that are tied to their instances, so it is firm at a site of agents too.
7. **!** `prompt_cache_key` and `session_id` decide only where a turn runs. They never let one key read another's cache.

## Cache tiers

8. **!** No API key or tenant gets a hit from another's context, in an engine or a tier, at home or at a peer. A gate tries that before it sends a client's prompt.
9. **!** No set of weights loads another's blocks.
10. **!** A tier that is slow, empty or gone costs time and power, and no answer. Status reports the cut that is lost.
11. A gate admits a load only if its engine could read that context in time instead.

## Rest and the power hook

12. No machine rests unless the operator has set `rest_machines` and given a hook. `available_kw` never counts on a rest.
13. **!** No machine is switched off while an answer runs on it. From the moment that its gate confirms, it takes no work.
14. **!** No machine is switched off with a kept answer. Repeats of callers' keys and of private keys find theirs at another gate.
15. **!** A rest counts in `delivered_kw`, `own_cut_kw`, `saved_kw` and the report only as far as the meter shows it, whatever the hook says.
16. Each pool keeps its reserve awake: all of the site's own work with no peer, and the work that runs here with a rack lost.
17. No death, restart or partition of a leader, and no slow or lying hook, leaves more machines off than that, or leaves one forgotten.
18. With every controller down, the hook wakes the machines when their command ends, or within 4 minutes if they rest for no command.
19. The hook shuts a machine down only gracefully, and once for each rest. It refuses a deposed leader's calls, and has each time to wake on disk first.
20. A release refuses nobody. A machine that does not come back is named, and another wakes in its place.

## Schedules and ramps

21. **!** A schedule is recorded whole or not at all. One that was acknowledged lasts like a command, and one that was refused is never recorded.
22. **!** Loading a schedule again changes nothing. `replaces` ends all of the named schedule in the step that records the new one.
23. **!** Each ceiling is met at its start, or status reports the shortfall. Ceilings start and end with every controller down.
24. Power rises no faster than `ramp_up_kw_per_s`, as far as packing, waiting work and peers allow. Status reports the rest, and nobody is refused for it.
25. **!** Each depth in `available_by_time` is in place by its time, if it is called now.

## Ceilings by name

26. **!** A ceiling ends another command, or is ended by one, only if that is named. Otherwise both stay in force, and the lower binds.

## Kept text at peers

27. **!** A peer's engine gets the client's prompt byte for byte, whether or not the peer kept its earlier text, and also after an earlier message has changed.
28. **!** Kept text is found only by a SHA-256 that the sending router computes, and only for the site and the API key or tenant that sent it.
29. **!** It stays in a gate's memory alone, for at most 5 minutes after it was last sent, and only at a site where the request could run.
30. Losing it costs one round trip, and no answer.

## A fleet through faults

31. **!** Leases never count room twice: not with a holder's or a granter's controllers down, and not with a site split in two.
32. Work that is leaving goes on leaving while its site has no controller. A site with no leader takes no guests.
33. A receiver keeps its own limit while it has guests, or reports the shortfall.
34. **!** When a peer or a link is lost, its answers move and end whole, only at sites that their keys allow.
35. **!** Status says `short` while such a fault takes the cut under 90%. The cut returns with the room.
36. If one site of a called area falls short, the others make it up as far as their offers allow, even if the site that took the call is silent.

## Spans, the request log and energy

37. **!** No span or row holds a prompt, an answer, an engine's message, baggage or a secret. A peer's spans name no key or tenant.
38. Each valid request has one row, at the router that took it, with its true key, outcome, length and site. Rows that are lost are counted.
39. No request waits for the collector or for the log's disk.
40. Energy above idle is counted once, under the key that used it. The sum is within a few percent of the accelerators' own.
41. **!** What rest has saved is counted only as far as the meter shows it.
