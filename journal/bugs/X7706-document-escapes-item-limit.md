# X7706: a document in a message escaped the limit on items

**Found by** the check of the limit on items.

**How it showed.** A document with 590,000 blocks, directly in a message, was read and took 166 MiB.

**Cause.** Its `content` lies just between the levels that are always counted and those at which nested blocks were.

**Fix.** Blocks count at any level, if only lists, `content` and `source` lead to them.

**Test.** `TestARequestsListItemsAreLimited` (`chat`), whose new case failed without the fix.

**Cost.** None.
