# CR1: one small request exhausted a router's memory, or spun a gate

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** A tool result with a call id of 200 KiB and 10,000 images asked a router for 4 GiB. A `tool_choice` with 8 million zeros took a router to 1.3 GiB and a gate to 3.9. A resumed answer with 4,000 tools and 1 MB of `<|` kept a gate's core busy long after its client had left.

**Cause.** A request is charged by its bytes and its list items, and three readers cost a product or read what was not counted.
The translation wrote the id twice for each attachment. gjson took `#` for a member's name, and so reached a list at the seventh level, past the count. The search for a call's head parsed all tools for each opening.

**The same mistake elsewhere.** Blocks inside a document inside a tool result lay past the count too. Narrowing `tool_choice` for llama.cpp cost tools times chosen names. Chat did not enforce its stated limits on tools.

**Fix.** A note names a call by at most 64 bytes of its id. The count follows nested content. Tools' names are read by walking their list, and chat enforces the limits. Heads are found in one pass, against names that are sorted once.
Rejecting long ids was the other choice, but some clients keep a model's state in them. Counting lists at every level would have refused large schemas that 0.6.0 took.

**Tests.** `TestARequestsMemoryAndTimeGrowNoFasterThanItsSize` (`serve/dialect`) swells each value of a request to each of five APIs, alone and in pairs, and finds the first two cases unaided. Also `TestAResumedAnswerDoesNotCostItsTextTimesItsTools`, `TestBlocksInsideOtherBlocksAreItems` and `TestChatHoldsToolsToTheirLimits` (`serve/chat`).

**Cost.** A request with such a note and an id of over 64 bytes has another digest than in 0.6.0. While routers are being upgraded, its repeat can be told that its key belongs to another request.

**Under a real cap.** The cases of CR1, CR6 and LK9 also passed with each node in a cgroup of 569 MiB, and no `GOMEMLIMIT`. The kernel killed none. The highest peaks were 172 MiB at a router, 71 at a gate and 437 at a controller.
