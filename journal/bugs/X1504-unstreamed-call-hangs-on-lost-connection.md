# An unstreamed call hung for minutes after its client's address changed

- **Found by:** the check of the fixes to answers.
- **How it showed:** The address went away for 5 s, and another came. A call on a kept connection had no answer after 240 s, where 0.4.0 took 5.
- **Cause:** The fix of X1202 trusted a try's connection while no new one could be made. Later probes passed, on new connections, and an unstreamed call has no heartbeats.
- **Fix:** The kernel probes a quiet try's own connection each second, and 6 s with no acknowledgement end it. That also covers one connection that a firewall forgets, which was left to TCP's keepalive.
- **Test:** `TestAnUnstreamedRequestLeavesItsConnectionOnlyIfThatIsLost`.
- **Cost:** A packet a second on each such connection while it is idle. Off Linux, the kernel gives up after two minutes.
