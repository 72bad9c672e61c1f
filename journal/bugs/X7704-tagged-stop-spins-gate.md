# X7704: a stop sequence of many tags spun a gate before llama.cpp

**Found by** the second check of clients and connectors.

**How it showed.** One Messages request with 1.5 MB of `<tool>` as a stop sequence kept a core busy for over 20 s after its client had left.

**Cause.** `sortMarkup` searched the whole body for its tools once for each tag. Each tag is also looked for in the template, which takes linear time, but too much of it for 16 MiB.

**Fix.** The body is searched once. Only stop sequences with a bracket are examined, and more than 32 KiB of those get a 400. Leaving the excess to the engine was the other choice, but it would not say that one had ended the answer.

**Test.** `TestTheTagsThatAreLookedForInATemplateAreLimited` (`upstream`), which failed without the fix. The test of growth does not reach this code, which needs an engine.

**Cost.** That limit is new, for Messages on llama.cpp.
