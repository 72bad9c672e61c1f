# An https meter stayed `missing` for 4 minutes after one connection died

- **Found by:** the check of clients and connectors.
- **How it showed:** The connection was dropped in silence. New ones worked, but the meter came back after 251 s.
- **Cause:** Under HTTP/2 a timeout cancels only the stream. The grid link, the accelerators' exporter and the operator's verbs had the same mistake.
- **Fix:** All four use HTTP/1.1, where a timeout closes the connection.
- **Test:** `TestAPollThatIsGivenUpLeavesItsConnection`.
- **Cost:** Calls that run at once need a connection each.
