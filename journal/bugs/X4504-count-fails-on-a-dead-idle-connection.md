# X4504: one dead idle connection failed `count_tokens` beside a healthy router

**Found by** the second check of the fixes to engines.

**How it showed.** `connect` had one address, behind a proxy that resets forgotten connections. The count got a 503.

**Cause.** net/http sends no POST again unless it has a key, and a read gets one round of the routers.

**Fix.** A read is sent again if a reused connection breaks. [X4808](X4808-large-count-on-a-dead-idle-connection.md) extended that to large bodies.

**Test.** `TestACountOutlivesADeadIdleConnection`.

**Cost.** None.
