# X1901: a replacement under the same name let both sides of a split answer a key (open if every gate there is replaced)

**Found by** the check of the newest fixes to keys.

**How it showed.** Most enrolled gates and a router were cut off, and a new machine enrolled under one of their names. 48 of 48 keys got two answers: after 4 s with one gate, and after 146 s with three.

**Cause.** The leader heard gates by name, so the newcomer counted as the old gate, and its move was not doubted (X1401).

**Fix.** A gate is heard only from its listed address. One whose move is doubted counts as silent, for as long as some other gate is.
That alone still gave 48 second answers, since a census may do without one gate. It now may not while a move is doubted.

That leaves a site whose silent gates have all been replaced so, such as a site of one. The leader cannot tell that from pods that crashed and came back elsewhere, whose keys would then be refused for good.
Keeping the old address in the census would close the first 140 s, and refuse keys for as long after each such crash. It was not built.

**Tests.** `TestAReplacementUnderASilentGatesNameIsDoubtedInASplit`, and `TestEveryChangeOfTheGatesInASplitIsGuarded`, which is expected to fail (`control/feed`). `TestAGateThatWasReplacedInASplitIsASecondSilentOne` (`core/attempt`).

**Cost.** A gate that crashes and comes back on another host, while the dead make a majority with it, is now as one with a new name. Keys are refused until the others are back, retired or dropped, and 140 s more if they are not back.
