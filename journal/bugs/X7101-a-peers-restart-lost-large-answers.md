# X7101: a rolling restart of a peer's gates lost large answers

- **Found by:** a record of a fleet.
- **How it showed:** 6 of 6 repeats of answers over 1 MiB got `answer_failed`.
- **Cause:** Such an answer is not copied home, and a stopping gate passed on only its own site's answers.
- **Fix:** A gate treats it as promised, and passes it on. A join of a finished answer asks the key's heirs if its own gate lacks it.
- **Test:** `TestAnAnswerThatIsTooLargeToCopyOutlivesItsGateAtThePeer`.
- **Cost:** A gate refuses a peer's new keyed work while that peer's large answers fill its share of the store.
