# S5: one request of 16 KB took a router to 880 MiB

**Found by** the stress check.

**How it showed.** A gzipped chat body of 16 MiB, whose system message was `[0,0,0,...]`, took a router of 512 MiB to 880. Empty turns in Messages and Responses took 300 to 370.

**Cause.** Readers make a record for each list item, which can be a hundred times the item's JSON. The budget knew only the body's length.

**Fix.** The scan that all APIs share limits a body to 100,000 list items in its first six levels, and a router charges 512 bytes for each before it parses.
The same request now gets a 413, and the router stays at 60 MiB. A limit on all JSON values would have refused token ids, and earlier answers that come back with their logprobs.

**Test.** `TestARequestsListItemsAreLimited`, `TestTokenIDsAndCommasInTextAreNoItems`, `TestABodysListsAreChargedBeforeItIsParsed`.

**Cost.** A new limit. The charge is estimated from commas and brackets, so prose is overcharged for the moment that parsing takes.
