# AR3: an area cut nothing, or passed its ceiling, with a shortfall of 0

**Found by** the check of 0.6.0's commands.

**How it showed.** With one site's clocks a minute behind, nothing was cut 19 s into a call. After one site released its part of a ceiling, the area drew 88.3 kW under 76.8. Neither gave a shortfall or a warning. Both ran on simulated accelerators.

**Cause.** A part started at the giver's wall time, and `Judge` took `scheduled` as confirmed. It worked out an unconfirmed part's shortfall from the first division's baseline, and only a shortfall gave a warning.

**Fix.** A part of a call for now starts when it arrives. One that has not reached its start when its call has is a shortfall, also while it sheds ahead. Under a ceiling, a site with no part counts by its last known power. Status warns of every unconfirmed part, and of sites whose times differ.

**Tests.** `TestASiteWhoseClockIsBehindHidesNoShortfall` and `TestEveryPartThatIsNotConfirmedIsWarnedOf` (`cli`), and `core/area/view_test.go`.

**Cost.** A site that is behind still ends its part by its own clock, and so holds it that much longer. Sites whose clocks differ are `degraded`.
