# D9: a credentials file that was cut short was taken up

**Found by** the review of the journal's own admissions.

**How it showed.** Nearly any first part of the file is valid YAML. A copy that stalled dropped the later keys, or the last key's cap and `never_downgrade`.

**Cause.** The file had no guard. The config's guard, which looks for a lost last setting, does not fit: removing the last key is a normal edit, and refusing it would keep a revoked key alive.

**Fix.** `ebbgate keys` writes a first line that promises a last line, `# end`. A file with the first and not the last is never read, not even at a start. Both are comments, so the format is unchanged and 0.4.0 reads it.

**Test.** `TestNoFirstPartOfAFileIsTakenForTheWhole` (`base/auth`) tries every length.

**Cost.** An edit by hand must keep the last line. A file that `ebbgate keys` has not written since the upgrade has no guard.
