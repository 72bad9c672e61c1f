# X7103: a peer whose engines hung kept its guests

- **Found by:** a record of a fleet.
- **How it showed:** Answers stalled for about 12 s beside an idle home site.
- **Cause:** A peer tried each of its engines in turn before it gave a guest back.
- **Fix:** It gives a guest back after two failures with no token between them.
- **Test:** `TestARequestThatCrashesEnginesHasOneLimitInAWholeFleet`.
- **Cost:** Such an answer may come home in a cut though a third instance of the peer would have served it.
