# T3 (mostly fixed): a long prompt with `n: 2` was refused beside room

**Found by** a check of the last fixes. It is a cost of [booking each choice](T2-choices-booked-once.md).

**Cause.** Each copy of the prompt is booked until the engine's cache has been seen to hit. Choices showed that by all beginning in under half of the time for every copy.
Two never can, since the first copy is that half.

**Fix.** Once the engine has counted the prompt, the first copy's time is left out of both sides (`core/admit/choices.go`).

**Test.** `TestTwoChoicesCanShowThatTheCacheWorks` (`core/admit`).

**What is left.** Until an instance or the request's kind has shown a hit, it is still booked twice. A profile may claim a cache that is off, and others would then be late.
`TestTheFirstRequestWithTwoChoicesIsTakenBesideOneAnswer` marks it.
