# Why the gate decides, and how

Forty routers place work from loads that are 200 ms old, onto a set of instances that a cut keeps as small as it
can. Somebody must know whether one more request fits. The figures here are from virtual-time drills on simulated
accelerators, at a twentieth of Larkspur unless stated. [Results](../docs/results.md) has the current ones.

## Who decides

All four were built and run on the reference scenario, at a fifth of Larkspur. The first three remain as `--policy` rivals.

| Who | Policy | What happened |
|---|---|---|
| Each router, from the shared view plus its own sends | `fullest` | 25% of the run's requests late. All routers see the same gap and fill it |
| Each router, on instances that only it uses | `slices` | None late, but 379 refused beside idle instances: the busiest router gets 4.4 times the mean |
| The gate, by a count of 96 | `fixed-count` | 0.5% late. Under overload (at a tenth of Larkspur) 9% late, 64% on Azure's lengths and 92% on Mooncake's |
| The gate, by predicted deadlines | shipped | None late or refused. It also rescues the herd: `fullest-gated` has none late |

A count fails because requests are not alike. A 2,000-token prompt stalls every answer on its engine for 140 ms, which is
as long as 1,500 more running requests would add to one step. So the gate keeps each request's next deadline, and admits a
prompt only if the stall that it causes leaves all of them on time.

## Long prompts under overload

At three times capacity every scrap of slack is taken as it appears, and a short prompt needs the least.

| Test applied to a short prompt | Admitted: under 512 tokens | 4,096 to 8,191 |
|---|---|---|
| As if it filled one step, 2,048 tokens | 36% | 3% |
| As if it were as long as the longest refused in the last 3 s, up to about 7,500 | 33% | 15 to 27% |
| The same, in the test of KV memory too | 33% | 28% |

The last is shipped. At first it applied always, and at the start of an overload it refused requests on instances that were
under half their limits. Now the test of deadlines applies it only above 70% of the prompt limit.

That does not help Mooncake's prompts of 16,000 tokens and more. One of 100,000 stalls an engine for 7 s, and to have that much slack an instance
must take nothing for over 3 s. It is then nearly idle, and a short request that is refused meanwhile is refused needlessly. So someone else must serve the short ones.
The table gives the share admitted by prompt length, on `overload-mooncake` at a tenth of Larkspur, seed 1. Nobody was late in any of them.

| Rule | Under 4k | 4 to 8k | 8 to 16k | 16 to 32k | 32 to 64k | Over 64k | Refused needlessly | Tokens/s an instance |
|---|---|---|---|---|---|---|---|---|
| None | 89% | 89% | 69% | 15% | 0 | 0 | 84 | 506 |
| An instance that refuses a long prompt saves up for the next, and refuses all shorter ones | 76% | 76% | 53% | 23% | 11% | 8% | 3,128 | 439 |
| It still takes a short one that has nowhere else to go | 93% | 87% | 43% | 24% | 2% | 0 | 540 | 483 |
| And between such turns it takes only short ones | 100% | 95% | 17% | 21% | 15% | 3% | 61 | 469 |
| Only when short ones are running out of room, and turns only after a router has refused someone | 100% | 95% | 18% | 16% | 14% | 6% | 26 | 464 |

The last is shipped (`core/admit/turn.go`). What starved the long prompts was not the short ones, which need under a third of the pool, but those of
8,000 to 16,000 tokens. They took the room of the short ones, which then broke into every instance that was saving.

- **Fairness costs requests.** One huge prompt takes the room of ten middling ones. At half that rate, prompts over 32,000 tokens went from
  19% and 1% admitted to 45% and 25%, refusals from 10% of requests to 19%, and output fell by 11%.
- **A last resort is no sign of overload.** Turns first began whenever a busy gate refused one. That changed runs in which nobody was refused,
  and at the edge of overload it tripled refusals (72 to 202). Only a router knows that a request was turned away, so its offers now say so for 5 s. Runs with no refusal are identical to before.
- Short prompts are still favoured: all of them are served before the rest share what is left.

## KV memory, when lengths are unknown

An engine that runs out of memory evicts an answer, and that answer is late. The test is answers that suddenly become ten times
longer during a cut, with lognormal lengths or all exactly 5,000 tokens, and with or without controllers.

| Step | Lognormal | Exact | No controllers | Long answers at 3 times capacity |
|---|---|---|---|---|
| Reserve 1.4 times the learned mean of running answers, raised by their ages; cap the unproven, except as a last resort | 0 late, 1,922 refused needlessly | 853 late | 393 late | 33 late, 7,552 needless, 2,200 tokens/s an instance |
| Reserve what a batch really holds; make that exception only without evidence of a change | 0, 0 | 180 late | 3 late | 0, 0, 3,100 tokens/s |
| Only short answers vouch; no exception on a stale plan during a cut | 0, 0 | 0 late, 13 needless | 0, 0 | 0, 0 |

What we learned on the way:

- **The learned reserve was the first problem.** The planner guesses a heavy tail beyond the oldest answer it has seen, which is
  right for forecasting a drain. As a reserve it swung between 300 and 47,000 tokens within a minute. The reserve now takes unseen
  answers to end soon after the oldest, and the gate's other guards cover the rest.
- **The mean final length is twice too much.** Lognormal answers do not peak together: a batch holds about 0.6 of the mean length
  for each. Answers of one length hold all of it. `Survival.HeldTokens` works out which applies.
