# X4504: one dead idle connection failed `count_tokens` beside a healthy router

**Found by** the second check of the fixes to engines.

**How it showed.** `connect` had one address, behind a proxy that resets forgotten connections. The count got a 503.

**Cause.** net/http sends no POST again unless it has a key, and a read gets one round of the routers.

**Fix.** A read is marked as safe to send again.

**Test.** `TestACountOutlivesADeadIdleConnection`.

**Cost.** None.
