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

## What is left

- Engines that share a GPU, and have neither an exporter nor declared ids, count twice. Nothing that a gate can see says otherwise.
- With no meter, pods that move to other hosts add their idle power until the command ends, so the cut runs deep.
- Two engines that work one GPU at once draw a little more than the harder alone. Only a meter sees that.
