# X2401: with thinking left unparsed, a failover lost the whole answer

**Found by** the check of clients and connectors, on real llama.cpp with a tiny model.

**How it showed.** With `--reasoning-format none` and a template in gpt-oss's form, a kill in the thinking gave none of the answer's 40 words, and a clean `stop`.

**Cause.** The text held the template's own markup, and was sent back as the final message. The parser shows nothing after that message's first end.

**Fix.** Text that holds special tokens is written afresh on such an engine, as part of [X2405's fix](X2405-call-after-preamble-lost.md).

**Test.** `TestTextThatMayHaveBeenInAnotherKindOfMessageIsWrittenAfresh`.

**Cost.** The answer thinks again, unseen.
