# LK6: a new authority did not shut out an enrolled node

- **Found by:** the check of 0.6.0's operator's tools.
- **How it showed:** After all of the runbook's steps, gates answered 10 of 10 requests for the router that was to be shut out.
- **Cause:** The steps revoked the old tokens last. Until then a controller cannot tell that node from the others, and certifies it under the new authority.
- **Fix:** The steps now replace and revoke the tokens before any controller has a new certificate. **A revoked token's certificates still last for up to 72 hours,** so the old order still fails. No fix for that was built. It needs the token in each certificate, a list that every node trusts, and the closing of live links. A list taken from the leader's credentials file would let one stale copy shut out a whole site, so the list belongs in the ledger.
- **Test:** `TestANodeIsShutOutSoonAfterItsTokenIsRevoked` shows the open part. The new order was checked on real processes, and has no test of its own.
- **Cost:** One more restart of each enrolled node.
