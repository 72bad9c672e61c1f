# A second tool of one name replaced the first

**Found by** the client check.

**How it showed.** In Messages and Responses, the model was shown only the last of two tools with one name.

**Cause.** A conversation may define a tool again, and the request's own list was read in the same way.

**Fix.** Two different definitions in that list get a 400 that names the second.

**Test.** `TestTwoToolsOfOneNameAreRejected`.

**Cost.** Such a request used to be served.
