# WA8: a canary takes all or none of the conversations that share an example

- **Found by:** the check of 0.6.0's connectors, on mock engines.
- **How it showed:** A weight of 0.3 took 800 of 800 conversations. Others changed revision between turns, as their client moved `cache_control`.
- **Cause:** The draw went by a hash of the JSON up to the user's first turn, and worked examples look like turns.
- **Fix:** The hash leaves out cache marks. A router takes an opening for an example once five different turns have followed it and no prompt has ended there, and then draws by the next turn. Mixing in `user` would help only clients that send it. Drawing at random for a common hash would split conversations.
- **Test:** `TestConversationsThatOpenWithTheSameExamplesAreDrawnApart`, `TestAConversationKeepsItsNameWhenItsClientMovesACacheMark`.
- **Cost:** A second hash of each prompt's text. The first four such conversations at each router may change revision once. A peer's guests are still drawn by their first turn.
