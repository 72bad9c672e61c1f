# D10: `ebbgate keys` edited a file that no node read

**Found by** a lead of the check of the operator's tools.

**How it showed.** With `credentials:` set in the config, `keys add` made a new `credentials.yaml`. If the file was a symlink, `keys remove` replaced the link and left the key in its target. Both exited 0.

**Cause.** The verb had its own default path, and wrote by renaming over whatever had that name.

**Fix.** It reads the path from the config, as `join-token` does, and follows links. Only that one setting is read, so a config that is otherwise wrong cannot block a revocation.

**Test.** `TestKeysEditsTheFileThatTheConfigNames` (`e2e`).

**Cost.** None.
