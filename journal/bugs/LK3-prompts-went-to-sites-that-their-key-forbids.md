# LK3: prompts went to sites that their key forbids

- **Found by:** the checks of 0.6.0's fleets and clients.
- **How it showed:** A fallback ran the prompt of a key that home pins, if `connect` had had no answer for it. A fallback in a cut sent 6 or 7 of 10 prompts of an `area` key out of the area. 6 of 6 waiting prompts left 15 s after their key became `site`.
- **Cause:** The client took unknown terms to permit everything, learned only from a 200, and hashed the headers in place of the key. Nothing told a fallback the home site's terms. A router copied the setting once, on arrival.
- **Fix:** Unknown means `site`. The client learns from every reply in which a router has judged the key, and a reply to an older request can only narrow what it knows. It checks before each send, and passes the home terms in `Ebbgate-May-Run-In`. A fallback whose reply is wider than that, as one of 0.6.0 may be, gets nothing. A router reads the keyring each time that it chooses a peer, and again after a key's claim.
- **Test:** `TestAFallbackGetsAPromptOnlyOnTheHomeSitesLastWord`, `TestAResidencyThatARequestBringsNarrowsItsKeys`, `TestAPromptStaysOnceItsKeyHasBeenPinned` and `TestAnOpenRequestsResidencyFollowsTheCredentials`. Three older tests had a client leave a home site that it had never heard. They now hear it first.
- **Cost:** A client that starts while all home routers are down cannot use a fallback. It cannot tell a pinned key from another, and no leak outranks that. A client also cannot know of a change that home made after its last reply and before it died, so change a key at the fallbacks too.
