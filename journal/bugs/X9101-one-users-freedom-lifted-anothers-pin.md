# X9101: one user's freedom lifted another's pin

**Found by** reading the fix of [X8201](X8201-gateways-users-shared-their-residency.md), and then shown in a test.

**How it showed.** Home pinned a user in one session. It then told another user of the same tenant that it might leave, and the first user's other session went to a fallback.

**Cause.** The client kept only the last word on each `Ebbgate-Caller`, though a gateway can give one tenant's users different settings.

**Fix** (`resume/terms.go`). The client keeps when a caller was last held to its site, and to its area. A session is bound by the narrowest since it was last answered itself.

**Test.** Two new cases of `TestAPromptLeavesOnlyOnTheLastWordOnItsGatewaysChoice` were seen to fail without it.

**Cost.** After a pin is lifted, each session stays at home until home has answered it again.