- **No estimate can see a change before answers fail to end.** By then an instance that took overflow held 241 long answers. So
  the gate bounds what it has taken on trust. A request is vouched for once two that were admitted after it have ended at a usual
  length, and the unvouched must fit at ten times that length. With Larkspur's lengths that allows about 72 at a time. It costs
  throughput under overload, together with the room kept for long prompts: from 3,940 tokens/s an instance to 3,570.
- **A wrong guess.** We blamed the evictions without controllers on long answers that ended early and vouched for longer ones. A stricter
  rule only took 13 late requests to 8. The cause was a stale plan's overflow list, which made a flood look like a last resort.

The limits: the bound is for a tenfold change, and at most 1/80 of KV memory an answer. It is waived for a request that would otherwise be refused by an
instance under 60% of its limits with no sign of a change. Answers that [fail to end](bugs/T6-longer-answers-taken-on-trust.md) are such a sign, but a steep overload and a tenfold change that arrive together can still evict. `max_tokens` removes the doubt.

## Recoveries

A recovery outranks new work and may use the last 6% of each limit. It was also allowed to queue behind other prompts for as long as its router
thought it had, but a second router does not know how long the client has waited. It now waits behind at most 0.3 s of prompts unless nothing else is left.

## Caution that refuses needlessly

Every margin above can turn a client away from an instance that the scorer finds under half its limits. Ten overloads that the gate was not tuned on
(at a fiftieth of Larkspur) had nobody late, but four refused needlessly. Answers of exactly 500 tokens gave 1,353 such refusals, and a sudden surge 514.

- The gate took an overflow onto an open instance for a router's last resort. But the planner sees only admitted traffic, and may keep most instances closed under overload.
  The router now says so in the offer, and may ask again where it was refused cautiously.
- A prompt counted as owed until its first token, though most of it might be done. For a last resort, 70% of the progress that the clock suggests is now believed.
  Believing it always would make requests late whenever an engine is slower than the gate thinks.

Those two fell to 0 and 0 to 2. What remains: up to 2% of refusals with engines 15% slower than their profile, and a few dozen in a run on Mooncake's lengths, on very heavy tails and on the exact tenfold change.
Answers that last minutes get only about 70% of the throughput that KV memory allows.

## Who says that a prompt is too long

The router used to, from its 4 bytes a token, with a final 400. That was wrong both ways. Prose with long words was rejected although it would
fit, and so was its continuation after a failure. Dense text passed the router, and a flexible request then got the 400 of whichever model it was sent
to, though the other had the context. We looked for a number of bytes past which nothing can fit, to keep a quick rejection. There is none: templates drop
earlier reasoning, and vLLM truncates on request. So the estimate is clamped to the longest context that the class has, and only an engine with that
context rejects. The cost is that a hopeless prompt holds an instance for as long as the engine takes to tokenize it.

## Real tenants

Tool calls, dense text, large prefill budgets and bursts of long answers each broke an assumption above. The reserve and the tables of figures above describe the gate before this section.

**Silence.** A withheld tool call made its engine look slow and its own deadline overdue, which shut the instance. A silent request is now presumed to advance by the model's steps. Speed is measured only from requests that deliver:
each books its share of the time, and of finished prompts, when a token proves it. We first planned per-request intervals, and dropped that on paper: a four-token answer inside another's stall looks ten times slow.

| What we saw | Cause | Fix |
|---|---|---|
| Healthy engines measured 1.5 to 4 times slow | A sample carried half of the owed prompts into the next, and tokens were credited by the batch at the time of booking | No carry; both ends of a sample must be clear; credit by the mean share |
| Late requests behind 100,000-token prompts | The model's backlog ran out before the real one, its steps raced ahead, and flowing answers were presumed to be further on | Steps are slow for as long as any prompt is owed |
| Conversations measured 0.87, and then overflowed | A cache hit was credited as the miss it might have been | Credit the expected work only |

**Memory.** One reserve for all answers became a forecast for each number of steps ahead, from each kind's own distribution. A stranger runs to its `max_tokens`, which is what refuses a burst of them.

| Version | `overload-long-answers`, of the bound | Late | Needless |
|---|---|---|---|
| One reserve | 71% | 0 | 0 |
| Forecast, flat for a doubling beyond the evidence | 72% | 0 | 7,915 |
| Flat only while nothing has ended; 3.5 deviations | 82% | 0 | 0 |
| 3.2 deviations, which may use the room kept for recoveries | 89% | 0 | 0 |

The middle rows are at a twentieth of Larkspur and the others at a tenth. The surprise guard first covered only the candidate's tier, to spare anchors. Two classes in two tiers then took twice the limit, and 145 were evicted. Covering all tiers cost the anchors nothing that we could measure.

**Needless refusals** had four causes, found by printing the instance that the scorer named:

- An instance saving up for a huge prompt sat under half full while short ones were refused. Its turn now ends after three such, and it never saves with under five requests. Cancelling at the first cut the share of prompts over 32,000 tokens admitted from 7% to 4%.
- A load is 0.3 s old when a router uses it, and prompts pass faster. Gates report what it will be by then.
- Without controllers, a load once heard as full stayed so for 5 s. It now fades. Fading over 2 s made it forty times worse, since every instance then looked roomy.
- Strangers' prompts counted double in the first second. A half-empty engine takes a last resort at its likely length.

One remains by nature. Answers of exactly one length that began together end together, and an instance can fall from full to half within one report.

## An instance that looked full and was not

`long-prompt-surge` had 131 to 145 needless refusals a run at a tenth of the size. I looked first at the turns that long prompts get, but gates had refused almost nothing: routers never asked them.
An instance that had just turned a request away for a possible surprise reported that surprise as its load, over 100%, although it would have admitted the same request as a last resort. It now reports at most 70% in that case, and six runs had none.
