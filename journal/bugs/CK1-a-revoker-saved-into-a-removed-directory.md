# CK1: a test's revoker saved into a directory that was being removed

- **Found by** CI.
- **How it showed.** `TestANodeCannotRevokeATokenThatIsInForce` failed in its cleanup with "directory not empty": 153 runs of 1,500.
- **Cause.** The test's helper did not wait for its revoker to stop, so the first save of the list of tokens raced the removal. `Run` itself waits for that save.
- **Fix.** The helper's cleanup waits for `Run`. No assertion changed.
- **Test.** The same test, which then failed in none of 1,500 runs.
