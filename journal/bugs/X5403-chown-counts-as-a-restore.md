# X5403: a change of owner or mode counts as a lost diary (open)

- **Found by:** the last check of keys, on real processes.
- **How it shows:** The directories of three stopped gates of three had their owner or mode changed. 10 new keys of 10 were then refused, as by cdc7b381. None got a second answer.
- **Cause:** `registrar.read` takes a later ctime of the directory for a restore.
- **Tried:** Nothing, for lack of time. The manual now says so.
- **Test:** None.
