# X8001 (open in part): with no controller, a feed's ceiling never ended

- **Found by** comparing the documents: the guarantees say that a command ends with every controller down, and the page on ceilings said that this one does not.
- **How it showed.** A plan's capped instances stayed capped for as long as no plan followed, so the feed's machines took only overflow.
- **Cause.** A plan gave no end for those roles.
- **Fix.** It now gives the time at which the last ceiling in force is lifted. Routers and gates both get that.
- **Test.** `TestAFeedsCeilingEndsWithNoController` was seen to fail without it.
- **Cost.** One number in plans while a feed is under a command. The caps end at once, at the end of the ramp.
- **Still open.** Caps do not end one ceiling at a time, or at all while a standing limit could bind: `TestAFeedsCeilingEndsWithNoControllerBesideAStandingLimitThatBinds`.
  The ceilings that remain could go on as scheduled ones do. But those cap other instances than the live ones, and leave no room for a surge, so ending one command could take another feed past its limit. A limit that holds ranks above a cut that lasts too long.
