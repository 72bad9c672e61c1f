# X3707: a hung router made a capped key's resumed streams count twice

**Found by** the third check of clients and connectors.

**How it showed.** With a cap of 12, 8 streams moved from a paused router. The key was refused for 5 s, with at most 9 requests.

**Cause.** A repeat took over only a place whose link had broken. It came before the hung router's did, and the first place was then kept for a run that had another.

**Fix.** Two tries of one call share a place, which lasts until both have ended.
Letting the later try take the place was rejected. A client could then free a running request's place with a repeat that is turned down.

**Test.** `TestTheTriesOfOneCallShareAPlace`.

**Cost.** One more field in a lease. A client that sends no `Ebbgate-Try` cannot be told from a second one, and still counts twice.
