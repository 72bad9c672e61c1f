# Each accelerator has an id

All figures are from simulated accelerators or mock engines.

## The problem

0.5.0 counted power by engine, and guessed when two engines were one. It compared gates' addresses and hosts, and withheld any fall in work that reached an engine around its gate, in case that was a second gate's.
The guess erred both ways. With no meter, two gates in different containers gave `holding` at 12.5 kW for a true 5.3. Another balancer's real work was withheld, for 12 kW said of 19.
Engines that share a GPU were not considered at all: 2.04 kW for a true 0.81.

## Where an id comes from

| Source | Taken | Why |
|---|---|---|
| `accelerator_ids` in the config | First | It needs no exporter. It is refused in a machine type, where it would make all machines one |
| The exporter's `UUID` label | Second | It is the hardware's own, and configs of 0.5.0 already have `power_url` and `gpus` |
| The host and the GPU's index | No | A pod's own exporter calls its GPU 0, whichever that is |
| The engine's URL | Last | Every config has one |

A URL is not unique by itself. A loopback one is qualified by the host's boot and the network namespace, and a machine type's by the boot, since `http://engine:8000` is another engine on each host.
One in a gate's own entry stands alone, because the config already refuses two gates with the same one.

The review had the ledger assign each id to one gate. I did not build that: it refuses the second gate of a rolling replacement, and every time-sliced pod. The planner instead counts each accelerator with whichever of its engines works it hardest.

## The offer

The forecast takes instances to be independent, so it expects work to fall that a neighbour keeps going. By arithmetic, eight engines on four GPUs that pack onto two free two GPUs, unless those two share one.
The forecast says six, scaling it by the counted share says three, and subtracting the uncounted work says two. The last was built.
On real processes with eight such pods, status gave 0.95 kW for a true 1.01, was `short`, and offered nothing. Packing whole GPUs would offer more, and was not tried.

## Machines that leave in a cut

Silent gates now leave the roster after a minute, even in a cut, and may be busy beyond a partition. With no meter, a leaver goes on counting at its last draw. With one, its work becomes other load, so that the sum does not move.

A new pod with no exporter has new ids. If each added its idle power, replacing a tenth of the pods a minute would add the whole floor in ten minutes. So a leaver also ends when a gate has its address, or its host and URLs.
The new pod usually joins before the old one is dropped, so what joining adds can fall back, though never below what the last reading or the baseline had. After 30 such replacements the own cut is right to 1 kW.

## One engine behind two URLs (C9)

Ids from URLs overstated a cut that 0.5.0 had not. Two gates that reach one engine by different URLs each take the other's requests for foreign work, and each reports the whole engine's power.

**Asking the engine who it is** was considered, and not built. vLLM's `_created` series and llama.cpp's `Process-Start-Time-Unix` header give a start time. We found no such thing to rely on for every engine.
Worse, engines that are restored from one snapshot would all give the same time. They would count as one, and a ceiling would be passed.

**Doubting the foreign share** was chosen, because it errs only toward a deeper cut. A gate declares whether a config or an exporter named its accelerators (`Identified`). While any gate's were not,
the foreign share of each engine's work may be a double. Over all the gates of one engine those shares add up to exactly the excess, however the requests are split. A fall in the sum that no meter accounts for is left out of the cut and the offer.

The first build added that sum to what is assumed of absent machines, in one line ("Treat unidentified foreign work as a guess at absent machines"). That figure keeps its lowest value, so noise was withheld for good:
a cut of 30 kW ran at 45.9, where it now runs at 40.9. Nor does it apply to a baseline from a meter that is later lost.

| Status, for the true cut, in kW | Before | After |
|---|---|---|
| Real processes, 16 engines behind two gates, three runs | 17.9 for 10.9; 19.4 for 11.8; 18.1 for 10.9 | 11.3 for 12.9; 10.0 for 11.1; 10.8 for 11.9 |
| The planner alone, 30 shared engines, a cut of 30 kW | 37.9 for 27.7 | 38.7 for 40.9 |
| Both gates take work, and those engines drain | 72.5 for 37.2 | 41.1 for 43.8 |
| The second gates left just before the call | 37.6 for 2.7 | 37.4 for 38.4 |
| They leave in the cut | 36.5 for 27.6 | 38.1 for 50.9 |
| The meter is lost in the cut | 63.4 for 37.2 | 49.1 for 51.3 |

The price is paid by a site with another balancer, no names for its accelerators, and no meter at the call. With two foreign requests on each of 30 engines, status gave 35.7 kW for a true 43.4,
since packing onto those engines shrinks the foreign share. When that work ended it gave 29.4 for 56.1. With names it gave 28.9 for 29.7, and 19.5 for 20.1.
Status gives what it leaves out as `uncertainty_kw`, and names the remedy.

**A meter that returns** should end the doubt, as it did in 0.5.0. Simply dropping the doubt then failed: once the second gates left, status gave 37.2 kW for a true 27.3.
What works is to let the meter bound it. Work that is counted twice makes the meter read under the model, or makes the floor rise when it goes. So a later fall is doubted only as far as one of those has been seen.
With another balancer, status went from 30.5 kW for a true 56.0 to within 3 kW, and no row of the table above moved.

## What is left

- With no meter, `power_kw` still counts twice an engine that has two URLs, so a ceiling binds too soon. A feed whose meter is lost makes no allowance for such an engine.
- Engines that share a GPU, and have neither an exporter nor declared ids, count twice in `power_kw`, but [not in a cut](bugs/OV5-shared-gpu-with-no-ids-counts-twice.md).
- With no meter, pods that move to other hosts add their idle power until the command ends, so the cut runs deep.
- Two engines that work one GPU at once draw a little more than the harder alone. Only a meter sees that.

## The rules in detail, as of 0.6.0

### Each accelerator counts once

A gate gives each accelerator an id, from the first of these that it has:

1. The engine's `accelerator_ids` in the config.
2. The `UUID` that `power_url` gives for its `gpus`.
3. The engine's URL. A loopback URL names an engine within one network namespace, a machine type's URL within one host, and any other throughout the site.

An accelerator that several engines or gates share counts at the hardest work that any of them reports. The offer leaves out the rest of their work.
The URL cannot show that two engines share a GPU, so give such engines `power_url` and `gpus`, or `accelerator_ids`.

Two gates that reach one engine by different URLs both count it. So while any gate's ids come from URLs, a fall in work that reaches engines around their gates counts toward a cut only if a meter accounts for it.
Beside another balancer, such a site cuts deeper than status says, by up to that balancer's work. Status gives the difference in `uncertainty_kw`, and warns.

While a command stands and no meter is believed, a machine that joins adds its idle power. One that leaves may still be on and busy, so it goes on counting, and status warns.
On a feed, or under the site's `limit_kw`, it does so for a day with no command too; add machines that stay on for longer to `other_load_kw`.
The count ends when a gate has its accelerators, its address, or the same engine URLs on its host. What a baseline only assumed of silent machines never counts toward a cut.
