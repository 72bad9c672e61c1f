# S6: a prompt reached a router's log, and an engine's password a gate's `/readyz`

**Found by** the stress check.

**How it showed.** An engine's error that quoted its input was logged at WARN, 9 of 9 times. An engine at `http://user:password@host` that listed no model had that URL shown with no key.

**Cause.** The router logged the message that it gave the client, which may be an engine's. The gate put its engine's URL in two errors.

**Fix.** The router logs the error's code and its own reason for ending the request, never the client's message. No error of `upstream` quotes the URL, but for net/http's, which masks the password.

**Tests.** `TestAnEnginesWordsStayOutOfTheRoutersLog` (`serve/router`) and `TestNoErrorShowsAnEnginesPassword` (`serve/upstream`).

**Cost.** An operator finds an engine's words in the engine's log, by the request's id.
