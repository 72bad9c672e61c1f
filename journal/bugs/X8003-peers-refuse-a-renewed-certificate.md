# X8003: peers refused a router whose certificate had been renewed

- **Found by** the check of the operator's tools, on a fleet of real nodes with simulated engines.
- **How it showed.** After the documented rotation of the routers' join token, no work left the site, and a cut of 14.8 kW stayed short at 13.2. LK6's fix made that case. In 0.6.0 too, the same came 72 hours after a router had enrolled, when its first certificate ended.
- **Cause.** A router asks each peer's controller for its routers every second, so that connection never closed. The peer judges a connection's certificate at each call, and it was still the first one.
- **Fix.** The caller keeps no connection after a refusal. If it was the caller that was refused, the call has had no effect, and it tries once more at once, so that no link is dropped. The peer needs no upgrade.
- **Test.** `TestARenewedCertificateIsShownInPlaceOfOneThatHasEnded` was seen to fail without it.
- **Cost.** A peer that is set up wrongly gets two handshakes for each call.
