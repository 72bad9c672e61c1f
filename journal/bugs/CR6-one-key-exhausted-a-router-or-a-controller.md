# CR6: one key's open requests exhausted a router or a controller

**Found by** the check of 0.6.0 under stress and bad input.

**How it showed.** Short replies that were given no window on HTTP/2 took a router of 512 MiB past 1 GiB. A `view` key's 2,750 unfinished requests took a controller past 768 MiB.

**Cause.** A valid key takes a request out of the lobby, on the ground that the key is charged from then on. A router's charge ended with the handler, before the last flush. A controller charged nothing.

**Fix.** `node.AfterReply` ends a charge when the reply has been taken. A controller charges each request to its token, in one budget for reads and another for commands.
Charging the last flush to the lobby was the other choice. A stranger could then have filled that room, and cut off the ends of accepted answers.

**Tests.** `TestAChargeLastsUntilTheEndOfAReplyIsTaken` (`base/node`) and `TestOneKeysOpenRequestsAreBoundedAndLeaveRoomForOthers` (`control/api`).

**Cost.** At a controller of 512 MiB, one token gets a 429 past about 330 open reads or 160 open commands.
