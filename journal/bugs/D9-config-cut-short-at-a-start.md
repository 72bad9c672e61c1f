# A node started on the first part of a config

**Found by** the review of the journal's own admissions.

**How it showed.** A copy that stopped early was valid YAML. A node that started on it lacked the later settings, and a running one took `commitment_kw: 12` for a new last line of `commitment_kw: 1200`.

**Cause.** The guard compared a file with the version before, which a starting node lacks, and looked only for what that version had.

**Fix.** Every config and profile that Ebbgate writes has the credentials file's two marks. A running node also doubts a write in place that ends in a new setting with no line feed, if the version before had one.
Refusing such a line at a start too was tried and dropped: a script that appends to the file from `init` with no line feed would have stopped every node.

**Tests.** `cutshort_test.go` in `base/node` tries every length.

**Cost.** An edit must keep the last line. A file with no marks, and text added after the last one, are not guarded at a start: nothing tells their first part from a whole file that says less.
No fix is possible there: the two are the same bytes. Refusing every file with no marks would stop each site of 0.4.0, so the upgrade has a step that adds them.
