# X2304: a starting gate woke its engines unseen

- **Found by:** the check of the core under faults.
- **How it showed:** As three of six gates restarted in a cut of 17.9 kW, status said `holding` at 20 for 0.3 s of a true 13.
- **Cause:** A gate proved its engines before its first report, and proved them all together.
- **Fix:** It first asks only what they serve. The proofs wait for its seat, or for a second, and go in turn. An engine that is down and under proof is reported as having one request, so the planner counts it and makes up for it. Taking them in turn alone left a dip to 87% of the cut.
- **After:** The same restart gave no false `holding` in three rounds. In two more, the simulated cut went no lower than 17.2 kW. With no meter, status was at most 5% high.
- **Left:** With a meter, status was still up to 16% high for 3 s after the gates returned, which [had three causes](X2304-status-high-around-a-restart.md).
- **Test:** `TestAStartingGateWakesOneEngineAtATime`, `TestAStartingGateWakesNoEngineBeforeItCanReport`, `TestAStartingGateReportsTheEngineThatItIsTesting`.
- **Cost:** A gate is ready up to 3 s later, or 4 with no controller. Until its turn, an engine's requests go elsewhere or are refused.
