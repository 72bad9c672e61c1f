# X2806: beside a slow list of models, a refused connection counted as a death under the request

- **Found by:** the check of the fixes to the request path, on mocks.
- **How it showed:** Three idle engines whose lists took 70 ms were killed. A request then waited 20 s for `answer_failed`, where a 503 was due at once.
- **Cause:** A run counted as begun whenever [a list that was awaited beside its call](X2003-slow-model-lists-undo-a-cut.md) failed.
- **Fix:** It does not if the call got no connection.
- **Test:** `TestARefusedConnectionBesideASlowListStartsNoWork`.
- **Cost:** None.
