# X9104: a gateway's tenants left its higher ones no place to wait

**Found by** reading the fix of [X7708](X7708-tenants-shut-others-out-of-waiting.md), and then shown in a test.

**How it showed.** Once a gateway's low tenants had filled the memory for waiting requests, its first normal or high tenant got a 429.

**Cause.** All of a gateway's tenants had one threshold, whatever their priority. The parts that its crowd held were also counted twice against it: as used, and as still set aside.

**Fix** (`base/budget`). For waiting, high tenants may hold 16 times what they leave free, normal ones 8 times and low ones 4. Parts that are held count once.

**Tests.** `TestAGatewaysTenantsLeaveItsHigherOnesAPlaceToWait` (`router`) was seen to fail without the fix, and `TestEachRankOfAGatewaysTenantsLeavesRoomForThoseAbove` (`budget`) without its second part.

**Cost.** Beside their parts, a crowd of normal tenants gets 67% of that memory and one of low tenants 60%, where each had 71%. Each priority leaves at least 2.5% to the next.
