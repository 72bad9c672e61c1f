# X7013: a prompt went to a fallback while home was healthy

- **Found by:** the second check of the clients and connectors. 0.6.0 has it too.
- **How it showed:** Home came back from an outage, and pinned a key. After 30 quiet seconds, `connect` sent that key's next prompt straight to another area.
- **Cause:** The client believed probes of any age, and only began new ones in the background.
- **Fix:** A request waits for new probes if home was last judged over 4.5 s ago.
- **Test:** `TestAHomeSiteThatCameBackInAQuietSpellGetsTheNextPrompt`, seen to fail without the fix.
- **Cost:** While home is silent, a request that follows a quiet spell waits for one probe's timeout.
