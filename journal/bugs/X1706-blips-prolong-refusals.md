# After one long network queue, each blip restarted 20 s of refusals

- **Found by:** the check of the fixes to memory and admission.
- **How it showed:** After a delay of 6 s, a blip of 0.8 s in every 10 had an idle site refuse 55 of 103 requests on a clean network.
- **Cause:** While refusals were being eased off, any queue put them back to full.
- **Fix:** A queue raises them only by a step for each tick that it stands, and a long queue is counted once. None of 101 is refused.
- **Test:** `TestRefusalsEaseOffOnlyAfterAQueueThatHasStoodForLong`.
- **Cost:** A queue that really comes back takes up to 3 s to be remembered in full.
