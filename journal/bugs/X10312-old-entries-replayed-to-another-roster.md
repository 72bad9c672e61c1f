# X10312: old entries replayed to another roster

- **Found by** the check of 11cd04f7, on vLLM 0.10.2.
- **How it showed.** Under 7130a117, a gate with workers of two revisions dropped one. Once the controller was upgraded, that entry left both workers departed, and a decoder with no record stayed out.
- **Cause.** 11cd04f7 changed when `Apply` forgets a departed worker, within one format.
- **Fix.** That part is taken back. Counting a gate's workers needs a new format of entry.
- **Test.** `TestAnEntryReplaysWithAnyOneWorkerClearingAllOfItsGates` (`membership`) was seen to fail without it.
- **Cost.** A gate that drops one of several workers is again an open case of [LK1](LK1-aborted-fetch-writes-into-other-answers.md#still-open).
