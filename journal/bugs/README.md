# Bugs, by mechanism

Each file tells how one bug of 0.4.0 to 0.7.0 showed, and gives its cause, fix, test and cost. Before you change a mechanism, read the titles under it: they are the ways in which it has gone wrong.

A file describes the code of its time, and may name a test that has since gone. Only the [known issues](../../docs/known-issues.md) say which bugs are open now. Related bugs share an id, and those that begin with X were found while others were being fixed.
Since 0.7.0, a small bug has only a test and a commit message.

| Mechanism | Bugs | What went wrong |
|---|--:|---|
| [The key table and kept answers](#the-key-table-and-kept-answers) | 48 | A key's record, its text and its readers must agree through every failure. |
| [Registrars, which the key table replaced in 0.6.0](#registrars-which-the-key-table-replaced-in-060) | 104 | Three gates voted on each key, and nothing agreed on who they were. That code is gone, and so are the bugs that these files call open. |
| [Continuing a moved answer](#continuing-a-moved-answer) | 49 | The next engine must get exactly what the last one had, and the client nothing twice. |
| [Tool calls, stop strings and counts](#tool-calls-stop-strings-and-counts) | 72 | Engines' parsers spoil output, and usage must be right across runs. |
| [Fields, and translation between APIs](#fields-and-translation-between-apis) | 25 | A field was dropped, misread or rejected on its way to an engine. |
| [Judging an engine](#judging-an-engine) | 33 | A gate must tell a dead, slow or wrong engine from a bad request. |
| [Keeping API keys apart](#keeping-api-keys-apart) | 8 | One client reached another's cache, answer or place in line. |
| [Memory, caps and hostile input](#memory-caps-and-hostile-input) | 42 | One client could take more than its share of a node. |
| [Admission, placement and priorities](#admission-placement-and-priorities) | 31 | Requests were late, refused beside room, or sent to the wrong pool or revision. |
| [Work that can wait](#work-that-can-wait) | 12 | The queue starved a key, stalled, or let go at the wrong time. |
| [Clients and balancers](#clients-and-balancers) | 35 | `connect`, `resume` or a balancer gave up too soon, too late, or on the wrong router. |
| [Routers and their links](#routers-and-their-links) | 16 | A router misjudged its own network, or started or stopped badly. |
| [Separate prefill](#separate-prefill) | 14 | A context's transfer outlived its call, or a worker and its decoder disagreed. |
| [Steering, offers and bids](#steering-offers-and-bids) | 39 | A cut was late, too deep or lost, or an offer was false. |
| [Baselines](#baselines) | 40 | A cut was counted from the wrong level. |
| [Meters and status](#meters-and-status) | 52 | Status claimed more or less than the site had cut. |
| [Settlement](#settlement) | 22 | A report misread a utility's file, or claimed what no sample showed. |
| [OpenADR](#openadr) | 66 | An event was missed, run twice or reported wrongly. |
| [Work at other sites](#work-at-other-sites) | 30 | A peer got what it should not, or an answer failed beside a peer with room. |
| [Calls for an area](#calls-for-an-area) | 18 | Sites disagreed about a call, its end or its record. |
| [Commands and clocks](#commands-and-clocks) | 22 | A change ran late, twice or never, or its sender was told the wrong outcome. |
| [Raft, disks and restores](#raft-disks-and-restores) | 41 | Controllers had no leader, two leaders, or an old ledger. |
| [Plans with no leader](#plans-with-no-leader) | 16 | Nodes dropped or invented a cut while controllers were away. |
| [The roster, certificates and tokens](#the-roster-certificates-and-tokens) | 32 | A node was let in, kept out or listed wrongly. |
| [Config, upgrades and the manual](#config-upgrades-and-the-manual) | 13 | A file was half read, or a documented step did harm. |
| [The tests themselves](#the-tests-themselves) | 14 | A test failed by chance, or could not fail. |

## Serving requests

### The key table and kept answers

The design: [keys-on-a-table](../keys-on-a-table.md), [key-table](../key-table.md).

- [CK1](CK1-closed-table-opened-late.md): A closed key table opened late
- [CK1](CK1-doubtful-request-gave-up-on-closed-table.md): A request that may have started gave up on a closed key table
- [K3](K3-resume-after-the-finish.md): A resume after the finish waited for its gate, or spoiled the key
- [K4](K4-returning-client-streamed-beside-its-successor.md): A returning client streamed beside its successor
- [K5](K5-resumed-key-forgotten.md): A running answer's key was forgotten if its client resumed often
- [K6](K6-logprobs-repeat.md): A moved answer with `logprobs` gave its repeat an error, or a second answer
- [K8](K8-shared-key-waits.md): Clients that shared a key waited 30 s for a frozen reader
- [KY1](KY1-finish-sent-before-it-was-recorded.md): A finish was sent before the table had it
- [KY1](KY1-renamed-api-key-got-a-second-answer.md): Renaming an API key gave its keys second answers
- [KY1](KY1-slow-reader-outlasted-its-key.md): A slow reader outlasted its key
- [KY2](KY2-stopping-router-lost-carried-answers.md): A stopping router lost the answers that it carried
- [KY3](KY3-repeat-got-no-reasoning.md): A repeat got a whole answer with no reasoning
- [KY4](KY4-keyed-answers-failed-when-most-machines-froze.md): Keyed answers failed when most machines froze
- [KY5](KY5-text-was-dropped-before-its-record.md): A gate dropped an answer whose record still stood
- [KY6](KY6-rollback-of-the-table-went-unnoticed.md): A rollback of the key table went unnoticed
- [KY7](KY7-answers-ended-for-a-lost-quorum.md): Accepted answers ended in an error after 20 s with no quorum
- [KY9](KY9-second-client-hung-or-failed.md): A key's second client hung or failed, though the answer could be had
- [LA4](LA4-idle-site-said-full-after-table-wait.md): An idle site said that it was full as the key table came back
- [RA5](RA5-full-disk-stops-keys.md): One full disk and a rolling restart stopped all callers' keys
- [RA7](RA7-added-controllers-refuse-keys.md): After controllers were added, routers refused callers' keys
- [X3607](X3607-kept-answers-charged-for-their-requests.md): Kept answers held their requests, which pushed other answers out
- [X7207](X7207-key-table-lost-its-quorum-in-an-upgrade.md): The key table lost its quorum in an upgrade from 0.6.0
- [X7510](X7510-keys-refused-after-controllers-reboot.md): Callers' keys are refused after most controllers' hosts restart together
- [X7601](X7601-link-fails-as-an-answer-changes-hands.md): A link that failed as an answer changed hands failed one client
- [X7602](X7602-restored-secret-got-a-second-answer.md): A secret that was put back got second answers
- [X7603](X7603-paused-holder-got-a-second-answer.md): A paused router gave a key's first client a second answer
- [X7604](X7604-repeat-outwaited-its-record.md): A repeat that waited for its gate got a second answer
- [X7605](X7605-new-tenants-pushed-out-kept-answers.md): New tenants pushed another API key's answer out of a gate
- [X7606](X7606-renamed-gateway-changed-digests.md): A tenant's repeat got a 422 after its gateway was renamed
- [X7607](X7607-late-finish-outlived-its-text.md): An answer was lost as it ended, after a long wait for the table
- [X7608](X7608-broken-link-failed-an-unsafe-stream.md): One broken link failed keyed `stream_unsafe` answers
- [X7610](X7610-a-restored-secrets-long-answer-is-given-twice.md): A restored secret's long answer was given twice
- [X7611](X7611-a-short-outage-of-gates-and-controllers-fails-keyed-answers.md): A short outage of gates and controllers failed keyed answers
- [X7713](X7713-one-keys-overflow-shuts-out-others.md): One API key's overflow shut other keys out of a gate
- [X8004](X8004-a-reconnecting-client-waited-twice.md): A client that reconnected before any text waited twice
- [X8203](X8203-full-store-stalled-a-moved-answer.md): A gateway's kept answers stalled another key's moved answer
- [X8204](X8204-retire-returned-in-a-hand-over.md): `retire` returned while a gate was still passing its answers on
- [X8205](X8205-key-that-never-ran-failed-after-an-outage.md): A key that never ran was told that it may have had its answer
- [X9301](X9301-a-waiting-client-missed-its-keys-answer.md): A waiting client missed its key's answer
- [X9302](X9302-a-text-was-called-lost-before-it-was-made-again.md): A text was called lost just before it was made again
- [X9303](X9303-a-gate-behind-resets-was-said-to-have-lost-its-texts.md): A gate whose links were reset was said to have lost its texts
- [X9305](X9305-two-clients-counted-one-failure-six-times.md): Two clients of a key counted one failure six times
- [X9306](X9306-a-second-client-restarted-an-answer-while-every-gate-was-silent.md): A second client restarted an answer while every gate was silent
- [X9309](X9309-a-repeat-was-sent-round-until-its-key-lapsed.md): A repeat was sent round until its key lapsed, and got a second answer
- [X9311](X9311-a-returning-client-fails-its-successor.md): A client that returns fails its successor (open for clients with no `Ebbgate-Waited-Ms`)
- [X10002](X10002-new-completion-began-as-a-repeat.md): A new completion began as a repeat
- [X10600](X10600-going-back-after-a-rename-gave-second-answers.md): Going back to 0.6.0 gave second answers if an API key had been renamed
- [X10604](X10604-rename-loses-a-private-keys-run.md): Renaming an API key loses the runs of its private keys

### Registrars, which the key table replaced in 0.6.0

The design: [sealing-answers](../sealing-answers.md), [keys-on-a-table](../keys-on-a-table.md).

- [K1](K1-rolling-restart-second-answer.md): A rolling restart gave a key a second answer
- [K1](K1-roster-change-second-answer.md): A change of the roster gave a key a second answer
- [K1](K1-upgrade-answers-twice.md): Routers of 0.4.0 and 0.5.0 could each answer a key
- [K2](K2-long-split-answers-twice.md): A split of over 15 minutes let each side answer a key
- [K2](K2-partition-answers-twice.md): Both sides of a partition answered a key
- [K3](K3-finished-answer-dies.md): A finished answer died with its gate, and a repeat got another
- [K4](K4-brief-split-fails-a-reader.md): A brief split fails one reader of a shared key
- [K4](K4-rejected-link-splits-answer.md): A gate that reset one router's connections was taken for dead
- [K4](K4-repeating-reader-splits-answer.md): A reader that came with `Ebbgate-Repeat` split a shared answer
- [K4](K4-unsafe-stream-finishes-before-its-seal.md): A stream with `stream_unsafe` got its finish before its seal
- [K7](K7-owner-locked-out.md): A key's owner got a 422 after somebody had misused the key
- [K10](K10-keys-forgotten-in-a-crash.md): A key got a second answer after every node that knew it crashed
- [X103](X103-one-broken-link-second-answer.md): One broken link gave a key a second answer
- [X601](X601-upgrade-refuses-keys.md): An upgraded router refused every key until the last gate was upgraded
- [X701](X701-rolling-update-second-answer.md): A rolling update of two enrolled gates gave keys a second answer
- [X702](X702-scale-in-second-answer.md): Scaling down gave keys a second answer
- [X703](X703-rejoined-gate-excused.md): A router with an old roster excused a gate that had joined again
- [X703](X703-replaced-gates-not-reminded.md): Gates that replaced all others were never reminded
- [X704](X704-retiring-dead-gate-refuses-keys.md): Retiring a dead gate of three refused every key for 2 minutes
- [X705](X705-one-down-one-restarted.md): One gate down and one restarted refuses keys for 2 minutes
- [X707](X707-two-gates-lose-answers.md): With two gates, the death of one interrupted half of the keyed answers
- [X708](X708-repeat-at-expiry-locks-key.md): A repeat as a key's 2 minutes ended locked it for 2 more
- [X1101](X1101-old-roster-refuses-keys.md): A leader with an old roster got every caller's key refused for 3 minutes
- [X1102](X1102-strained-registrar-delays-others.md): One gate that was short of CPU made keyed requests on other machines late
- [X1103](X1103-retiring-two-gates-refuses-keys.md): Retiring two healthy gates in turn got keys refused for 2 minutes
- [X1104](X1104-late-seal-outlasts-text.md): A late seal outlasted its text
- [X1105](X1105-batch-restart-loses-answers.md): Restarting three or more gates at once lost finished answers
- [X1401](X1401-join-during-split-answers-twice.md): A gate that joined during a split let both sides answer a key
- [X1402](X1402-retiring-one-of-two-refuses-keys.md): Retiring the dead gate of two got every caller's key refused
- [X1403](X1403-draining-gate-excused.md): A gate that fell silent while it drained was excused from the census
- [X1404](X1404-replacement-refuses-keys.md): A dead gate's replacement got every key refused
- [X1405](X1405-third-gate-hides-arbiters.md): A third gate hid the arbiters' seals
- [X1406](X1406-unwritable-diary.md): A diary that could not be written failed answers, or was erased
- [X1901](X1901-same-name-replacement-in-split.md): A replacement under the same name let both sides of a split answer a key
- [X1902](X1902-old-roster-outlives-fence.md): A router with an old roster sealed again once the gates' fence had lapsed
- [X1903](X1903-draining-gate-votes-beyond-split.md): A draining gate that was cut off left the roster, but voted on beyond the split
- [X1904](X1904-old-leader-excuses-live-gates.md): A leader with an old roster excused the live gates that it never knew
- [X1905](X1905-new-authority-hides-diary.md): A change of authority hid every diary
- [X1906](X1906-second-signal-refuses-keys.md): A second SIGTERM got every key refused for 140 s
- [X1907](X1907-scale-down-refuses-keys.md): Stopping several gates at once refused keys for up to a second
- [X1908](X1908-busy-lone-gate-refuses-keys.md): Replacing a busy lone gate refused every key for 140 s
- [X2101](X2101-moved-gates-get-keys-refused.md): Gates that move while another is dead got keys refused until it was dropped
- [X2102](X2102-a-lone-seal-beats-the-quorums.md): After a short split, a seal at one registrar beat the quorum's
- [X2203](X2203-the-last-gates-leaving-interrupts-keyed-answers.md): A second signal to a site's last enrolled gates interrupted keyed answers early
- [X2301](X2301-slow-heir-loses-answers.md): One gate's slow disk made another gate's stop lose finished answers
- [X2302](X2302-slow-disks-never-seal.md): With slow disks at two registrars, answers failed though their seals were written
- [X2701](X2701-clean-moves-refuse-keys.md): Gates that stopped cleanly and moved got keys refused
- [X2702](X2702-clean-redeploy-refuses-keys.md): A clean move of routers and gates to new hosts refused keys for good
- [X2703](X2703-unlisted-router-is-preferred.md): With no leader, a new router refused every key but was preferred
- [X2704](X2704-excused-before-its-reminder.md): A replaced gate was excused before its seals had reached its successor
- [X3100](X3100-keys-wait-for-a-vanished-router.md): Keys wait for a router that has vanished
- [X3101](X3101-recovery-and-the-roster.md): A recovery from a backup refused every key for good
- [X3102](X3102-excuses-that-outlived-their-grounds.md): Excuses that outlived their grounds
- [X3103](X3103-stopped-gate-seals-beyond-a-split.md): A gate that was heard to stop started again, and sealed beyond a split
- [X3104](X3104-routers-that-share-a-certificate.md): Routers that shared a certificate gave a key two answers
- [X3105](X3105-router-one-revision-behind.md): A router that missed a revision refuses keys with no leader
- [X3106](X3106-replaced-router-speaks-for-the-old.md): A router that was replaced under its host name spoke for one that still ran
- [X3107](X3107-router-with-an-old-disk.md): A router with an old disk sealed beyond a split
- [X3108](X3108-clean-stops-beside-a-dead-gate.md): Keys are refused after clean stops beside a dead gate
- [X3109](X3109-every-pod-stops-at-once.md): A stop of every pod at once refuses keys for 15 minutes
- [X3401](X3401-retired-router-starts-again.md): A retired router that started again sealed beyond a split
- [X3402](X3402-will-of-a-gate-that-still-vouches.md): The will of a gate that still vouches
- [X3403](X3403-retiring-a-router-again.md): Retiring a router again did nothing
- [X3404](X3404-passed-answer-called-lost.md): An answer that was passed on was called lost
- [X3405](X3405-move-missed-by-a-registrar.md): A registrar that missed a hand-over was taken as proof of none
- [X3406](X3406-new-router-waits-for-a-frozen-gate.md): A router that started beside a frozen gate was slow with its first keys
- [X3602](X3602-large-answer-sinks-the-hand-over.md): A large answer sank a gate's whole hand-over
- [X3603](X3603-free-key-refused-after-a-restart.md): After a rolling restart, a free key got a 422, or was late
- [X3604](X3604-retired-gate-passes-nothing-on.md): A retired gate passed on none of its kept answers
- [X3605](X3605-short-split-fails-a-late-joiner.md): A short split failed a client that had just joined
- [X3606](X3606-heir-outside-the-registrars-called-lost.md): An answer was called lost while an heir outside its key's registrars was silent
- [X3801](X3801-going-back-refuses-keys.md): Going back to 0.4.0, as the runbook gave it, refused every caller's key
- [X3901](X3901-enrolled-site-restart-refuses-keys.md): A restart of a site with join tokens refused keys for 2 minutes
- [X3902](X3902-drop-after-a-routers-restart.md): A gate that was dropped after a router's restart got every key refused
- [X3903](X3903-gates-restarted-before-joining.md): Gates that restarted before they joined got keys refused
- [X3904](X3904-old-router-returns.md): A router of 0.4.0 that was cut off for over 2 minutes gave second answers
- [X3905](X3905-earlier-run-holds-the-fence.md): A router's earlier run holds up the fence
- [X3906](X3906-lapsed-seals-return-after-a-reboot.md): Lapsed seals came back after a router's host rebooted
- [X3908](X3908-power-loss-and-new-addresses.md): Gates that lost power and came back at new addresses gave second answers
- [X4301](X4301-census-spares-the-only-holder.md): A census did without the only controller that had a seal
- [X4302](X4302-restart-after-retirements.md): A clean restart after retirements refused every key
- [X4303](X4303-origin-never-renewed.md): One reboot counted against a gate for good
- [X4304](X4304-gate-reboot-revives-seals.md): Lapsed seals came back after a gate's host rebooted
- [X4305](X4305-third-gate-hides-seals.md): A third gate hid the seals of the controllers
- [X4306](X4306-later-run-hides-the-sealed-one.md): A later run at an heir hid the sealed one
- [X4306](X4306-moved-answer-lost-in-restart.md): A rolling restart lost answers that had moved
- [X4601](X4601-stepped-reboot-and-a-lost-roster.md): A reboot with a step of the clocks, and a lost roster, gave keys two answers
- [X4700](X4700-retired-router-still-runs.md): A router that is retired while it still runs can give keys a second answer
- [X4701](X4701-answer-ends-during-the-hand-over.md): A gate lost the answers that it finished during its hand-over
- [X4702](X4702-restart-after-a-retirement.md): A router that restarted after a retirement refused keys for 140 s
- [X4703](X4703-tie-of-seals.md): A tie between two registrars failed a key's only client
- [X4705](X4705-seal-dated-from-its-first-try.md): A seal that was waited for lapsed too soon
- [X4706](X4706-runbook-restarts-too-many-gates.md): The runbook's rolling restart got callers' keys refused
- [X4751](X4751-unreachable-diary-counted-as-removed.md): A diary that its gate had no permission to reach counted as removed
- [X4752](X4752-seals-lapse-on-a-host-that-is-ahead.md): A router's seals lapsed too soon on a host whose clock was ahead
- [X4753](X4753-own-revisions-hid-a-lost-roster.md): A recovered leader's own revisions hid the roster that it had lost
- [X4754](X4754-last-word-of-an-earlier-process.md): A gate can be excused by an earlier process's last word
- [X4784](X4784-one-lost-diary-and-one-retirement.md): One lost diary and one retirement refuse keys
- [X4785](X4785-repeats-hold-a-drain.md): Repeats that wait for a seal hold a gate's drain
- [X5101](X5101-regain-after-a-retirement.md): A regained roster refused keys after a retirement
- [X5102](X5102-recovery-after-a-retirement.md): A recovery soon after a retirement refused keys
- [X5103](X5103-regained-roster-forgot-the-earlier-gates.md): A regained roster made a router forget the earlier gates
- [X5402](X5402-restarted-router-refuses-every-key.md): X4784 refuses every key at a router that has lately restarted
- [X5403](X5403-chown-counts-as-a-restore.md): A change of owner or mode counts as a lost diary

### Continuing a moved answer

The design: [continuing-from-token-ids](../continuing-from-token-ids.md), [moves-that-cannot-be-exact](../moves-that-cannot-be-exact.md).

- [KY11](KY11-answers-that-a-move-fails-needlessly.md): Answers that fail after a move, though they need not
- [R1](R1-asked-thinking-leaks.md): Thinking was sent as the answer after a failover
- [R1](R1-failover-at-brace.md): A failover just before `{` lost the rest of the answer
- [R1](R1-hidden-reasoning-drops-text.md): A failover after hidden reasoning lost text
- [R1](R1-own-prompt-continued.md): A request with its own prompt was continued as any other
- [R1](R1-quoted-call-believed.md): Prose that quoted a tool call became one after a failover
- [R1](R1-sampled-answer-not-repeated.md): A sampled answer failed on an engine that cannot continue it
- [R1](R1-stop-string-missed.md): A stop string was missed if the answer moved inside it
- [R7](R7-simulated-adapter-starts-again.md): The simulator began an adapter's continued completion again
- [WA1](WA1-moved-call-from-tidied-prompt.md): A moved tool call is made from another prompt
- [WA3](WA3-added-seed-kills-vllm.md): The first fix for penalties killed vLLM on a CPU
- [WA3](WA3-grammar-bans-added-tokens.md): The first fix for penalties kept a model from closing its thinking
- [WA3](WA3-move-drops-fields.md): A move drops banned words, a schema, a seed or a penalty
- [WA3](WA3-moved-answer-loses-tags.md): A moved answer loses thinking tags from its text, or has no text
- [WA3](WA3-sampled-move-loses-tokens-and-penalty.md): A sampled answer moves without its special tokens or its presence penalty
- [X107](X107-unproved-engine-fails-moved-answer.md): Answers that moved to a just-restarted engine failed
- [X401](X401-slow-proof-never-ends.md): A slow engine never finished its proof, and so took no moved answer
- [X402](X402-long-overlap-stalls-answer.md): With tools on offer, a failover in text without spaces stalled
- [X404](X404-call-passes-cap.md): After a failover, a tool call could pass `max_tokens`
- [X404](X404-mislabelled-overlap-passes-cap.md): An answer had 74 tokens for `max_tokens: 20`
- [X404](X404-text-after-whitespace-lost.md): An answer that moved after only whitespace lost all its text
- [X405](X405-overlap-passes-context.md): A request that just fitted its context failed at a failover
- [X407](X407-stop-taken-for-lost-text.md): A complete answer failed if its engine died inside the stop string
- [X1501](X1501-unreached-truncation-stalls-failover.md): A `truncate_prompt_tokens` that was never reached stalled a moved answer
- [X1502](X1502-grammar-binds-the-thinking.md): A grammar bound the thinking, and not the text
- [X2305](X2305-tools-failover-reads-prompt-four-times.md): With tools on offer, a failover read the prompt four times
- [X2401](X2401-unparsed-thinking-loses-the-answer.md): With thinking left unparsed, a failover lost the whole answer
- [X2801](X2801-gpt-oss-with-tools-pauses.md): On gpt-oss with tools on offer, a failover pauses for as long as the answer has taken
- [X2802](X2802-seed-repeats-a-bad-call.md): The gate's seed repeated a bad call, and did not always repeat the text
- [X2803](X2803-seed-does-not-repeat-the-text.md): On gpt-oss with tools, sampled answers failed though the engine follows a seed
- [X3202](X3202-hurried-continuation-stalls.md): A continuation that skipped its overlap stalled for the rest of the answer
- [X3203](X3203-seed-repeats-after-failover.md): After a failover, a run with no reasoning left the seed as it was
- [X3204](X3204-full-context-fails-after-a-break.md): A break after the last token that fits the context gave an error
- [X3705](X3705-break-after-first-word-stalls.md): A break after an answer's first word stalled for the rest of it
- [X4004](X4004-slow-step-makes-an-answer-think-again.md): One step of 0.5 s made a moved answer think again
- [X4505](X4505-stop-string-delays-a-swallowed-continuation.md): With a long stop string, a swallowed continuation paused for over 3 s
- [X4781](X4781-move-just-after-reasoning-loses-logprobs.md): With `stop`, a move just after the reasoning loses logprobs and tokens
- [X5202](X5202-held-text-vouches-for-a-swallowed-end.md): With `stop` and `logprobs`, a continuation whose end was swallowed passed as whole
- [X5401](X5401-swallowed-end-described-twice.md): The `logprobs` of a continuation's swallowed end come twice
- [X7303](X7303-resumed-requests-with-images-did-not-fit.md): Resumed requests with images did not fit a router that could have begun them
- [X7403](X7403-a-moved-answers-class-crashed-a-gate.md): A moved answer of an unknown class crashed a gate
- [X7451](X7451-refused-bias-fails-a-moved-answer.md): A refused bias fails a moved answer
- [X7452](X7452-seed-and-grammar-on-a-vllm-that-continues-nothing.md): A vLLM that continues nothing gets a seed, and a grammar inside thinking
- [X7454](X7454-wrong-stop-string-after-a-move.md): Of two stop strings that span a move, the wrong one ends the answer
- [X8152](X8152-greedy-repeat-lends-its-call.md): One draw's text came with another's call
- [X8153](X8153-prose-redraw-is-turned-down.md): A redraw of prose gave the model a second chance to call
- [X9207](X9207-first-upgraded-machine-has-no-heir.md): The first upgraded machine's answers fail if it dies
- [X9310](X9310-an-answer-fails-beside-cordoned-instances.md): X9310 (open): an answer fails beside cordoned instances
- [X9701](X9701-prefill-that-opens-thinking-does-not-move-whole.md): An answer whose prefill opens `<think>` did not move whole

### Tool calls, stop strings and counts

The design: [checking-streamed-calls](../checking-streamed-calls.md), [response-pipeline](../response-pipeline.md).

- [R3](R3-call-has-no-arguments.md): A chat tool call had no `arguments`
- [R3](R3-call-without-arguments-swallowed.md): Two tool calls became one
- [R3](R3-calls-at-a-limit-look-sound.md): Calls that a limit had ended were called sound
- [R3](R3-closing-piece-second-call.md): One tool call became two
- [R3](R3-cut-call-looks-sound.md): A tool call that was cut short looked sound
- [R3](R3-engines-own-cap.md): A call that its engine cut at its own cap, and closed, looked sound
- [R3](R3-named-tool-ignored.md): A named `tool_choice` was ignored on llama.cpp
- [R3](R3-required-call-missing.md): An answer with no call met `tool_choice: required`
- [R8](R8-choices-count-reasoning-twice.md): Several choices had their reasoning counted twice
- [R8](R8-closing-count-lost.md): A stream cut just before llama.cpp's usage undercounted tokens
- [R8](R8-count-lost-at-64-mib.md): An answer that finished just past 64 MiB lost its count
- [R8](R8-held-text-counted-twice.md): After a failover on vLLM, a request with `stop` counted tokens twice
- [R8](R8-logprobs-repeat-whitespace.md): Whitespace at a failover was in `logprobs` twice
- [R8](R8-long-engine-error-loses-reason.md): A long engine error lost its reason
- [R8](R8-progress-events-spoil-prompt-tokens.md): `return_progress` made `usage.prompt_tokens` wrong
- [R8](R8-repeat-has-no-input-tokens.md): A repeat's `message_start` said 0 input tokens
- [R8](R8-text-offsets-start-again.md): A completion's `text_offset` started again after a failover
- [R8](R8-usage-short-after-finish.md): `usage` is short if llama.cpp dies between its finish reason and its usage
- [S1](S1-empty-chunk-ends-stream.md): An empty piece ended an HTTP/1.1 stream, and another key got the rest
- [T2](T2-first-choices-last-text-held.md): The first choice's last text waited for the other choices
- [WA4](WA4-call-cut-by-stop-string-looks-whole.md): A tool call that a stop string has cut looks whole
- [WA6](WA6-calls-that-break-the-request.md): Calls that break their request reach the client
- [WA6](WA6-streaming-parser-spoils-arguments.md): vLLM's streaming parsers spoil a call's arguments
- [WA7](WA7-usage-and-caps.md): Usage is too high after a move or counts one choice, and a cap starts again
- [X406](X406-growing-name-invents-call.md): A tool's name that grew became two calls
- [X409](X409-repeated-finish-doubles-arguments.md): A repeated finish reason gave the arguments `{}{}`
- [X804](X804-stop-at-markup-passed.md): Messages on llama.cpp ran past a stop sequence at a tag
- [X904](X904-long-chunk-passes-cap.md): After a failover with tools, a chunk of several tokens passed the cap
- [X1503](X1503-thinking-stop-reported-as-end-turn.md): On llama.cpp, the stop sequences `</thinking>` and `</reasoning>` ended as `end_turn`
- [X1505](X1505-cap-in-call-opening-fails.md): After a failover, a cap in a tool call's opening failed the answer
- [X2403](X2403-stop-fails-required-call.md): On llama.cpp, a required tool and a stop string ended in `answer_failed`
- [X2405](X2405-call-after-preamble-lost.md): On gpt-oss under llama.cpp, a failover lost a tool call or the text, and ended cleanly
- [X2406](X2406-choices-open-out-of-order.md): After a failover with three choices, openai-python's `stream()` crashed
- [X2407](X2407-cap-inside-a-character.md): A cap inside a character failed a moved answer
- [X2804](X2804-unmet-stop-excuses-missing-call.md): On llama.cpp, a stop string that was never met excused a missing required call
- [X2805](X2805-template-tag-not-named.md): Messages on llama.cpp said `end_turn` for a stop sequence anywhere in the template's source
- [X3204](X3204-logprobs-repeat-a-tag.md): After a failover, `logprobs` repeated a thinking tag
- [X3204](X3204-tool-tag-not-named.md): Messages on llama.cpp said `end_turn` for a stop at some tags
- [X4782](X4782-tokens-of-a-step-are-estimated.md): A move inside a step counts its tokens by estimate
- [X4783](X4783-tag-in-a-step-with-text-counts-twice.md): A tag that shares a step with text counts twice after a move
- [X4801](X4801-logprobs-ahead-of-their-text.md): With `stop`, a failover on vLLM repeated tokens in `logprobs` and `token_ids`
- [X4807](X4807-held-text-lost-at-the-cap.md): A moved answer lost its last tokens if they could begin a stop sequence
- [X7453](X7453-one-cut-choice-looks-whole.md): One of several choices is cut in a call, and looks whole
- [X7460](X7460-capped-parallel-calls-fail.md): A cap inside a second call failed the answer
- [X7461](X7461-right-calls-run-twice.md): Under Mistral's template every call ran twice
- [X7462](X7462-call-then-text-runs-twelve-times.md): A pythonic call before a sentence ran twelve times
- [X7463](X7463-reread-adds-a-call.md): A sampled reread could add a call
- [X7701](X7701-reasoning-tears-a-live-call.md): Reasoning in the middle of a live call dropped the rest of it
- [X8101](X8101-a-space-hides-a-lost-digit.md): A spoilt number passed the check of streamed calls
- [X8102](X8102-swallowed-json-fails.md): Plain JSON with tools on offer failed under `llama3_json`
- [X8103](X8103-unstreamed-parser-misreads-a-reread.md): A reread dropped a right call, or named another tool
- [X8104](X8104-stop-string-tears-a-calls-tag.md): A stop string put part of a call's tag into the text, and lost that call
- [X8105](X8105-brace-comes-after-the-next-call.md): A call's last brace came after the next call
- [X8107](X8107-pythonic-call-with-a-minus-is-lost.md): A pythonic call with a negative number gave an empty answer
- [X8108](X8108-tag-in-plain-text-not-named.md): A stop at a parser's tag in plain text is not named
- [X8151](X8151-call-among-prose-is-run.md): A call among prose reached the client as a bare call
- [X8154](X8154-unstreamed-parser-takes-a-call-from-prose.md): The unstreamed parser takes a call from prose
- [X9202](X9202-raw-reader-misses-right-calls.md): Right calls failed, since no reader could read them again
- [X9203](X9203-call-after-sampled-reasoning-fails.md): A doubted call after sampled reasoning failed, if it could not go on from ids
- [X9204](X9204-markup-among-calls-stays-in-the-text.md): Markup from among spoilt calls stayed in the text
- [X9205](X9205-whole-call-before-a-stop-string-says-length.md): A whole call that a stop string followed said `length`
- [X9206](X9206-call-after-a-prefill-is-lost.md): A doubted call after a prefill was lost
- [X9208](X9208-argument-is-cut-at-a-quoted-tag.md): An argument was cut at a closing tag that it quoted
- [X9702](X9702-later-call-comes-as-text-too.md): Beside a stop string, a later call's markup came as text
- [X9703](X9703-text-before-a-call-loses-its-end.md): Beside a stop string, the text before a call lost its end
- [X10400](X10400-text-in-a-merged-step-is-lost.md): Text that shares a chunk with a call's tag is lost
- [X10401](X10401-torn-tags-beside-a-stop-string.md): Beside a stop string, a torn tag lost a call, came as text, or took text with it
- [X10402](X10402-json-with-a-name-fails.md): Under `llama3_json`, a streamed JSON answer with a `name` failed
- [X10410](X10410-stop-string-matches-the-end-of-turn.md): A stop string matched the token that ends the turn
- [X10411](X10411-stop-string-ends-in-an-inner-tag.md): Under `qwen3_coder`, a stop string that ends in an inner tag failed the answer
- [X10412](X10412-kept-closing-tag-taken-for-lost.md): Beside a stop string, a `</think>` that no parser drops was taken for lost
- [X10413](X10413-lagging-tokens-taken-for-a-lost-tag.md): Tokens that only lag are taken for a lost `</think>`

### Fields, and translation between APIs

The design: [every-field](../every-field.md), [other-apis](../other-apis.md).

- [R6](R6-tool-results-swapped.md): Parallel tool results reached the model swapped
- [R6](R6-unfinished-result-looks-whole.md): An unfinished Responses tool result looked whole
- [R6](R6-void-reasoning-returns.md): Void reasoning went back to the model
- [R7](R7-dimensions-ignored.md): An embedding's `dimensions` was silently ignored
- [R7](R7-messages-rejected-by-mistral.md): Every Messages request got a 400 on vLLM with a Mistral tokenizer
- [R9](R9-empty-turn-makes-prefill.md): An empty last turn made a prefill
- [R9](R9-last-assistant-item-continued.md): llama.cpp continued a last assistant item of Responses
- [R9](R9-second-tool-replaces-first.md): A second tool of one name replaced the first
- [R9](R9-stop-sequence-as-end-turn.md): A stop sequence was reported as `end_turn`
- [WA4](WA4-prefill-comes-back-in-messages.md): Messages on llama.cpp returns the client's prefill
- [X209](X209-abort-hid-error-event.md): `connect` hid a stream's error from Node clients
- [X802](X802-results-of-several-assistant-messages.md): Tool results were put out of order when their calls spanned messages
- [X806](X806-allowed-token-ids-refused.md): A long `allowed_token_ids` got a 413
- [X807](X807-empty-turn-parts-call-and-result.md): An empty turn stood between a call and its result
- [X808](X808-result-status-refused.md): A Responses result with the status `success` got a 400
- [X1206](X1206-completion-fields-ignored.md): llama.cpp ignored some fields of a completion
- [X3708](X3708-tool-runner-always-rejected.md): The tool runner of Anthropic's SDK always got a 400
- [X7707](X7707-long-call-ids-share-a-label.md): Calls whose ids began alike had one label
- [X7711](X7711-translation-passes-field-limit.md): A translation took a request past the limit on fields
- [X7712](X7712-salt-passes-body-limit.md): A tenant's cache salt takes the largest body past the limit
- [X8109](X8109-ignored-grammar-gets-free-text.md): A grammar under another engine's name got free text
- [X9201](X9201-json-mode-overrides-tools-on-llama-cpp.md): JSON mode on llama.cpp turned a call into text
- [X10003](X10003-json-mode-rejects-a-prefill-of-prose.md): On llama.cpp, JSON mode with a prefill of prose got a 400
- [X10011](X10011-json-modes-schema-kills-llama-cpp.md): The schema that JSON mode is given could kill llama.cpp
- [X10012](X10012-a-schema-and-an-end-token-kill-llama-cpp.md): A client's schema beside an end token in its prefill kills llama.cpp

### Judging an engine

The design: [evidence-about-engines](../evidence-about-engines.md), [checked-connections](../checked-connections.md).

- [CR7](CR7-second-adapter-starves.md): A second adapter's requests starve on vLLM
- [LA4](LA4-sleeping-engine-gets-requests.md): A sleeping engine gets requests
- [R2](R2-swapped-engine-served-as-large.md): A swapped engine answered under the large model's name
- [R7](R7-adapter-added-live.md): An adapter added to a running site was never served
- [R7](R7-dying-engine-400.md): A sound request got a final 400 from a dying engine
- [R7](R7-moved-answer-shuts-engines.md): A moved answer that every engine turned down shut the pool to others
- [S2](S2-crashing-request-goes-round-fleet.md): One request that crashed engines took 12 of them, or all, and was then called safe to retry
- [T4](T4-slow-engine-confirmed-by-old-work.md): Answers were late on an engine that slowed while it was idle
- [T6](T6-silences-on-an-engine.md): T6 (open in part): a silent request, and what its engine can show
- [WA2](WA2-longer-revisions-missed-by-equality.md): Three comparisons missed the longer revisions
- [WA2](WA2-two-sets-of-weights-under-one-revision.md): One answer mixes two fine-tunes, or two versions of an adapter
- [WA5](WA5-proxy-hides-another-model.md): A proxy before SGLang can give a large request to the small model
- [X403](X403-machine-killer-goes-round-fleet.md): A request that took down its whole machine still went round the pool
- [X1504](X1504-unstreamed-call-hangs-on-lost-connection.md): An unstreamed call hung for minutes after its client's address changed
- [X1506](X1506-restarted-engine-keeps-few-places.md): A llama.cpp that once ran out of KV memory kept its few places after a restart
- [X1506](X1506-slow-model-list-delays-first-tokens.md): A slow `/v1/models` delayed first tokens beside a sound engine
- [X1703](X1703-stalled-stream-taken-for-evicted.md): A stalled stream on a nearly empty engine was taken for evicted
- [X2003](X2003-slow-model-lists-undo-a-cut.md): When every engine's `/v1/models` was slow, a cut fell short and status was too low
- [X2806](X2806-refused-connection-counted-as-death.md): Beside a slow list of models, a refused connection counted as a death under the request
- [X3502](X3502-hung-metrics-hold-a-gates-start.md): One engine's hung metrics held up its gate's start
- [X4001](X4001-prompt-on-a-rank-moves-a-healthy-stream.md): A healthy stream was moved just as its rank's prompt ended
- [X4002](X4002-slow-scrape-cuts-a-withheld-call.md): A withheld call was cut although every scrape showed work
- [X4003](X4003-busy-engine-hides-count.md): On a busy engine, hidden output was cut before the count could show it
- [X4006](X4006-dead-engine-cuts-the-first-wait.md): A dead engine cut a starting gate's wait for its other engines
- [X4502](X4502-unrelated-events-keep-a-stalled-stream.md): Unrelated events made a stalled stream wait 11.5 s
- [X4503](X4503-failed-scrapes-cut-hidden-output.md): Failed scrapes made hidden output look like a stall
- [X4504](X4504-count-fails-on-a-dead-idle-connection.md): One dead idle connection failed `count_tokens` beside a healthy router
- [X4791](X4791-short-prompt-makes-engine-seem-slow.md): A short prompt behind a long one makes a healthy engine seem slow
- [X4806](X4806-short-prompt-holds-a-stalled-stream.md): A short prompt whose client leaves can hold a stalled stream for 5 to 6 s
- [X4808](X4808-large-count-on-a-dead-idle-connection.md): A large `count_tokens` still failed on a dead idle connection
- [X6001](X6001-slow-llama-cpp-shows-no-speed.md): X6001 (mostly fixed): requests that are not streamed were late on a slow llama.cpp
- [X7302](X7302-a-batch-of-embeddings-took-engines-out.md): A batch of embeddings took healthy engines out in turn
- [X7402](X7402-truncation-failed-others-requests.md): One request's truncation failed other keys' requests

### Keeping API keys apart

The design: [names-at-an-engine](../names-at-an-engine.md), [trying-the-salts](../trying-the-salts.md).

- [LK2](LK2-clients-names-shared-at-the-engine.md): Names that clients chose were shared at the engine
- [LK4](LK4-keys-share-cached-prompts.md): By default, all keys shared cached prompts
- [LK8](LK8-made-up-resumes-went-before-a-higher-priority.md): Made-up resumes went before a higher priority
- [S3](S3-edited-event-id.md): An edited `Last-Event-ID` shut an instance to every other key
- [S6](S6-secrets-in-logs.md): A prompt reached a router's log, and an engine's password a gate's `/readyz`
- [X7401](X7401-allowed-token-ids-changed-others-answers.md): One request's `allowed_token_ids` changed other keys' answers
- [X7412](X7412-restarted-gate-turns-llama-cache-off.md): A gate's restart turned llama.cpp's prompt cache off
- [X8106](X8106-beam-search-shares-cached-prompts.md): Beam search shared cached prompts between keys

### Memory, caps and hostile input

The design: [memory-budgets](../memory-budgets.md).

- [CR1](CR1-one-small-request-exhausted-a-router-or-spun-a-gate.md): One small request exhausted a router's memory, or spun a gate
- [CR6](CR6-one-key-exhausted-a-router-or-a-controller.md): One key's open requests exhausted a router or a controller
- [LK9](LK9-a-gateways-tenants-took-other-keys-memory.md): A gateway's tenants took the memory set aside for other keys
- [LK10](LK10-unsigned-age-and-unfinished-headers.md): A plan's unsigned age, and unfinished HTTP/2 headers
- [R5](R5-slow-reader-holds-up-others.md): One slow reader held up other requests' finished answers
- [R5](R5-steady-slow-reader-dropped.md): A client that read at 15 times the stated minimum was dropped
- [R7](R7-shared-memory-fails-answers.md): llama.cpp failed answers when its shared KV memory filled
- [S5](S5-full-gate-cuts-answers.md): A full gate ended accepted answers with `length`
- [S5](S5-keyless-http2-streams.md): A caller with no key took a router to twice its memory limit
- [S5](S5-logprobs-exhaust-gate.md): Streams with logprobs took a gate to twice its memory limit
- [S5](S5-many-content-parts.md): One request of 16 KB took a router to 880 MiB
- [S5](S5-many-headers-with-no-key.md): Unfinished requests with many headers take a router to its memory limit
- [S5](S5-responses-logprobs-exhaust-router.md): Responses streams with logprobs took a router to eight times its memory limit
- [S5](S5-unfinished-http2-headers.md): An unfinished HTTP/2 header block was kept for minutes
- [S5](S5-unkeyed-requests-share-a-gate-budget.md): At a gate, all requests with no idempotency key shared one API key's memory
- [S7](S7-data-race-on-every-stream.md): A data race on every streamed request
- [S9](S9-abandoned-requests-pass-cap.md): A key capped at 4 ran 84 requests
- [S9](S9-new-cap-ignores-running-requests.md): A cap that was added to a key ignored its running requests
- [X108](X108-capped-key-waits-for-dead-counters.md): A capped key was late on every request while machines were dark
- [X801](X801-reserved-answers-cannot-move.md): Answers with logprobs stalled for minutes after an engine died
- [X803](X803-large-estimate-always-refused.md): A request with a large estimate was refused whenever another was open
- [X805](X805-token-ids-charged-as-items.md): Small bursts of embeddings by token ids got 429s
- [X1001](X1001-reservations-shut-gate.md): Moved answers' reservations shut a gate to every key
- [X1201](X1201-missing-limits-in-connectors.md): Connectors lacked limits, or had too low a one
- [X1701](X1701-paused-gate-keeps-places.md): A paused gate kept the places of requests that had ended
- [X1702](X1702-read-stream-taken-for-held-back.md): A stream that had dropped its read events passed for output that is held back
- [X1702](X1702-waiting-streams-deadlock.md): Streams with logprobs waited for each other's replays, some for ever
- [X1704](X1704-slow-reader-holds-the-turn.md): One key's slow reader stopped other keys' Responses streams
- [X2505](X2505-a-broken-link-doubles-a-cap.md): One broken link let a key run twice its cap
- [X2505](X2505-router-counting-alone-starts-from-zero.md): A router that counted a cap alone started from zero
- [X2705](X2705-cap-passed-after-a-brief-reset.md): A brief reset of a router's links still let a cap be passed
- [X3201](X3201-header-pacing-drops-valid-clients.md): Header pacing dropped valid clients
- [X3601](X3601-cap-passed-when-gates-join.md): A key ran twice its cap when several gates joined at once
- [X3707](X3707-hung-router-doubles-places.md): A hung router made a capped key's resumed streams count twice
- [X7702](X7702-hashed-uuids-exhaust-gate.md): Hashed ids of media took a gate past its memory
- [X7703](X7703-sealed-thinking-exhausts-router.md): Sealed reasoning took a router past its memory
- [X7704](X7704-tagged-stop-spins-gate.md): A stop sequence of many tags spun a gate before llama.cpp
- [X7705](X7705-late-results-take-quadratic-time.md): Late results after empty parts took quadratic time
- [X7706](X7706-document-escapes-item-limit.md): A document in a message escaped the limit on items
- [X7708](X7708-tenants-shut-others-out-of-waiting.md): A gateway's tenants left another key no place to wait
- [X7710](X7710-largest-cap-refuses-all.md): The largest `max_concurrent` refused every keyed request
- [X9104](X9104-tenants-shut-out-a-higher-tenant.md): A gateway's tenants left its higher ones no place to wait

### Admission, placement and priorities

The design: [admission](../admission.md), [admissions-guesses](../admissions-guesses.md).

- [CU1](CU1-a-header-woke-an-instance-for-each-request.md): A header woke an instance for each request
- [CU1](CU1-one-request-undoes-a-cut.md): One valid request, or clients that hung up, undid a held cut
- [LA1](LA1-evicted-answers-wait-beside-idle-engines.md): An evicted answer waited for half an hour beside idle engines
- [R2](R2-never-downgrade-served-by-small.md): A `never_downgrade` key was served by the small model
- [R7](R7-class-edit-fails-running-answer.md): An edit of a class failed its running answers
- [T2](T2-choices-booked-once.md): A request with several choices made others late
- [T3](T3-agents-refused-beside-room.md): T3 (open): coding agents are refused beside room
- [T3](T3-surprises-outlast-the-doubts.md): Short requests were late behind a prompt of 15 times its apparent size
- [T3](T3-turn-refuses-beside-room.md): A surge of long prompts was refused beside half-empty instances
- [T3](T3-two-choices-never-show-the-cache.md): T3 (mostly fixed): a long prompt with `n: 2` was refused beside room
- [T3](T3-two-full-engines-refuse.md): Two engines that said "full" refused a request on a half-idle site
- [T4](T4-answers-yield-in-a-mass-failure.md): Moved answers yielded to each other while half of their pool was gone
- [T4](T4-overloaded-site-gap.md): T4 (mostly fixed): an overloaded site of four machines left a gap of over 3 s after an engine hangs
- [T5](T5-high-priority-refused-in-waves.md): A high-priority key was refused while a low one was served
- [T6](T6-evicted-answers-run-twice.md): Very long answers that their engine evicted ran twice, or failed
- [T6](T6-full-pool-cannot-be-read-in-time.md): T6 (open): a full, small pool cannot take over its machines' long answers within 3 s
- [T6](T6-longer-answers-taken-on-trust.md): T6 (partly fixed): answers that turned ten times longer were admitted long after they had failed to end
- [T6](T6-next-call-not-in-the-account.md): An answer's next call was not in the account, after a slow list of models
- [T6](T6-slowest-answers-pass-the-allowance.md): T6 (open): the slowest answers can pass `latency_allowance`
- [WA8](WA8-canary-takes-all-or-none.md): A canary takes all or none of the conversations that share an example
- [X109](X109-cordoned-machines-counted-as-room.md): Machines that could take nothing over counted as room for a loss
- [X901](X901-uneven-pool-keeps-no-room.md): One engine down removed all room for a machine's loss
- [X905](X905-choices-never-show-cache.md): Requests with several choices were refused beside a working cache
- [X2902](X2902-one-request-claims-a-pool.md): One request of a higher priority kept dozens of places free
- [X3205](X3205-unstarted-request-held-by-dead-pool.md): Requests that no engine got waited 20 s for a dead pool
- [X3303](X3303-batch-keeps-places-idle.md): A higher priority's batch kept places idle after it had ended
- [X3501](X3501-one-long-answer-keeps-a-batchs-claim.md): One long answer kept a finished batch's places idle
- [X3704](X3704-long-batch-keeps-its-claim.md): A batch of long answers kept places idle after it had stopped asking
- [X4501](X4501-paused-priority-loses-its-places.md): A high key that paused for 4 s lost its places
- [X4796](X4796-overload-begins-with-needless-refusals.md): An overload of a large pool begins with needless refusals
- [X6306](X6306-a-new-tenants-dense-prompts.md): Prompts that were denser than expected made others late

### Work that can wait

The design: [work-that-can-wait](../work-that-can-wait.md).

- [CR5](CR5-waiting-work-froze.md): Waiting work froze after one oversized job, a renamed class or a dead pool
- [CU2](CU2-batch-wakes-a-feed-or-ends-a-cut.md): A batch that could wait woke a capped feed, or ended a cut that had no controller
- [X4801](X4801-waiting-work-leaves-a-cut-short.md): X4801 (partly fixed): with no controller, waiting work leaves a cut short
- [X4802](X4802-backlog-offered-at-half.md): X4802 (open): a backlog that fills its pool is offered at half of its power
- [X7304](X7304-a-running-job-failed-behind-its-keys-backlog.md): A running job failed behind its key's backlog
- [X7306](X7306-a-waiting-batch-starved-beside-single-jobs.md): A waiting batch starved beside keys that sent one job at a time
- [X7308](X7308-a-late-waiting-key-starved-behind-its-equal.md): A key that began to wait during a higher priority's batch starved behind its equal
- [X7709](X7709-low-jobs-ride-on-one-high.md): A tenant's waiting jobs all took the priority of its latest
- [X7714](X7714-unfit-jobs-stall-the-queue.md): Waiting jobs that fit nowhere starve lower priorities
- [X8502](X8502-downgrades-beside-jobs-that-could-wait.md): X8502 (open): a cut downgrades flexible work though jobs could wait
- [X8503](X8503-job-waits-after-a-release.md): X8503 (open): jobs still wait for moments, a minute after a release
- [X8505](X8505-small-jobs-starved-large-higher-ones.md): Small jobs starved large ones of a higher priority

### Clients and balancers

The design: [client-failover](../client-failover.md).

- [KY10](KY10-connect-reran-refused-and-ended-cleanly.md): Faults of `connect`
- [R4](R4-count-tokens-not-failed-over.md): `count_tokens` failed beside a live router
- [R4](R4-gave-up-beside-healthy-router.md): The client gave up after a router had come back
- [R4](R4-hang-noticed-late-after-outage.md): A hung router was noticed late after an outage
- [R4](R4-largest-request-not-resumed.md): A request near the size limit could not be resumed
- [R4](R4-reply-cut-with-200.md): A large reply was cut, with status 200
- [R4](R4-slow-upload-taken-for-silence.md): A slow upload was taken for a hung router
- [R4](R4-stalled-client-leaves-a-sound-connection.md): A client that had stood still left a sound connection
- [R4](R4-working-time-used-patience.md): A rolling restart of routers failed long answers
- [S2](S2-vercel-repeats-failed-answer.md): The Vercel AI SDK sent a request that had failed for good three times
- [T1](T1-nginx-feeds-draining-router.md): The shipped nginx.conf gave requests to a router that was stopping or hung
- [T6](T6-unstreamed-behind-a-balancer.md): T6 (open): behind a balancer, an unstreamed request waits for a hung router
- [X201](X201-haproxy-ends-half-answer-cleanly.md): Behind the shipped haproxy.cfg, half an answer ended cleanly for an HTTP/2 client
- [X201](X201-haproxy-refuses-many-headers.md): The shipped HAProxy gave a 400 to 120 small headers
- [X204](X204-probe-of-another-router.md): Behind a balancer, one router's hang ended another's answers
- [X1201](X1201-probes-stay-on-dead-connection.md): `connect` failed an answer beside two healthy routers, on TLS
- [X1202](X1202-dropped-probe-ends-live-answer.md): `resume` threw away a live answer when new connections were dropped
- [X1202](X1202-refused-probe-ends-live-answer.md): `connect` threw away a live answer when a new connection was refused
- [X1507](X1507-connect-refuses-after-work-began.md): `connect` gave a half-closed client a refusal after work began, and missed one that left
- [X3706](X3706-hidden-resend-hides-a-begun-answer.md): `connect` reported a refusal for an answer that had begun
- [X3709](X3709-connect-gives-502-for-a-bad-call.md): `connect` gave the Vercel AI SDK a 502 for a tool call that it could not translate
- [X4005](X4005-base-transport-resends-for-ever.md): `resume` tried for ever if its caller's base transport resent a request
- [X7013](X7013-prompt-left-a-healthy-home.md): A prompt went to a fallback while home was healthy
- [X7014](X7014-connect-held-an-unsafe-keys-call.md): Through `connect`, `stream_unsafe` streamed no call in Messages or Responses
- [X7015](X7015-fallback-shortens-patience.md): Naming a fallback made `connect` give up on a pinned answer after 3 s
- [X7201](X7201-gateway-restart-failed-answers.md): A gateway's restart failed every answer through `connect`
- [X7203](X7203-failover-said-unsent-of-a-running-request.md): A `Failover` said that a running request was not sent
- [X7204](X7204-connect-spoilt-a-resumed-stream.md): `connect` spoilt a stream that its client had resumed
- [X7205](X7205-gateway-hid-other-routers.md): Behind a gateway, `connect` tried no other router
- [X7206](X7206-paused-connect-refused-everything.md): A paused `connect` refused everything for as long again
- [X9106](X9106-traced-requests-never-fell-back.md): In front of a gateway, traced requests never fell back
- [X10005](X10005-connect-gave-up-on-a-live-run.md): `connect` gives up on a live answer that is held back or not streamed
- [X10009](X10009-silent-fallbacks-are-probed-in-turn.md): A new request waited for each silent fallback in turn
- [X10500](X10500-a-fresh-probe-kept-a-request-at-a-dead-home.md): A fresh probe kept a new request at a dead home site
- [X10501](X10501-an-old-probe-hid-a-fallback-that-was-back.md): An old probe hid a fallback that was back

### Routers and their links

The design: [silent-machines](../silent-machines.md), [own-network-path](../own-network-path.md).

- [K9](K9-rejected-router-keeps-clients.md): A router whose packets were rejected kept its clients
- [OP3](OP3-a-node-said-too-little-as-it-started-and-stopped.md): A new profile went unnoticed, a second signal lost log rows, and an enrolling router had no probes
- [R5](R5-stopping-router-cuts-http2.md): A graceful stop cut an HTTP/2 answer on a slow path
- [R5](R5-stray-line-break-hides-leaving.md): An engine ran on for a client that had sent a stray line break and left
- [T1](T1-restarted-gate-passed-over.md): Routers passed over a gate that had restarted, and refused requests
- [T6](T6-late-on-a-bad-network.md): T6 (open in part): late requests on a bad network
- [T6](T6-starved-nodes-wait-for-frozen-peers.md): T6 (open in part): a node that was short of CPU took 11 to 33 s to leave a frozen peer
- [X105](X105-blocked-log-hangs-answers.md): A node whose log blocked held its answers for ever
- [X210](X210-unread-refusals-not-logged.md): The request log had no row for a request that was refused before it was read
- [X706](X706-stale-router-stays-preferred.md): A router that had missed a join failed all keys, and stayed preferred
- [X1706](X1706-blips-prolong-refusals.md): After one long network queue, each blip restarted 20 s of refusals
- [X3502](X3502-router-ready-before-any-engine.md): A new router was ready while no engine took work
- [X4007](X4007-router-ready-before-its-plan.md): A router was ready before its first plan, and then was not
- [X5104](X5104-earlier-router-panics-on-a-new-cause.md): A router of an earlier build panicked on the cause `gate_stopped`
- [X7202](X7202-stopping-router-ended-stream-cleanly.md): A stopping router ended half a stream cleanly
- [X7208](X7208-cut-off-router-keeps-a-keyed-client.md): A router that is cut off keeps a keyed client

### Separate prefill

The design: [handing-over-a-context](../handing-over-a-context.md), [what-an-engine-remembers](../what-an-engine-remembers.md).

- [CR2](CR2-one-worker-or-request-takes-down-every-decoder.md): One hung worker, or one forced tool call, took down every decoder
- [LK1](LK1-aborted-fetch-writes-into-other-answers.md): An aborted fetch wrote one key's prompt into other keys' answers
- [LK5](LK5-context-from-another-template.md): A decoder answered from a context that another template had made
- [WA8](WA8-worker-rejects-valid-request.md): A prefill worker rejected a valid request
- [X4903](X4903-contexts-outlived-their-gate.md): Unfetched contexts outlived their worker's gate
- [X7410](X7410-worker-with-no-connector-keeps-decoder-out.md): A worker with no connector kept a decoder out for good
- [X7411](X7411-decoder-group-out-after-upgrade.md): A decoder that picks its own ranks stays out after its gate is upgraded
- [X8002](X8002-worker-and-decoder-wait-for-each-other.md): A stalled worker and its decoder waited for each other
- [X8501](X8501-silent-worker-delays-every-request.md): While a pool's prefill workers were silent, every new request lost 0.75 s
- [X10310](X10310-a-saved-roster-cleared-a-decoder.md): A router's saved roster cleared a decoder during a stall
- [X10311](X10311-a-recovery-kept-sound-decoders-out.md): A recovery kept sound decoders out
- [X10313](X10313-decoders-wait-for-a-controller.md): After every node is killed, decoders wait for a controller
- [X10700](X10700-a-stalled-fetch-makes-decoders-seem-slow.md): A stalled fetch made healthy decoders seem 20 times slower
- [X10701](X10701-a-long-prompt-overtakes-an-image.md): A long prompt overtakes an accepted image at a prefill worker

## Cutting power

### Steering, offers and bids

The design: [planner-redesign](../planner-redesign.md), [bidding](../bidding.md).

- [C1](C1-next-command-begins-ahead-needlessly.md): Status named the next command in the last seconds of the one in force
- [C1](C1-notice-hides-shortfall.md): A cut that shed ahead hid another's shortfall
- [C1](C1-ramp-blocks-urgent-cut.md): A deeper cut on a slow ramp blocked an urgent one
- [C5](C5-cut-lost-as-reports-return.md): A cut lost several kW as reports came back
- [C5](C5-deaf-leader-undoes-cut.md): A new leader that heard nobody undid a cut, and said `holding`
- [C6](C6-bid-misses-a-spike.md): A bid missed a spike of a few seconds
- [C6](C6-burst-wakes-an-instance-a-request.md): Bursts from new keys made the offer false
- [C6](C6-false-offers-on-a-hundred-instances.md): C6 (partly open): on a small site the offer was often false
- [C6](C6-margin-leaves-out-the-meter.md): A cut's margin left out the meter's error
- [C6](C6-offer-after-traffic-changes.md): The offer was too high just after traffic changed
- [C6](C6-offer-with-no-gate-in-touch.md): A cut was on offer while no gate could be reached
- [C6](C6-small-gain-on-some-seeds.md): On some seeds, preparing gains under a tenth on heavy tails (no longer shows)
- [G4](G4-no-bids-when-midnight-is-skipped.md): No bids for a day whose clocks skip midnight
- [G4](G4-trace-read-as-utc.md): Local dates in a trace were read as UTC
- [OV3](OV3-saving-sites-cut-collapses.md): A saving site's cut collapsed in mid-hold (X6310)
- [X203](X203-one-large-cap-spoils-bids.md): One request with a huge `max_tokens` made `ebbgate offer` fail on all the logs
- [X205](X205-offer-counts-one-choice.md): With `n` over 1, the offer was two to three times too high
- [X206](X206-bids-miss-choices-and-pinned-keys.md): Bids were too high with `n`, or with a `never_downgrade` key
- [X211](X211-idle-pool-makes-offer-false.md): Work that moved to an idle pool woke all of it
- [X306](X306-class-edit-wipes-memory.md): Adding a class wiped what the planner knew
- [X511](X511-ramp-up-ignored-after-traffic-grew.md): A ceiling from a quiet hour ignored its limit on the ramp up
- [X809](X809-batch-replays-short-prompts.md): A logged batch with `n` over 1 replayed prompts n times too short
- [X1004](X1004-small-cut-overshoots.md): X1004 (open): a small cut runs deeper than a steady one may
- [X1004](X1004-small-cut-too-deep-with-agents.md): Under clumped traffic a small cut was too deep
- [X1004](X1004-start-widens-the-margin.md): A site's first seconds made its cuts too deep for minutes
- [X1308](X1308-rotated-log-counted-twice.md): `offer` counted a rotated log and its `.gz` twice
- [X2503](X2503-observed-rows-counted-twice.md): `offer` counted a trial's rows once for each copy
- [X3804](X3804-offer-counts-guessed-load.md): The offer kept a guessed baseline's error
- [X4107](X4107-ramp-skipped-after-a-fall.md): A cut skipped its ramp after other load went off under a ceiling
- [X4792](X4792-burst-dips-a-small-cut.md): A burst takes a small cut under 90% for a moment
- [X4795](X4795-commitment-lets-a-pool-pass-spreading.md): Under a commitment, the small pool draws more than spreading would
- [X4902](X4902-cooling-taken-as-settled.md): A leader with no memory left the rest of cooling's fall out of a cut
- [X6305](X6305-offer-made-in-a-lull.md): A small site offers too much in a lull of long prompts
- [X7004](X7004-bid-ignores-standing-limits.md): `ebbgate offer` ignored standing limits
- [X7005](X7005-committed-bid-fails-as-traffic-rises.md): With a commitment, a bid did not last its hold as traffic rose
- [X7011](X7011-equal-draws-end-status.md): Idle canaries could leave a site with no status for good
- [X8404](X8404-cut-due-just-after-a-release.md): A cut that was due just after a release was short, with no warning
- [X8405](X8405-bids-ignore-canaries.md): Bids counted on the instances of canaries
- [X8504](X8504-commitment-saves-too-little.md): X8504 (open): a commitment saves under 30 kW on 100 large instances

### Baselines

The design: [what-a-baseline-was-made-of](../what-a-baseline-was-made-of.md), [several-commands](../several-commands.md).

- [C2](C2-ceiling-lends-stale-baseline.md): A cut kept a standing ceiling's old baseline
- [C2](C2-cut-refused-by-ceilings-old-baseline.md): A cut was refused for weakening a ceiling that it was far under
- [C2](C2-dashboard-words-slack-ceiling-as-cut.md): The dashboard worded a slack ceiling as a cut in force
- [C2](C2-slack-ceiling-counted-as-cut.md): A ceiling that did not bind counted as a cut
- [C2](C2-slack-ceiling-lends-an-ended-cuts-baseline.md): A slack ceiling lent an ended cut's baseline
- [C2](C2-two-baselines-share-a-floor.md): With two baselines, a cut paid for other load that had gone before it
- [C3](C3-guessed-baseline-undoes-cut.md): A guessed baseline undid the gates' cut
- [C5](C5-new-sites-baseline-too-high.md): A jump in a new site's traffic raised its baseline
- [C5](C5-wait-for-leader-not-counted.md): Status said `shedding` past a deadline, after a wait for a leader
- [D5](D5-earlier-cut-truncates-baseline.md): An earlier command cut short a later one's baseline evidence
- [OV1](OV1-baseline-loses-its-makeup.md): After an upgrade or a long outage, other load or a machine that left counted as cut
- [X1601](X1601-waiting-command-cut-twice.md): A command that was first tried during another's release, and waited, was cut twice
- [X1602](X1602-rise-added-to-metered-baseline.md): A rise in other load was added to a baseline that a meter had given
- [X2202](X2202-a-repeated-cut-inherits-a-revived-baseline.md): After a recovery, a repeated cut inherits the baseline of a revived command
- [X2502](X2502-stumbling-meter-and-a-given-baseline.md): A meter's stumble was counted twice against a given baseline
- [X2502](X2502-true-baseline-stays-disputed.md): A true baseline that is given while the meter is down stays disputed
- [X2602](X2602-another-cut-counts-for-a-slack-ceiling.md): Another cut made a slack ceiling `RUNNING_CURTAILED`
- [X2604](X2604-scheduled-cut-takes-a-revived-baseline.md): After a recovery, a scheduled cut took a revived command's baseline
- [X2605](X2605-lost-cut-loses-a-contracts-baseline.md): A lost cut that had kept a contract's baseline got the meter's
- [X2901](X2901-absent-machines-pad-the-baseline.md): With no meter, a guess at dead machines was claimed as a cut
- [X2901](X2901-hung-engines-pad-the-baseline.md): A guess at hung engines padded the baseline
- [X3005](X3005-start-told-by-a-router.md): A start that only routers told of got a revived command's baseline
- [X3803](X3803-cut-keeps-a-ceilings-guessed-baseline.md): A cut kept a ceiling's guessed baseline, without its correction
- [X3806](X3806-hung-engines-lower-a-slow-meters-baseline.md): With a slow meter, hung engines lowered a metered baseline
- [X4103](X4103-noise-ends-a-true-dispute.md): Noise ended a true dispute over a baseline
- [X4106](X4106-heir-corrected-twice.md): A cut's guessed baseline was corrected twice
- [X4208](X4208-passing-load-bears-out-a-false-baseline.md): Passing load bore out a false baseline
- [X4403](X4403-overlapping-gates-pad-the-baseline.md): With no meter, two gates of the same engines padded the baseline
- [X4762](X4762-given-baseline-hides-the-correction.md): The model's baseline beside a given one lacked a late meter's correction
- [X4763](X4763-ceiling-forgets-a-dropped-guess.md): A ceiling forgot that its baseline held a guess
- [X5001](X5001-real-foreign-work-taken-for-padding.md): A report lowered a true baseline when another balancer's work ended
- [X5003](X5003-long-window-keeps-padding.md): An overlap early in a long baseline window still passed for a cut
- [X5004](X5004-upgrade-reopened-a-dispute.md): An upgrade let older load bear out a false baseline
- [X5005](X5005-later-load-bears-out-a-false-baseline.md): Later load bore out a false baseline
- [X7003](X7003-kept-baseline-counts-other-load.md): A cut that kept an earlier baseline counted other load that had gone off
- [X7553](X7553-cut-under-a-ceiling-counts-other-load.md): A cut that kept a ceiling's baseline counted other load
- [X7554](X7554-recovered-cut-takes-the-backups-floor.md): A cut that started after a backup took the backup's floor
- [X8305](X8305-restored-leader-takes-the-backups-floor.md): Controllers that ran on a backup before `recover` counted other load as cut
- [X8403](X8403-dark-machines-count-in-a-baseline.md): Machines that had no power counted as idle in a baseline
- [X9406](X9406-stale-floor-after-a-long-outage.md): After a long outage, a baseline kept stale cooling and a stale floor

### Meters and status

The design: [three-figures](../three-figures.md), [meter-as-witness](../meter-as-witness.md), [accelerator-ids](../accelerator-ids.md).

- [C4](C4-rejected-prompts-spoil-status.md): Rejected prompts spoiled status and the offer
- [C5](C5-fall-claimed-early.md): Status ran ahead of a steep fall
- [C5](C5-fall-of-other-load-not-followed.md): Status stayed far too low after other load went off
- [C5](C5-holding-within-the-error.md): `holding` was announced within the estimate's error
- [C5](C5-meter-disturbance-claimed-as-a-cut.md): Three disturbances of the meter were claimed as a cut
- [C5](C5-promise-after-quiet-spell.md): A short cut's figures were wrong after a quiet spell, and on a small site
- [C5](C5-readiness-reads-high.md): `readiness_kw` reads high
- [C5](C5-right-meter-marked-disagrees.md): A meter that was right was marked `disagrees`
- [C5](C5-rise-hidden-as-power-falls.md): Status said `holding` while other load had risen
- [C5](C5-split-hidden-by-an-older-reading.md): In a split, status gave a cut that was not there
- [C5](C5-status-trails-with-no-reports.md): Status trails a fall while no report arrives
- [C5](C5-wander-of-silent-machines-claimed.md): What silent machines might be drawing was claimed as a cut
- [C7](C7-holding-with-no-command.md): Status said holding, with no command
- [C7](C7-status-silent-after-two-elections.md): Status was silent for 2.5 s after two elections
- [OV2](OV2-leaving-pod-counts-as-cut.md): With no meter, a pod that left counted as cut
- [OV5](OV5-shared-gpu-with-no-ids-counts-twice.md): With no meter and no ids, engines that shared a GPU doubled a cut
- [OV5](OV5-site-edit-ignored-under-ceiling.md): With no meter, an edit of the site's load was ignored under a ceiling
- [OV6](OV6-status-trails-unreported-work.md): Status trailed work that no report had shown
- [X1203](X1203-meter-that-always-read-low.md): A meter that had always read 0.6 of the truth was believed
- [X1204](X1204-stray-reading-moves-model.md): One stray reading of a broken meter moved the model for good
- [X1205](X1205-poll-stays-on-dead-connection.md): An https meter stayed `missing` for 4 minutes after one connection died
- [X1207](X1207-meter-first-heard-in-a-cut.md): A shared meter that was first heard in a cut turned its other load into a shortfall
- [X1208](X1208-sensors-that-read-high.md): Sensors that had always read high doubled the offer
- [X2001](X2001-stumbling-meter-in-a-cut.md): A meter that stumbled after its first reading in a cut spoiled the baseline
- [X2303](X2303-hung-engines-counted-as-idle.md): Hung engines were counted as idle
- [X2304](X2304-starting-gate-wakes-its-engines.md): A starting gate woke its engines unseen
- [X2304](X2304-status-high-around-a-restart.md): Status claimed 2 to 3 kW too much around a gate's restart in a cut
- [X2501](X2501-joined-machines-left-out-of-power.md): With no meter, machines that joined under a command were left out of the site's power
- [X2504](X2504-level-of-a-frozen-or-absent-meter.md): A frozen meter set the site's level, and an election lost a true one
- [X2504](X2504-other-load-left-out-with-no-meter.md): `site.other_load_kw` was left out while no meter had been heard
- [X2508](X2508-slow-meters-low-first-value.md): A slow meter's low first value stayed in the baseline
- [X2903](X2903-replacement-adds-no-power.md): With no meter, a machine that replaced one that stayed on added no power
- [X3302](X3302-starting-gate-hides-other-work.md): A starting gate reported busy engines as idle
- [X3807](X3807-ceiling-counts-load-that-went-off.md): A ceiling went on counting other load that had gone off
- [X4101](X4101-returning-load-missed-under-a-ceiling.md): Other load that came back under a ceiling was missed for 5 s
- [X4102](X4102-renamed-gate-counted-twice.md): With no meter, a renamed gate counted twice for a ceiling's life
- [X4104](X4104-slack-ceiling-forgets-its-correction.md): A ceiling that turned slack forgot its baseline's correction
- [X4402](X4402-overlapping-gates-count-twice-under-a-ceiling.md): With no meter, an overlapped rename still counted twice under a ceiling
- [X4764](X4764-rise-forgotten-while-power-falls.md): A rise in other load was forgotten while power fell
- [X4793](X4793-status-ahead-of-a-steep-fall.md): Status is scored as ahead of a steep fall
- [X4901](X4901-second-gates-work-uncounted.md): With no metrics, a second gate's work was not counted
- [X5002](X5002-foreign-work-ends-unmetered.md): Foreign work that ended while the meter was down made no room
- [X5301](X5301-old-foreign-work-hides-an-overlap.md): Foreign work from before a meter's outage hides a later overlap of gates
- [X5302](X5302-foreign-work-above-its-model.md): A true baseline is lowered if a returning meter reads more than the model
- [X7002](X7002-fading-load-becomes-a-cut.md): Other load that faded out became a delivered cut
- [X7552](X7552-one-instance-decides-a-small-promise.md): One instance decides whether a small site's promise is right
- [X7555](X7555-frozen-engine-counts-as-cut.md): A frozen engine's power counted as cut once its probes timed out
- [X8402](X8402-leaving-gate-raises-metered-power.md): A gate's clean exit raised `power_kw` at a site with a meter
- [X8407](X8407-promise-counts-room-for-long-prompts.md): A small cut's promise counted the room that is kept for long prompts
- [X8408](X8408-hung-engines-drop-out-of-sight.md): Hung or frozen machines counted as idle on a feed, once their gate had gone, or under a new leader
- [X8409](X8409-roster-changes-just-before-a-command.md): With no meter, a machine that left or joined just before a command added to it
- [X9401](X9401-overlapping-gates-count-twice.md): Gates with no accelerator ids that overlap in a rollout count twice under a ceiling

### Settlement

The design: [evidence](../evidence.md).

- [C2](C2-kept-ceiling-settled-as-short.md): A ceiling that was kept was settled as short
- [C8](C8-report-hides-stalled-answers.md): Settlement counted 0 late where 20 of 20 answers had stalled
- [D5](D5-gap-in-the-meters-record.md): Samples that another controller had read were dropped
- [G4](G4-align-when-clocks-change.md): `--align` was an hour out on a day when clocks change
- [G4](G4-heading-overrides-zone.md): A zone in a heading overrode --zone, and was misread
- [G4](G4-midnight-row-moved.md): The last row of a day was moved back a day
- [G4](G4-wrong-column.md): The wrong column was taken
- [X508](X508-offset-in-minutes-misread.md): A column of offsets in minutes was read as hours and minutes
- [X1305](X1305-meter-file-end-ignored.md): A meter file's end column was ignored
- [X2506](X2506-meter-files-read-an-hour-out.md): Some meter files were settled on the wrong hour
- [X2807](X2807-daily-range-read-as-an-offset.md): A meter file with the same range on each day was settled on another day's reading
- [X2904](X2904-report-credits-guessed-other-load.md): A report credited guessed other load as a cut
- [X4105](X4105-absent-machines-credited-by-the-report.md): A guess at absent machines still counted in a report, and after a change of leader
- [X7007](X7007-report-loses-the-stand-ins-verdicts.md): A report counted other load that the stand-in had left out
- [X7008](X7008-missing-interval-inflates-mean-cut.md): A missing interval in a utility's file inflated the mean cut
- [X8302](X8302-meter-files-zone-and-multiplier-ignored.md): A meter file's `Zone`, `Offset` or `Multiplier` column was ignored
- [X8401](X8401-first-sample-claims-other-load.md): A cut's first interval claimed other load that had gone off
- [X9409](X9409-a-peak-is-dropped-as-a-spike.md): A report dropped a real peak as a spike, and so overstated a cut
- [X10004](X10004-later-row-of-a-baseline-file-is-trusted.md): A report trusted every row of a baseline file but the first
- [X10006](X10006-a-cut-through-an-upgrade-is-settled-as-short.md): A cut that held through an upgrade was settled as short
- [X10007](X10007-a-cut-that-nobody-judged-claims-other-load.md): A report trusted a cut of which no sample was judged
- [X10008](X10008-time-to-90-by-a-baseline-files-mean.md): A report gave a time to 90% for a site that cut nothing

### OpenADR

The design: [grid-events](../grid-events.md), [grid-identity](../grid-identity.md).

- [G1](G1-cancelled-event-starts-cut.md): Cancelling tomorrow's event started its cut
- [G2](G2-empty-ledger-cuts-a-call-twice.md): A grid call was cut twice after all controllers started empty
- [G2](G2-extended-event-cuts-twice.md): Extending a relative event cut twice
- [G2](G2-former-opt-out-outlasts-extension.md): An opt-out that 0.4.0 recorded outlasted the event's extension
- [G2](G2-opt-out-drops-later-calls.md): One opt-out dropped later calls
- [G2](G2-opt-out-undone.md): Another event undid an opt-out
- [G2](G2-repeated-call-never-runs.md): A repeated call never ran after 2,000 other commands
- [G2](G2-same-call-of-now.md): The same call of "now", written again, did not run
- [G2](G2-second-now-call-cut-short.md): A second call of "now" was cut short
- [G2](G2-server-hides-a-cancellation.md): A server that honours `active` hid a cancellation, and the next call was missed
- [G3](G3-bad-meter-reported-as-ok.md): A new leader reported a meter that was not believed as OK
- [G3](G3-opt-out-reported-for-all.md): Opting out of a later interval was reported for the delivered ones
- [G5](G5-long-report-cut-off.md): Intervals past the thousandth were never reported
- [G5](G5-new-leader-drops-reports.md): Failed reports were lost at a change of leader
- [G5](G5-refused-report-blocks-rest.md): One refused report blocked those after it
- [G5](G5-report-dropped-after-event.md): A failed report was dropped 15 minutes after its event
- [G5](G5-server-that-lists-no-reports.md): A server that lists no reports got some twice, and others never
- [G6](G6-bad-id-fails-every-poll.md): One event with a bad id hid all others
- [G6](G6-new-event-unseen.md): A new event was unseen for up to 30 polls
- [G6](G6-old-event-in-a-long-list.md): An edit to an old event in a long list takes up to 30 polls
- [G6](G6-repeats-recorded-too-few-days.md): A repeating event was recorded 3 days ahead, not 7
- [G6](G6-slow-program-delays-call.md): A slow program held up every call
- [X501](X501-edit-under-mask-cuts-twice.md): An interval that was edited while masked cut twice
- [X501](X501-extension-takes-next-intervals-baseline.md): An extended interval took the baseline of the next one, and cut twice
- [X502](X502-now-call-with-lead-in-never-repeats.md): A "now" call with a lead-in never ran a second time
- [X503](X503-slow-program-loses-now-call.md): One slow read of the program lost a second "now" call
- [X504](X504-now-call-lost-after-leader-change.md): A new leader lost the next call of a standing "now" event
- [X505](X505-ended-now-event-runs-again.md): A new leader ran an ended "now" event again
- [X506](X506-split-interval-cuts-twice-without-controllers.md): With no controller up, the later piece of a split interval cut twice
- [X507](X507-slow-ramp-replaces-urgent-cut.md): A deeper cut on a slow ramp, given for now, replaced an urgent one
- [X509](X509-deleted-event-leaves-report-alarm.md): Deleting an event could leave status degraded for 25 hours
- [X510](X510-slow-program-unmasks-call.md): A new leader started an overridden call while a program was slow
- [X902](X902-past-bad-interval-blocks-now-event.md): A "now" event with one unusable interval never ran its later ones
- [X903](X903-appended-interval-starts-late.md): A cut appended to an idle "now" timetable started late
- [X1301](X1301-lost-call-cuts-twice-after-recover.md): After a recovery, a running grid call was cut twice
- [X1302](X1302-timetable-delays-urgent-call.md): An urgent grid call waited behind a revised timetable
- [X1306](X1306-opt-out-lost-to-simple-kw.md): An edit of `simple_kw` undid an opt-out
- [X1603](X1603-lost-call-recorded-before-nodes-report.md): A lost grid call got a stale baseline if nodes reported late
- [X2402](X2402-random-start-in-the-past.md): `randomizeStart` shifted a grid call into the past
- [X2404](X2404-cancelled-event-gets-no-report.md): A running grid event that was cancelled got no report
- [X2404](X2404-slack-ceiling-reported-as-curtailed.md): A ceiling that held nothing back was reported as `RUNNING_CURTAILED`
- [X2601](X2601-upgrade-moves-a-shifted-event.md): The upgrade ended a grid cut that had a random start
- [X2603](X2603-cancelled-as-the-leader-changes.md): An event that was cancelled as the leader changed got no last report
- [X2606](X2606-sweep-uses-up-a-call-limit.md): The sweep of old events used up a server's limit on calls
- [X3004](X3004-filled-interval-starts-late.md): A later interval that was filled in with another length started late
- [X3701](X3701-running-interval-filled-starts-late.md): A cut started late when the interval that was running was filled in
- [X3702](X3702-failed-report-lost-at-a-new-call.md): A failed report was lost if its event was called again and the leader then changed
- [X3702](X3702-last-report-of-unlisted-event.md): A new leader never sent the last report of an event with no command
- [X3703](X3703-cancelled-standing-event-reports.md): A cancelled standing event lost its last report, or had every lap reported twice
- [X3703](X3703-first-lap-reported-again.md): A new leader could report again on an event that had stood for days
- [X3710](X3710-report-memos-push-out-a-call.md): A repeated call never ran once memos on reports had pushed out its own
- [X4206](X4206-standing-request-for-reports-stops.md): A standing request for reports that was ever edited stopped for good
- [X4207](X4207-correction-mid-poll-withdraws-call.md): A correction of the time during a poll withdrew a call or its opt-out
- [X4761](X4761-grid-told-an-uncorrected-baseline.md): The grid was told a baseline that the meter had shown to be too high
- [X4771](X4771-changed-period-repeats-reports.md): After a change of `report_s`, grid reports were lost or repeated
- [X4772](X4772-edit-loses-failed-report.md): A failed grid report was lost if its event was edited and the leader then changed
- [X4773](X4773-draft-taken-for-cancelled.md): A draft grid event that became a standing request got no reports
- [X4802](X4802-restored-event-loses-report.md): An event that was cancelled and restored while reports failed never got its report
- [X4803](X4803-standing-request-never-told-of-a-cut.md): A standing request for `OPERATING_STATE` was told `RUNNING_NORMAL` through a cut
- [X4804](X4804-intervals-out-of-order-reported-early.md): Intervals that were listed out of order were reported before they had run
- [X4805](X4805-retired-command-reported-as-no-cut.md): A cut whose command was retired was reported as `RUNNING_NORMAL`
- [X5201](X5201-new-leader-unpacked-a-block-for-each-interval.md): A new leader recorded a grid call seconds late
- [X7006](X7006-grid-is-offered-a-cut-already-made.md): In a cut, the grid was offered the power that was already cut
- [X7009](X7009-frozen-meter-reported-as-ok.md): A frozen meter's value went to the grid as `OK`
- [X8303](X8303-added-time-gets-no-grid-report.md): Time that was added to a grid event after its last report got none
- [X9403](X9403-grid-gets-an-old-ledgers-state.md): The grid was told an old ledger's state as certain

### Work at other sites

The design: [forwarding-a-request](../forwarding-a-request.md), [terms-for-peers](../terms-for-peers.md), [keys-across-sites](../keys-across-sites.md).

- [CR3](CR3-a-crashing-request-went-round-the-sites.md): A request that crashes engines went round the sites
- [CU4](CU4-a-cut-sags-as-a-site-loses-its-links.md): An area's cut sags as one of its sites loses its links
- [F3](F3-promise-ignores-a-lost-peers-clients.md): A promise ignored the clients of a peer that had just lost power
- [KY8](KY8-an-answer-failed-beside-a-site-that-could-finish-it.md): An answer failed beside a site that could finish it
- [LA3](LA3-work-was-refused-beside-an-idle-peer.md): Work was refused beside an idle peer
- [LK3](LK3-prompts-went-to-sites-that-their-key-forbids.md): Prompts went to sites that their key forbids
- [OV4](OV4-an-offer-counted-a-peer-that-declines-all.md): An offer counted a peer that declines every request
- [OV4](OV4-an-offer-with-notice-counted-guests.md): An offer with notice counted guests that would be gone
- [WA2](WA2-a-peer-answered-from-other-weights.md): A peer answered from weights that the sender lacked or had cordoned
- [WA4](WA4-a-peers-shorter-context-cut-answers-short.md): A peer's shorter context cut answers short
- [X6301](X6301-small-receiver-downgrades-for-guests.md): X6301 (open): a small receiver downgrades its own requests in a surge of guests
- [X7012](X7012-gateways-users-shared-a-residency.md): A gateway's users shared one residency at `connect`
- [X7101](X7101-a-peers-restart-lost-large-answers.md): A rolling restart of a peer's gates lost large answers
- [X7102](X7102-a-peers-dead-router-failed-live-answers.md): The death of a peer's router failed answers whose runs were alive
- [X7103](X7103-a-hung-peer-kept-its-guests.md): A peer whose engines hung kept its guests
- [X7609](X7609-repeat-failed-though-the-peer-had-the-text.md): A repeat failed though the peer still had the text
- [X8003](X8003-peers-refuse-a-renewed-certificate.md): Peers refused a router whose certificate had been renewed
- [X8201](X8201-gateways-users-shared-their-residency.md): In front of a gateway, a pinned prompt could go to a fallback
- [X8202](X8202-fallback-cut-an-answer-short.md): A fallback with a shorter context could cut an answer short
- [X8307](X8307-restored-site-grants-leases.md): A site that waited for `recover` went on granting leases
- [X9101](X9101-one-users-freedom-lifted-anothers-pin.md): One user's freedom lifted another's pin
- [X9102](X9102-new-gateway-key-split-a-pin.md): A gateway's new key split a tenant's pin
- [X9103](X9103-fallback-still-cut-answers-short.md): A fallback could still cut an answer short
- [X9105](X9105-new-router-knows-no-departed-context.md): A new router knew no context of a pool that had left
- [X9304](X9304-answers-failed-beside-a-peer-when-every-gate-was-silent.md): Answers failed beside a peer when every gate was silent
- [X9307](X9307-answers-stopped-asking-their-only-peer.md): Answers stopped asking the only peer that could finish them
- [X9308](X9308-a-repeat-was-refused-beside-a-peer.md): A repeat was refused beside the peer that served new requests
- [X9601](X9601-list-of-models-omits-a-departed-context.md): A new router's list of models omits a departed pool's context
- [X10013](X10013-a-woken-router-gives-up-a-run-at-a-peer.md): A router that had just woken failed an answer whose run at a peer was alive
- [X10014](X10014-a-router-that-loses-a-peer-fails-its-answers.md): A router that alone loses a peer fails its answers there that cannot move

### Calls for an area

The design: [one-call-for-an-area](../one-call-for-an-area.md), [sites-keep-comparing](../sites-keep-comparing.md).

- [AR1](AR1-new-call-under-a-forgotten-id.md): A new call under an id that a recovery had forgotten was dropped in silence
- [AR1](AR1-released-call-goes-on-cutting.md): A call was released, and sites went on cutting
- [AR2](AR2-call-delivered-with-no-fall.md): A call was delivered with no fall in power
- [AR3](AR3-area-short-with-no-shortfall.md): An area cut nothing, or passed its ceiling, with a shortfall of 0
- [AR6](AR6-rules-that-left-out-feeds-and-areas.md): Three rules for a site's commands did not hold for feeds and areas
- [AR7](AR7-report-final-with-a-lost-record.md): A report was final though a site had lost its record, and no call was out of reach
- [AR8](AR8-dashboard-hides-an-areas-call.md): The dashboard said that a cut had ended while another site went on cutting
- [AR9](AR9-cancelled-replacement-ends-the-call.md): A cancelled replacement ended the call once its giver was back
- [X7651](X7651-sites-give-a-call-different-ends.md): Sites settled one call to different ends
- [X7652](X7652-report-loses-retired-parts.md): An old call's report lost every moved part
- [X7653](X7653-report-final-after-a-recovery.md): A report was final though a recovery had lost a site's record
- [X7654](X7654-recovered-giver-revives-a-replaced-call.md): A recovered giver cut again for a call that had been replaced
- [X7655](X7655-replacement-from-before-the-upgrade.md): A replacement that 0.6.0 had scheduled still needed its giver
- [X8306](X8306-report-final-after-a-restore-or-an-empty-start.md): An area's report was final though a restore or an empty start had lost a site's record
- [X8308](X8308-a-site-of-060-takes-no-part-back.md): A site of 0.6.0 takes no part back when a replacement proves to have been cancelled
- [X9407](X9407-upgrade-cuts-a-calls-report-short.md): After the upgrade, a past call's report ended when one site had opted out
- [X9408](X9408-report-final-after-an-unnoticed-restore.md): An area's report was final after a restore that no node noticed
- [X10602](X10602-report-final-after-a-site-went-back.md): An area's report was final without a site that had gone back to 0.6.0

## Running a site

### Commands and clocks

The design: [tickets](../tickets.md), [correcting-the-time](../correcting-the-time.md).

- [AR4](AR4-clock-step-ends-a-feeds-ceiling.md): A step of the clocks ended a feed's ceiling, and lost a call's release
- [AR5](AR5-second-reboot-ends-a-cut-for-good.md): Wrong clocks and two reboots ended a cut for good
- [C3](C3-early-start-forgotten.md): A stand-in's early start was forgotten, so the cut was asked twice
- [D1](D1-late-copy-of-a-change.md): A late copy of an operator's change was applied
- [D3](D3-release-guessed-its-command.md): `release` ended a command that the operator did not mean
- [D4](D4-ended-command-repeated-with-exit-0.md): A cancelled command, given again, printed "Recorded"
- [D8](D8-dashboard-acts-on-stale-view.md): The dashboard confirmed one thing and did another
- [D8](D8-leader-ignored-what-was-assumed.md): The leader took a change whose assumptions no longer held
- [D9](D9-cut-ends-early-after-step-and-reboot.md): A cut ended early if the controllers' clocks stepped and their hosts rebooted
- [D10](D10-exit-1-after-a-recorded-change.md): Exit 1 could follow a change that was recorded
- [S8](S8-many-commands-stall-leader.md): Hundreds of commands in force stalled the leader
- [X100](X100-acknowledged-cut-never-starts.md): An acknowledged cut never started, and there was no status
- [X604](X604-repeat-denies-running-cut.md): The repeat of a running cut said that it was not recorded
- [X1303](X1303-tools-claim-what-is-unknown.md): The dashboard denied a change, and `curtail` claimed a cut, without knowing
- [X1601](X1601-line-above-the-end-promise.md): A line above a config's promise disabled its end mark
- [X2607](X2607-delivered-cut-missed-after-a-restart.md): A cut that nodes had delivered alone was recorded as `missed`
- [X4201](X4201-cancelled-cut-runs-after-correction.md): A scheduled cut ran after its cancellation was acknowledged
- [X4202](X4202-release-undone-by-resume.md): A cut came back after its release was acknowledged
- [X4203](X4203-second-reboot-ignores-witnesses.md): At a second reboot the nodes that had kept the time were ignored
- [X4204](X4204-slow-clock-never-corrected.md): Clocks that boot behind were not corrected, and the cut ended late
- [X4205](X4205-guessed-samples-replace-true-ones.md): Samples with a wrong time kept out the true ones
- [X4401](X4401-wrong-record-outranks-nodes.md): One command recorded under a wrong time made the site drop the true time

### Raft, disks and restores

The design: [raft-contracts](../raft-contracts.md), [rejoin-guard](../rejoin-guard.md), [slow-disk](../slow-disk.md).

- [D2](D2-mistaken-recovery-keeps-healthy-controllers-out.md): A mistaken recovery on one follower kept the healthy controllers out
- [D2](D2-old-backup-overwrites-new-ledger.md): One old backup overwrote the other controllers
- [D6](D6-full-disk-counted-as-spare.md): A follower that could not write counted as spare
- [D6](D6-late-node-takes-restored-plan.md): A node that reported late took a restored leader's plan
- [D6](D6-restore-unnoticed-with-no-data-dir.md): A restore went unnoticed if no router had a data directory
- [D6](D6-restored-controllers-cannot-steer.md): Restored controllers acknowledged everything while no node took their plans
- [D7](D7-new-controller-refuses-second-start.md): A controller that was killed while it caught up never started again
- [D7](D7-stale-controller-blocks-restart.md): One stale controller kept every healthy one from restarting
- [D10](D10-vote-saved-without-its-candidate.md): A vote's term could be saved without its candidate
- [RA1](RA1-two-leaders-in-one-term.md): A late vote gave one term two leaders
- [RA2](RA2-controller-elects-itself-in-mid-copy.md): On a site that grew from one controller, that one led in mid-copy
- [RA3](RA3-helm-rollback-recovers-again.md): `helm rollback` ran a recovery again
- [RA4](RA4-follower-never-catches-up.md): A follower never caught up, and counted as a spare
- [RA5](RA5-no-leader-after-a-lost-disk.md): After one disk was lost, nobody ever led again
- [RA7](RA7-recovery-drops-cordons-unsaid.md): A recovery dropped cordons and retirements, and nothing said so
- [RA7](RA7-recovery-sends-old-addresses.md): A recovery sent routers the gates' old addresses
- [RA8](RA8-failed-snapshots-are-kept.md): Failed snapshots kept a disk full
- [RA8](RA8-unreachable-leader-keeps-the-lead.md): A leader that the others could not dial kept the lead
- [RA9](RA9-upgrade-beside-a-lost-controller.md): With one of three controllers lost, `helm upgrade` left no leader
- [S10](S10-chart-cannot-recover.md): The Helm chart could not run `recover`, nor upgrade in order
- [S10](S10-crowd-deposes-the-leader.md): A crowd of handshakes could depose the leader
- [S10](S10-full-follower-leaks-connections.md): A follower with a full disk leaked a file a second
- [X101](X101-slow-disks-elect-no-leader.md): With moderately slow disks no leader was ever elected
- [X101](X101-slow-disks-split-the-vote.md): Two controllers with very slow disks kept splitting the vote
- [X102](X102-slow-storage-deposes-leader.md): Slow storage deposed a leader that was working
- [X309](X309-recover-refuses-removed-controller.md): `recover` could not read the data of a controller that was being removed
- [X602](X602-restore-in-the-same-term.md): A restore went unnoticed if the leader's term had caught up with the nodes'
- [X603](X603-restore-forgotten-at-next-election.md): The guard against a restore lifted itself at the next election
- [X1304](X1304-restore-past-a-recovery-unnoticed.md): A restore from before a recovery went unnoticed
- [X2306](X2306-hung-storage-stops-status.md): With every controller's storage hung, nobody stood in
- [X3001](X3001-losers-hold-back-the-winner.md): Members that could not win kept the only one that could from campaigning
- [X3003](X3003-changelog-asks-for-a-needless-recover.md): The changelog said that controllers that start empty need `recover`
- [X3006](X3006-hung-leader-never-yields.md): A leader whose disk hung never handed over if a follower's disk was a little slow
- [X3301](X3301-new-leader-hangs-and-never-yields.md): A new leader whose disk hung before its first entry never handed over
- [X3301](X3301-slow-to-lead-after-a-stall.md): A command took 6 s after disks had stalled around a handover
- [X3808](X3808-lost-handover-leaves-no-leader.md): After a handover was lost, two healthy controllers elected nobody
- [X7010](X7010-full-controller-forwards-no-command.md): A controller with a full disk passed no command on
- [X7501](X7501-restored-controller-gave-no-roster.md): A restored controller that had never planned gave new routers no roster
- [X8301](X8301-a-disk-that-takes-no-file-cannot-be-opened.md): A controller's directory could not be opened on a disk that took no new file
- [X9404](X9404-quick-restore-begins-a-cut-again.md): After a very quick restore, a running cut began again
- [X10312](X10312-old-entries-replayed-to-another-roster.md): Old entries replayed to another roster

### Plans with no leader

The design: [without-a-leader](../without-a-leader.md).

- [C5](C5-no-controller-after-traffic-changes.md): With no controller, a cut was a fifth short after traffic fell
- [CR4](CR4-new-gates-put-the-stand-in-in-a-loop.md): With no quorum, new pods put the stand-in in an endless loop
- [CU3](CU3-ceilings-and-cordons-lost-with-no-controller.md): With no controller, a feed's ceiling or a cordon was lost
- [D9](D9-command-missed-when-all-nodes-restart.md): A command was `missed` if every node restarted with no controller up
- [D9](D9-only-16-commands-without-a-controller.md): With no controller, only the next 16 scheduled commands ran
- [RA6](RA6-new-router-drops-the-cut.md): After a restore, a new router dropped the cut
- [X104](X104-stale-volunteer-draws-the-gates.md): A stale controller drew all gates, so none stood in
- [X605](X605-saved-plan-invents-a-run.md): A router's saved plan recorded a cut that never ran as `completed`
- [X606](X606-saved-plan-lacks-cordon.md): A saved plan lacked the cordon of a machine that joined later
- [X1307](X1307-failed-save-revives-a-cut.md): A router never tried a failed save again, so a cancelled cut ran later
- [X1604](X1604-kept-out-controller-stands-in.md): A controller that was kept out stood in, and dropped an acknowledged cut
- [X3002](X3002-router-keeps-no-plan-silently.md): A router with nowhere to keep its plan did not say so
- [X3802](X3802-router-directory-from-another-site.md): A router with another site's data directory stopped all commands
- [X3805](X3805-nodes-stay-with-a-stand-in.md): Nodes stayed with a stand-in though another controller led
- [X8001](X8001-feeds-ceiling-outlasts-its-end-with-no-controller.md): X8001 (open in part): with no controller, a feed's ceiling never ended
- [X8406](X8406-limit-passed-with-no-controller.md): With no controller, rising traffic passed a ceiling on the site

### The roster, certificates and tokens

The design: [enrolment](../enrolment.md), [roster-in-the-ledger](../roster-in-the-ledger.md), [revoking-a-join-token](../revoking-a-join-token.md).

- [F1](F1-twin-takes-seat-after-stall.md): A second gate with the same name took the first one's seat
- [LK6](LK6-a-new-authority-kept-an-enrolled-node.md): A revoked token's nodes worked for 72 hours, and under a new authority
- [LK7](LK7-a-failed-revocation-went-unsaid.md): A revocation that had failed went unsaid
- [LK9](LK9-a-routers-token-took-a-gates-name.md): A router's token took the name of a restarting gate
- [OP2](OP2-a-node-drained-only-after-its-certificate-expired.md): A node drained only after its certificate had expired, and a hung pod could wait two hours
- [OP4](OP4-stopped-router-stays-silent.md): A router that stopped during an election stayed `silent`
- [S10](S10-certificate-ends-on-a-detour.md): An enrolled gate's certificate ran out on a detour
- [S10](S10-token-takes-a-silent-name.md): A join token could take the name of any gate that was down
- [X301](X301-authority-change-strands-gates.md): Replacing the authority shut out every enrolled gate
- [X302](X302-expired-leader-keeps-leading.md): A leader whose certificate ran out led for good
- [X303](X303-enrolled-gate-outlives-certificate.md): An enrolled gate's certificate ended with its controller's, unnoticed
- [X304](X304-healthy-while-routers-reach-no-gate.md): Status was healthy while routers reached no gate
- [X305](X305-retired-machine-takes-work.md): A retired machine got new work
- [X308](X308-stopped-enrolled-gate-stays-listed.md): An enrolled gate that stopped during an election stayed listed
- [X310](X310-dead-relay-unreported.md): A dead relay was never reported
- [X1002](X1002-gate-follows-another-gates-slot.md): A gate that was admitted as a leader died followed another gate's slot
- [X1002](X1002-gate-ready-at-new-address.md): A gate at a new address was ready before routers knew of it
- [X1303](X1303-certs-replaces-another-role.md): `ebbgate certs` replaced the certificate of another role
- [X1303](X1303-new-authority-strands-gates.md): Replacing the authority took every enrolled gate off the site
- [X1303](X1303-public-certificate-fails-unseen.md): A failed renewal of `public_tls` was only logged
- [X1804](X1804-new-token-strands-a-crashed-gate.md): The steps to replace the authority kept a crashed gate off the site
- [X1805](X1805-refused-gate-is-ready.md): A gate that controllers turned away was ready after 3 s
- [X2507](X2507-refused-gate-is-ready-by-a-detour.md): A gate that controllers turned away was ready by way of a detour
- [X4704](X4704-retire-returns-early-at-a-new-leader.md): `retire` returned before the hand-over if the leader changed
- [X7016](X7016-rotating-a-join-token.md): Replacing a join token could fail answers, or leave nodes shut out
- [X8304](X8304-recovery-lifts-a-revocation.md): A recovery lifted the revocation of a join token
- [X9402](X9402-no-revocation-under-needs-recovery.md): Under `needs_recovery`, a revoked token's nodes went on serving
- [X9405](X9405-enrolled-gates-unready-under-needs-recovery.md): Under `needs_recovery`, enrolled gates served but stayed unready
- [X9411](X9411-a-certificate-of-060-outlives-its-token.md): A certificate that 0.6.0 signed outlives its revoked token
- [X10201](X10201-a-token-that-the-leader-never-knew.md): A join token that the leader never knew could not be revoked
- [X10603](X10603-token-removed-in-an-outage-stays-in-force.md): A join token that is removed while the controllers' data is lost stays in force
- [X10605](X10605-replacing-the-authority-waited-for-a-revoked-node.md): The steps for a new authority waited for the node that they were to shut out

### Config, upgrades and the manual

The design: [config-in-mid-write](../config-in-mid-write.md), [upgrading-to-0.6](../upgrading-to-0.6.md).

- [CK4](CK4-documents-that-disagreed.md): The documents of 0.6.0 disagreed in 15 places
- [D9](D9-config-cut-short-at-a-start.md): A node started on the first part of a config
- [D9](D9-credentials-cut-short.md): A credentials file that was cut short was taken up
- [D10](D10-keys-edits-another-file.md): `ebbgate keys` edited a file that no node read
- [OP1](OP1-alerts-that-never-fire.md): No alert fired for a passed ceiling, dead nodes or `needs_recovery`
- [S4](S4-removed-key-works-unreported.md): A removed key worked on, unreported, where the new file could not be read
- [S9](S9-numbers-misread.md): `max_concurrent: 0.5` meant no cap, and `01200` meant 640
- [X307](X307-going-back-refuses-requests.md): Going back to an earlier release, as the runbook gave it, refused every request
- [X1801](X1801-upgrade-locks-out-enrolled-gates.md): The upgrade from 0.4.0 locked every enrolled gate out
- [X1802](X1802-chart-upgrade-restarts-old-gates.md): The chart's upgrade broke gates of 0.4.0, and it needed `recoverFrom` to be set
- [X2201](X2201-an-election-in-the-upgrade-locks-out-enrolled-gates.md): A leader's crash during the upgrade locks out enrolled gates of 0.4.0
- [X3907](X3907-upgraded-site-cannot-enrol.md): After a whole site of 0.4.0 was stopped and upgraded, no gate could enrol
- [X10601](X10601-going-back-lost-retirements-and-reports.md): The steps for going back lost retirements, and reports of commands from before the upgrade

### The tests themselves

The design: [strict-checks](../strict-checks.md).

- [CK1](CK1-a-revoker-saved-into-a-removed-directory.md): A test's revoker saved into a directory that was being removed
- [CK1](CK1-a-stalled-gate-fails-the-comparison.md): The comparison with vLLM failed now and then on a refusal
- [CK1](CK1-calibration-tests-time-the-host.md): The calibration tests failed on a busy host
- [CK1](CK1-second-rank-has-no-port.md): A test's second vLLM rank found its port taken
- [CK2](CK2-checks-that-could-not-fail.md): Tests of known bugs could not fail
- [CK2](CK2-parts-of-fixes-had-no-test.md): Eight parts of fixes could be removed with no test failing
- [F2](F2-audit-counts-calls-as-runs.md): The audit took one continuation's calls for several runs
- [F3](F3-test-clicks-a-button-that-moves.md): The dashboard's test clicked where a button had been
- [F4](F4-audit-ignores-heirs.md): The audit did not know that a stopping gate passes its answers on
- [F5](F5-simulator-never-reset-connections.md): The simulator's `--reset-connections` closed them gently
- [F5](F5-test-port-taken.md): A test's program found its port taken
- [X10001](X10001-test-of-a-removed-peer-fails-by-chance.md): The test of a removed peer failed by chance
- [X10100](X10100-unit-tests-fail-on-a-busy-host.md): Tests of single packages failed on a busy host
- [X10200](X10200-tests-of-real-nodes-fail-by-chance.md): Tests of real nodes that could fail by chance
