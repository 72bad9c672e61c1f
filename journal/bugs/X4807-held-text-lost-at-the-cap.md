# X4807: a moved answer lost its last tokens if they could begin a stop sequence

**Found by** the check of the fixes to engines, on real llama.cpp.

**How it showed.** A Messages answer with tools and a stop sequence moved once, and then met `max_tokens`. Its text ended `wxyz`, where with no fault it ended `wxyz.`. Over several stop sequences, caps and places of the break, 16 of 54 moved answers differed. Now none does.

**Cause.** For llama.cpp the gate looks for stop sequences itself, and holds back text that could begin one until the engine's finish. An overlap raises the engine's cap, so the gate ended the answer first.

**Fix.** While a continuation's text is held, each event also has the delta to send if the answer ends there. The answer takes that at its cap, and drops it otherwise.

**Not chosen.** Another call for just the last tokens. It would read the prompt again, and would fail the answer if a parser kept that text to itself.

**Tests.** `TestTextThatIsHeldForAStopStringIsSentAtTheCapOfAMovedAnswer`, `TestAStopStringIsFoundAndNamedForLlamaCpp`.

**Cost.** Held text is copied with each event of a continuation.

**A lead that did not show.** Held whitespace might be left out if the cap fell in the hidden opening of a tool call. On real llama.cpp, 48 such moved answers were all equal to the unmoved one.
