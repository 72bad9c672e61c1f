# WA2: three comparisons missed the longer revisions

- **Found by:** the check of this round's fixes for moves, and a search for the same mistake.
- **How it showed:** In an upgrade, a worker of 0.6.0 got no prompts from a new decoder. By reading, an adapter's unfetched context was never released, and its answer's need of the recovery gap was judged with no profile.
- **Cause:** Those places compared whole revisions, or an answer's with an instance's.
- **Fix:** A decoder takes a worker whose revision its own continues. A release names the instance's revision, and the profile is found without the adapter's part.
- **Test:** `TestAWorkerServesADecoderOfALaterRelease`, `TestAnAdaptersContextCanBeReleasedByAnyDecoderOfItsRevision`.
- **Cost:** A new worker still serves no decoder of 0.6.0, whose gate would refuse its releases. So upgrade decoders' gates first.
