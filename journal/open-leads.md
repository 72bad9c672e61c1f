# Open leads

[Known issues](../docs/known-issues.md) has the bugs that have been shown. These have not, or were seen once and not traced. `FAULTS(N)` is `ebbgate lab faults conditions/random-faults --scale 0.04 --seeds 1 --seed N`.

## Checks that are still too lenient

- CI's audits that fail on lateness have no faults of routers or gates.
- The test of every scenario plays a larger fleet when a small one misses its deadline, and then drops a figure of the small one's that was over 10% too low at that deadline.
- The audit cannot tell which gate inherits a stopping gate's answers, so it lets the kill of any gate after that stop explain a lost one. The drills' scorer counts a failover's extra calls as runs.
- A drill's lateness is excused by the worst wait of any of the test's processes, so a busy host excuses most of it. Under 8 cores, CI's audits only log breaches of timing.
- The scorer flags a promise if other load comes or goes later and steering makes up for it: `FAULTS(8200150)`, `FAULTS(8200415)`.
- `TestLongContextsComeBackToTheCachesThatTheyLeft` no longer shows F6. The halves of the two tests of density that ask for no allowance are expected to fail, so they guard nothing. A site that is split in half has no test of its own cut (CU4).
- The models of an area's calls have no site of 0.6.0, and that of holdings never restores a giver.
- After some fixes the case that showed the bug was run again, but not its control.
- With a host tier, `unavoidable_gap` can be given where `late` is right. Both fail a run.
- `slow_turns` and `lost_hits` are not judged under 500 long turns on each side, and no shipped scenario's test asserts them. `invalid_run` cannot see missing turns that have `pause_s`.
- The agents' scenarios are tested on one seed at a hundredth of their size. Only the cuts of `agents` and `agents/no-tier` are judged.
- The test of `agents/rack-lost` allows any number of unavoidable gaps, if each is within 0.5 s of its context's reading. In 0.7.0 it allowed none.
- `faults/slow-search` has one seed in the tests.
- `faults/slow-search` allows a late request if it was sent within a round trip before a stall began, and lost no more than the stall. The scorer still calls it late, though its gate may have admitted it.
- `TestACutRidesThroughLostLinksAndLostControllers` skips a missed cut if its host has stalled for 120 ms in the minute before.
- Golden runs pin what happens, and judge none of it.
- A called site's forecast [counts instances as woken](contexts-beside-lanes.md#not-at-a-site-with-peers) by contexts that it sends away, so a small one's promise is about 4% low.
- The planner takes the dip of a lost rack [for noise](a-rack-and-the-steady-band.md#the-overshoot), so a second loss deepens its aim by about 1.5%. For some seconds it also overstates power, and we do not know why.
- A site that packs more loosely than forecast [learns that only in a cut](learning-the-floor.md), so its first offer is too high. That was about 10% on noisy separate machines, where the loop has not run. On quieter ones the offer was virtual time's.
- A host that stalls with little warning [still has an answer run twice](a-stalling-gate.md#what-is-left): none of 4.5 million did on the release's quiet hosts, and 62 of 550,000 on others.
- On separate machines, two small requests of a unit of agents [moved with no fault](the-release-on-separate-machines.md#was-it-the-simulated-tier), 11 s after the start. A tier whose lookups pause has no test.
- A small pool refuses more agents' turns than in 0.7.0. [A mend is written](riding-through-faults.md#a-regression-in-the-golden-fleet), and waits for a fault of status that it brings out.
- A receiver can start a long prompt of its own again [just after it loses its guests' site](riding-through-faults.md#the-later-runs).
- Machines that wake to pad a baseline are not caught ahead of a ceiling, within 30 minutes of another cut, or beside any fault.
- Under a site's ramp, the scorer lengthens a release by the cut that was asked, and not the one that was made. So after a cut beyond reach, it excuses waits for too long.
- An area with one site has its missed steps left uncounted if that site has a miss of the same kind, even at another step. The run still fails.
- The yardstick for `ramp_up_kw_per_s` is our own. Over about 21 kW/s for a unit, its margin for needless waits is looser than a ceiling's.
- Simulated engines give no logprobs and always heed salts, so no drill meets a fingerprint or a mark. Virtual time does not model a gate's trial prompts.
- A rate for a known bug catches one that has become the rule or has gone, but seldom one that has doubled. X4801, F6, and a case each of T3, T6 and X4902 showed on none of 24 fresh seeds.

## Left by the work on 0.8.0, with no test

- A fleet of saving sites has not rested at full size. In a fleet, up to a quarter of the machines that rest are [woken again within minutes](mending-rest.md#a-cut-that-was-too-deep).
- By reading, a modelled baseline keeps the machines that rested unseen until the site's own meter returns. A report against a utility's file, with no `--baseline`, then counts them. So do its earlier intervals if a leader with no memory takes over after that return.
- If the meter returns in the 15 s before a cut, after rests of minutes that it missed, they come off the baseline twice. That cut reads too low by their power.
- For 1 to 2 s after a change of leader while a machine boots, `saved_kw` and `own_cut_kw` [counted it as off](checking-0.8.md#breaches-that-the-checker-reported). `delivered_kw` did not. It was seen only on a starved host. Both also keep a machine's saving for the first 3 s of its boot.
- An engine that has just started still takes a request as a last resort before its seams are proved. Such a run is not mended, so vLLM's parsers can spoil its tool call. That showed on a starved host, before readiness waited for the proof.
- On a site of 10 kW, the trial prompts of a gate that restarts once made the meter's true reading of 12.5 kW look like a spike. Health was then `degraded` for minutes. [A lone such reading](whose-answers-held-a-cut.md#a-check-by-an-outside-reader) no longer does that, but this case was not run again, and two in a row still do.
- In a fleet with no `--revision`, a site of 0.7.0 sends nothing to an upgraded peer. The changelog gives the order that avoids it.
- A site with no prefill workers can lose an engine to [the rule for lost fetches](what-an-engine-remembers.md), if that engine has a NIXL connector, has had a raw completion of at most 5 tokens and an aborted prompt, and its gate has no record.
- Removing one engine from a gate on a feed with no meter warns for a day of "1 machines that have left".
- Twice, near a gate's restart, a sound meter reading was set aside as suspect, and health stayed `degraded` for minutes. The same holds for these.
- While the controllers' links were cut one way, 14 readings of `power_kw` were 24 kW for a true 37.
- `admission/slow-engines` at 0.027 of its size has a late request on 2 of 288 seeds, and 0.7.0 on 1.
- One run of a small fleet with a ramp limit had 5 needless waits. The pacing was then given more headroom, and the run was not repeated.
- As a new revision rolled out on Kubernetes during a cut of 5 kW, one reading was 8.7 kW over the baseline, though the step's mean cut held. A run from before gates tried their engines' salts had 0.3 kW of cut at its worst. Those trials may be the cause.
- A router's [misses in overload](bearing-overload.md#what-stands-in-the-way) show only in `bench/relay --sweep`.
- `TestUnreadRefusalsAreBoundedOnAConnectionWithACredential` hangs in about half of its runs under `-race`, which CI does not give it.
- No test injects a panic into a running gate. The parsing of metrics, of proofs' replies and of a worker's handover is not contained.

## Left by the fixes of 0.7.0, with no test

- A site that goes back to 0.6.0, from a copy made in the middle of its part, cannot say that it lost the rest. By reading, the area's report is then final, and too low ([X10602](bugs/X10602-report-final-after-a-site-went-back.md)).
- With a stop string and no tools, or a required call, vLLM's own stream has `</think>` and the end of the reasoning in its text. `StopTrimmer` would cure that too.
- A stop string that holds `</think>` and more can leave its end in the text, if vLLM merges steps or the answer moves.
- X9701's fix goes by the client's prefill. By reading, a template that itself opens thinking has the same fault under the `qwen3` parser, and a sampled call that is asked for again lacks the swallowed tag.
Each bug's own file has more.

- With over 250 keyed requests waiting at a router, one may not see its key's answer for 48 s (X9301).
- One client that sends 90,000-word prompts back to back takes the offer of 48 instances from 18 kW to under 3 (CU1).
- A key that never ran can get "may have had its answer" if the table's leader restarted in a long outage (X8205).
- Under `needs_recovery`, a new router of 0.6.0 gives 503s (RA6), and nodes of 0.6.0 hear of no revocation (X9402).
- By reading, a cordon that is lifted on purpose just after a recovery can be named as undone (RA7).
- By reading, if two sites share a join token and one removes it, that site refuses the other's routers for six days.
- A move at `</think>` once lost one logprob. That did not show again with a break after each event, on real vLLM, real llama.cpp, or a mock with up to four tokens a step. A llama.cpp that restarts within about 0.1 s keeps its cache off, with no warning.
- By reading, a window of waiting jobs that were once stuck may all start at once in a cut (X7714).
- By reading, dark seconds still pad a baseline if gates run 0.6.0 (X8403). A hung engine with no sensors counts as idle if its gate restarts in a cut under a new name, or the leader has no memory (X8408).
- A key can still get a second answer across an upgrade from 0.5.0 in a split of over 15 minutes. No real restore of controllers' memory has been tried (KY6).
- A client cannot know that its key was pinned after home's last reply, once home is dead (LK3).
- On 1 seed of 46, a request of `TestAgentsOnRacksThatAreCutOffHaveNobodyRefusedBesideRoom` ran three times. On a starved host, nine of `TestAnswersSurviveAReceiversLossOfPowerAndACutLink` once ran more often than its faults explain.
- Some tests of `internal/serve/router` still fail with ten or more of them to a core ([X10100](bugs/X10100-unit-tests-fail-on-a-busy-host.md)). They also suggest that a route which grows by 200 ms, with over 3% of jitter, has its router refuse requests for minutes.
- On a busy host, made-up resumes still had 13 of a high key's 22 requests refused (LK8).

## Seen once, or not traced

- On [the campus](a-campus-in-virtual-time.md), three long prompts started twice just after the release, before the mend for jams. In [the fleet at full size](resting-machines.md#the-fleet-at-full-size), 44,214 requests went to a second router with no fault.
- On vLLM, a call whose arguments nest `"arguments": {` ends in `answer_failed` if the request also has an unknown field. That repeated; 0.6.0 gave spoilt arguments.
- A completion that begins with a split character repeats one logprob if it is resumed after its first event, as on 0.6.0. A resumed completion was once charged 27 tokens for 24.
- With `llama3_json`, a stop string inside a call's first tokens gives `length`, where the engine gives `stop`. On llama.cpp, an unstreamed `n: 2` once lost the echo of its prefill.
- A request that gets an engine's 500 ran three or four times in 7 of 309 cases, with a peer or a worker. Images that take seconds to prepare make a healthy engine seem up to ten times slower.
- After the site that took a call went back to 0.6.0, other sites once kept its scheduled parts with no warning.
- In the records of 0.7.0, `power_kw` was too high in 2 to 7% of readings, mostly beside killed engines or paused gates, so a cut read too low.
- With 15 sites on six cores, a batch that could wait once took a feed to 32.7 kW under a ceiling of 26 (CU2). With idle cores it drew 26.6.
- Of the fleet's 200 random fault schedules, 51022 has `over_lease` and 51149 `displaced_by_guests`.
- With home's pool cordoned, a rise in traffic gets 503s until the lease grows, even for requests that may wait. By reading, a downgraded answer never moves to a peer.
- Upgrading a peer once made a cut that rested on it fall to 9.4 of 10.8 kW, which status reported. At a site other than the giver, an area's report never becomes final if some site never took its part.
- With `pythonic`, `n: 2` and a stop string after the call, the second choice's whole call once said `length`.
- Two routers died while paused, with nothing logged, in records on a shared host.
- Gates report the power of their own tests only in part, though status now allows for [a start](bugs/OV6-status-trails-unreported-work.md). [The second check](checking-the-release.md#a-second-check-after-the-last-changes) found this and the next two.
- On sites of 50 to 90 kW with prefill workers or groups, `delivered_kw` was up to 1.5 kW too high for about a second, on cuts far deeper than asked. A reading's error of timing probably moves the floor.
- Two batches of 2,048 embeddings at a peer were 0.1 s late. Their replies took 0.9 s from engine to client on a busy host, and such replies took 0.3 to 0.7 s at home. Admission may not count that time.
- A site whose power came back while its controllers reached no node [gave no status for over 2 s](fleet-faults-by-promise.md#the-table-again-on-unused-seeds).
- Preparing gained under a tenth on two seeds of heavy tails. That [no longer shows](bugs/C6-small-gain-on-some-seeds.md), but was not fixed.
- `FAULTS(820415)` has three late answers. [Wrong statuses](honest-status.md#what-is-left-by-cause) are sorted by cause.
- With no controller, a scheduled cut of 3.1 kW on 16 busy instances ran about 6 kW deep.
- `power_kw` was 20% low for 15 s, in a cut that followed an outage of all gates.
- With 6 bytes a token, a burst of long prompts on 100 instances made 79 late, on 0.4.0. On one load, keeping places for the high key cut the middle key's share from 91 to 72%.
- After an outage of the controllers, status says for a second that a dead gate still reports.
- With a Prometheus `sum` of series that are scraped in turn, status was wrongly `short` for 10 s.
- A key with a cap of 12 had 14 streams, which its repeats may explain. Engines' hiccups of 0.9 s ran 2 of 152 answers twice, and made a pool of two refuse at about 25 answers each.
- On TLS with a round trip of 250 ms, `resume` took 1.7 s to leave a router, where 0.4.0 took 0.9.
- These did not show in smaller runs, which is weak evidence: lateness just after idle on hundreds of machines; gaps in a deep cut with no controller; long answers past `latency_allowance`; answers that fail or run twice on a starved host.
- In the last nine records under faults, 124 gaps over 3 s, 112 lost texts and 10 false readings of `holding` were only sampled, not each traced. A key capped at 12 had 13 streams for 0.2 s after a split.
- In one record (109,033 clients), 101 readings of `power_kw` were out, as the load began or beside a gate's fault. Three lost texts probably followed a killed heir. One gap of 3.06 s, with tools, followed a reset of a router's links.
- Two requests that no engine had read were still held 2.5 s after their pool died. In two sets of three runs of `bench/relay`, a few keyed requests were refused for a slow network on a healthy site.
- The record at `972ea66` (18,990 clients) had 30 lost texts, 40 refused clients, 4 gaps over 3 s and 50 readings of status that were out. None was traced.
- In 2 of 4 runs, a true fall of other load near a ceiling's own size was taken for a fault of the meter, so the ceiling gained no room.
- In a trial with `--observe`, a cut of 90% of the offer was `short`.
- With `logprobs` and a stop string of 250 characters, a failover paused for 3.1 s, against 1.8 before [X4801](bugs/X4801-logprobs-ahead-of-their-text.md)'s fix.
- On a starved host, [T5](bugs/T5-high-priority-refused-in-waves.md)'s load still had the high key refused.
- httpx over HTTP/2 hung on a body of 80 MB, and got no 413.
- With steady work from another balancer and no meter, status was about 20% low in one overloaded run, where `cdc7b381` was 2% low.
- After every controller was replaced, the new leader's `/readyz` said that no plans were arriving, in both runs, while no node had the new config.
- A router or gate whose certificate file has run out stays ready. Once it is silent, status no longer mentions the certificate.
- Recording revised timetables took twice as long as on 0.4.0, on a busy host.
- On a very busy host, a router of 0.4.0 said that its network was congested: gates that wait briefly for CPU look like a queue.
- `connect` passes on HAProxy's own 503, and in Messages and Responses calls it the engine's error.
- At full size, `conditions/meter-slow` is now not steady and too deep, with a mean of 1,241 kW for 1,200. At `ac146f9` it had no miss, and a mean of 1,240.
- In the record at `27b1c4c`, one router died while paused, with nothing logged, just as the check's own shell ended. That was not traced, and 48 more pauses killed none.

## From reading alone

- A scheduled call for an area is said to be out of reach if it needs machines to rest, since sites tell each other only their firm depth.
- If the controllers lose power too, a baseline counts [those seconds as idle](bugs/X8403-dark-machines-count-in-a-baseline.md), so at a real site it could be too high.
- With no meter or sensors, a hung engine counts as idle if its gate restarts in a cut and the leader then changes (X8408).
- A ceiling's interval may be `short` with the meter under it. None of 240 was, in a test with random steps of other load.
- A stopping gate with no router linked waits for none.
- After an upgrade, callers' keys stay refused while no controller leads, and each new leader begins the 2 minutes again.
- A step of the clocks is followed if a command was once recorded under such a time, and no node has been heard since a reboot.
- A gate's `/readyz` and a router's do not say whether routers can reach gates.
- A stale hub of the same numbering may give a moved gate its old seat, which makes it unready. A router whose `--feeds` names only relays cannot carry gates' renewals.
- With [a change to steering](steering.md#aiming-against-the-present-miss) that was not kept, `other-load` at a fiftieth newly said `holding` at 17.7 of 24 kW. That was not traced.
- An old roster may give a slot a second meaning, until its holder has the next.
- An answer that outgrew its gate may be sent back to it. An evicted one whose queue no scrape saw may be moved as stuck.
- A keyless HTTP/2 client's frames other than headers are not paced.
- A router with no plan has its overflow refused in a cut.

## Not yet tried from outside

- The fix of X4306's second part.
- An upgrade with no meter, or with relays.
- Real SGLang, GPUs, meters, OpenADR servers and systemd. HAProxy newer than 2.6.
- 0.5.0 on separate machines, and a paused follower at ten times Larkspur.
- A read-only mount, and two gates with one name and directory.
- A router that loses its plans in a cut, a router's data directory from another site, and over 2,000 grid calls of "now".
- Since their fixes: a cap in a tool call's opening, `resume`'s limits on dialling and on a lost connection, and rejected prompts.
- A password on `/v1/models` alone, and the new limits on starved links.
