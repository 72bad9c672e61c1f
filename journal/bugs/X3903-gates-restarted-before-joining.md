# X3903: gates that restarted before they joined got keys refused

**Found by** the check of the fixes to keys, on real processes.

The roster named their second process, and their diaries only the first, so they seemed to have lost seals. [X3901](X3901-enrolled-site-restart-refuses-keys.md) has the fix and the tests.
