# T2: a request with several choices made others late

**Found by** the second check of the clients' record.

**How it showed.** With no fault, one request with `n: 8` and 8,000 tokens of prompt made 5 to 7 of 150 short requests 2.3 to 2.5 s late. The engines were simulated.

**Cause.** The gate booked the prompt's reading and memory once. An engine runs each choice as a request of its own, and shares the prompt only through its prefix cache.

**Fix.** Each copy is booked, unless the engine or the request's kind has been seen to hit that cache (`core/admit/choices.go`). A first token shows only that one copy is read, so the rest stay owed for as long as they should take.
None of the 150 is now late, with the simulator's cache on or off.

**Tests.** `TestEachChoicesPromptMustFitBesideTheRunningAnswers` and `TestAFirstTokenDoesNotShowThatEveryChoiceIsRead` (`core/admit`).

**Cost.** That request is now refused unless an instance is empty or has 5 s of slack, also by an engine whose cache works but has yet to show it.

**What is left.** An empty instance takes it, and its own first choice can then fall behind while the copies are read: by 1.5 s with no cache (`TestAnEmptyInstanceTakesChoicesOnlyIfTheFirstWillBeOnTime`, expected to fail).
Refusing it there was not tried. A site whose cache works might then never take the request that shows it. After a move, the other choices start once the first has ended; their memory is booked, but not that later reading.

Running the first choice alone, and the others in a next call, was weighed and not built. The instance would take other answers meanwhile, and the later reading would make those late, which is worse.
It would have to wait for seconds of slack that a busy instance never has, and would double the time of such a request on every engine whose cache has yet to show.
