# S9: a cap that was added to a key ignored its running requests

**Found by** a lead from reading the code.

**How it showed.** With one request running, the key was given a cap of 1, and a second was admitted.

**Cause.** A request took a place only if its key had a cap when it arrived.

**Fix.** A reload that gives a key its cap has each of its running requests take a place.

**Test.** `TestANewCapCountsTheRequestsThatAreRunning`.

**Cost.** Each request of a key with no cap registers a callback, under one lock for the key.
