# A scorer that stands outside

## The problem

Every figure in this project is a claim about a run, and the product is the worst witness of its own run. The judge also has to keep up:
a trace can have 25 million requests, and Larkspur streams 1.25 million tokens a second.

## What was chosen

**One record a request, not a token.** Token k is due at `first + k × per_token`, so the greatest value of `time − k × per_token` over an
answer says whether any token was overdue. With the longest gap, that is all that lateness needs.

**Join as the records stream past.** An engine's start waits in a map until the client's record comes, and 2 s more for hosts whose clocks
differ. After that a request is two bits, which still catch a start that follows a refusal. A request with its two engine records costs
364 ns (`go test ./internal/lab/score -bench .`).

**The client does not decode JSON.** It looks for `"content":"` and parses tokens in place, at 76 ns a token
(`go test ./internal/lab/load -bench .`). Tokens need no escapes, so anything that would need a real parser is a wrong answer anyway.

**Violations and misses are apart.** A slow cut that is reported honestly keeps the promises, so it must not fail a drill; it must not be
hidden either.

The scorer repeats the product's rule for which pool may serve which class, on purpose. Its tests plant a bug for each rule in a made-up clean
run, and require exactly the expected violations. Beside them stand the cases just inside each limit, which must pass.

## What it found

| Run | Finding | Fix |
|---|---|---|
| Two real drills at once, starved of CPU | 107 requests got a 429 after an engine had started them: a slow router committed, and the repeat was refused elsewhere | A request that may have started is never refused ([client-failover.md](client-failover.md)) |
| Three times the large pool's capacity, real processes | 7 refusals beside an instance with 126 of 256 running. The gate stopped at exactly half, so any answer that ended put it under | The gate's last resort now reaches 60% |

## Where the scorer itself was wrong

- **Prompt work faded too fast.** To judge a refusal it averaged each engine's prompts over 1 s. A prompt of 100,000 tokens takes 7 s, so
  on Mooncake's lengths it blamed gates for refusals that none could have avoided. It now keeps the backlog, and counts the refused prompt too.
- **The clock for an honest shortfall started too soon.** In 3 of 200 random fault schedules the controllers were down when the command was
  sent, and status was blamed for a command that it had never seen. t90 still counts from the first try.

## The load generator was the first bottleneck

At a tenth of Larkspur, with each token written alone, gates took 5.9 cores, simulators 4.1, routers 2.6 and the generator 1.1; half of
it was system time. Letting engines join 50 ms of tokens saved less than expected (4.6, 3.2, 3.4 and 1.8 cores, on a machine that was less
busy): with 244 processes the cost is mostly waking up, not writing.

Then each node got a session of its own, so that Linux would share the CPU out fairly, and the one generator got one node's share. It sent 8% of its
requests over 0.1 s late, and said so; the run was void. Heavy traffic now comes from several processes.
