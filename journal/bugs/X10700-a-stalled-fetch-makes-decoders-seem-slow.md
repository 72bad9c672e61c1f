# X10700: a stalled fetch made healthy decoders seem 20 times slower

- **Found by** the record of clients' requests. 0.6.0 has it too.
- **How it showed.** Three decoders and two workers served 10 requests a second. One worker's transfers stalled for 4 s, three times. 156 and 173 of 400 requests got a 429, and `ebbgate_gate_engine_slowdown_ratio` reached 20. With no stall, none did.
- **Cause.** A ticket is committed before its fetch, and the wait reached the engine's slowdown in two ways. A stream that left for being late gave its whole wait as evidence (`Account.Slowed`). Beside an unstreamed request, the engine's count of tokens was compared with what was due, which included tokens presumed for runs that were still fetching (`correctUnstreamed`).
- **Fix.** None yet.
- **Test.** `TestAFetchThatStallsDoesNotMakeItsDecoderSeemSlow` has a case for each way, and is expected to fail.
