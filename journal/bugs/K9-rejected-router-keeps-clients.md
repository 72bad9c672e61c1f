# K9: a router whose packets were rejected kept its clients

**Found by** the record of clients.

**How it showed.** For 8 s a firewall reset all of one router's connections. Its client got only heartbeats.

**Cause.** Only silent gates counted toward being cut off, since one that refuses was taken for dead.

**Fix.** A gate that has refused for 1.7 s counts too, if the last plan still has it at work. A dead one would be out of the plan by then.

**Tests.** `TestARouterThatAllGatesRefuseHandsItsClientsBackIfThePlanHasThemAtWork`.

**Cost.** If the controllers and most gates die together, keyed answers are handed back to their clients instead of waiting.
