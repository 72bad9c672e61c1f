# X1406, X1407: a diary that could not be written failed answers, or was erased

**Found by** the check of arbiters and diaries.

**How it showed.** A gate with a read-only directory accepted keyed requests, and ended none. One whose disk had filled removed its diary, and after a restart 48 of 48 keys got a second answer.

**Cause.** The only way to mark a gap was to remove the file. A gate that could not do that still voted for runs to start.

**Fix.** It marks the gap by the file's mode, and keeps the lines. If it cannot do that either, it gives no vote on callers' keys, so none starts that cannot end.

**Tests.** `TestSealsThatWereWrittenOutlastAFailedWrite` and `TestADiaryThatMayHaveAGapIsUsedButNotTrusted` (`serve/registrar`).

**Cost.** A gate whose file system has gone read-only counts as a registrar that is down. Only its log says so.
