# X7303: resumed requests with images did not fit a router that could have begun them

**Found by** a second check of 0.6.0's clients.

**How it showed.** One of two routers of 512 MiB was killed under 20 streams with an image of 5 MB each. Three ended in `answer_failed`.

**Cause.** A repeat was charged for its body both with and without the received text, for its whole life, though only the second is kept.

**Fix.** It is charged for the body that it keeps.

**Test.** `TestARepeatIsChargedForOneCopyOfItsBody` (`serve/router`).
