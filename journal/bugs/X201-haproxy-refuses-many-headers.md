# The shipped HAProxy gave a 400 to 120 small headers

- **Found by:** the check of clients and connectors, as a lead.
- **Cause:** HAProxy takes 101 headers by default. A router limits only their bytes.
- **Fix:** `tune.http.maxhdr 1024`.
- **Test:** `TestBehindHAProxy`, with 500.
- **Cost:** None.
