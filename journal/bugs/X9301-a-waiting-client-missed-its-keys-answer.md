# X9301: a waiting client missed its key's answer

- **Found by** the record of clients' requests.
- **How it showed.** Two clients of one key waited in two routers' queues. One had its turn. The other looked its key up 30 s after that answer was whole, and got `answer_failed`, since the gate had been killed after 7 s.
- **Cause.** A waiting request looked only each 48 s, which is enough to find a record before it lapses.
- **Fix.** It also asks each 5 s, without leaving the queue. A router makes at most 50 such lookups a second, so with over 250 keyed requests waiting, some still wait for their 48 s.
- **Test.** `TestAWaitingClientGetsItsKeysAnswerSoonAfterAnotherHasHadItsTurn` failed without the fix.
- **Cost.** Those lookups. A turn that comes during one starts up to 0.2 s later, if the table is that slow. Drills in virtual time do not make them.
