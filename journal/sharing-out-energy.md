# Sharing out energy

All runs are on simulated accelerators. [The manual](../docs/energy.md) has the rule and its accuracy.

## The problem

A user of 0.7.0 could not give finance the energy of a tenant, or what saving had saved. The goal was each large key within 5% of a stated rule on true power, and the sum within 2%.

## The rule

A large instance draws 486 W idle, 1,730 W with one answer and 1,950 W with 64. So an answer has no marginal cost worth the name, and any rule is a convention. These were weighed on paper:

| Rule | What is wrong |
|---|---|
| By tokens | It needs a rate between prompt and output tokens, and an unstreamed request shows none until its end |
| Equally by time | A prompt of 5,000 tokens takes the whole engine for 0.35 s, or 800 J. Beside 30 answers it would pay for a thirtieth of that |
| **A prompt's time to its request, and the rest equally** | A gate does not see when a prompt is read, and must estimate it |

The meter keeps one clock of joules for each sequence, so a piece costs a subtraction however many are running. A prompt is charged as it begins, and stops that clock for its time.
It is corrected three times: by the engine's count of the prompt, by the time to its first token, and by the engine's count of cached tokens. Each correction goes back to those who are running then.

With accelerators that drop their clocks, the key with long prompts and short answers was off by up to 5.3%. The 150 ms of waking is spent at a prompt's power. Once that counted as the prompt's time, the worst key was off by 1.9%.

## Sensors

A sensor's reading is of the last second, and power lags by 0.3 s more. Shared out directly, it would give the end of each lone answer to idle. So readings only scale the profile, with one gain for idle and one for busy, learned 3 s after each change between the two.
A simulated sensor is off by up to 5%, and an instance is off its profile by up to 3%. So sensors make a well-calibrated site slightly worse: the sum was within 0.3% without them, and 0.5% with. They are what keeps a profile that is 10% off within 1.0%.

On real processes, with 8 instances for about a minute, the sum over all nodes was within 0.5% and 0.1% of the sensors' own energy counters, in two runs that each had a slow machine.

## Who counts

| Option | What is wrong |
|---|---|
| Gates, by key | 12,000 gates times the keys, and each series is so sparse that Prometheus misses much of it as first values. Not built |
| The leader, from reports | It adds to the path that limits a campus. Not built |
| Routers, from a receipt at a run's end | A cancelled request has none, and a second reader would count the run again. Not built |
| **Routers, from 8 bytes in each piece, and gates for the rest** | The sum needs both kinds of node |

A piece has only the energy that no reader has been told, so a run that outlives its router is counted once. Pieces are laid out by hand, and 0.7.0 cannot skip a field in them. So a router asks for it, in a field of the commit that old gates ignore.
Between sites only the last piece has it, since the others are deltas of a few bytes.

We first gave each of a gateway's tenants a series, up to the bound. That broke an older promise that no request adds a metric, and its test said so. Tenants are now told apart only in the log.

## What is left

- A counter cannot fall. If an engine reports at the end that a prompt was cached, and the gate had not foreseen it, the row is corrected but the router's counter may keep the excess.
- Groups, prefill workers and tiers were not measured. A load from a tier is charged as a running sequence.
- Hosts and cooling are left out. They would all go under idle, or be a constant factor.
