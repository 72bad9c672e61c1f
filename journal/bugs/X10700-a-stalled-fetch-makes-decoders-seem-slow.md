# X10700: a stalled fetch made healthy decoders seem 20 times slower

- **Found by** the record of clients' requests. 0.6.0 has it too.
- **How it showed.** Three decoders and two workers served 10 requests a second. One worker's transfers stalled for 4 s, three times. 156 and 173 of 400 requests got a 429, and `ebbgate_gate_engine_slowdown_ratio` reached 20. With no stall, none did.
- **Cause.** A ticket is committed before its fetch, and the wait reached the engine's slowdown in three ways. A stream that left while it waited gave its whole wait as evidence (`Account.Slowed`). So did one whose context had just come (`shown`). Beside an unstreamed request, the engine's count of tokens was compared with what was due, which included tokens presumed for runs that were still fetching (`correctUnstreamed`).
- **Fix.** A fetched run gives no evidence before its first token, and is then judged from that token. The engine's count is not used over a time in which tokens were presumed for a run that was still fetching. Only runs that fetch are affected, so a site with no workers behaves as before.
- **Test.** `TestAFetchThatStallsDoesNotMakeItsDecoderSeemSlow` and `TestAStreamWhoseFetchEndsLateStaysOnItsDecoder` fail without the fix. `TestASlowDecoderShowsInTheTokensAfterAFetch` guards the other side. On separate processes, 0 of 400 requests were refused in each of three runs, and the ratio stayed at 1.0. The drills with workers pass unchanged.
- **Cost.** A decoder that is really slow shows it only by tokens, or by prompts that it reads itself. With one of three decoders 40 times slower, 3 runs moved in place of 1, and 8 streams took over 9 s either way. At 4 times slower, 4 and 5 streams did, against 1 and 4 before.
- **What is left.** A stream whose fetch stalls still leaves its decoder as `engine_slow`, which spares it the wait but misnames the cause: 36 to 40 of the 400. Requests that meet the stall are still late. 13 streams waited over 3 s for a first token and the slowest 4.2 s, against 14 and 8.5 s before.
