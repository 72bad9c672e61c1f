# X9304: answers failed beside a peer when every gate was silent

- **Found by** a check of two sites, on simulated accelerators. 0.6.0 has it too.
- **How it showed.** All of one site's machines froze, while its routers and controller lived. Plain clients' answers went on at a peer, but 8 of 8 through `connect` failed after 30 s. None of 83 new requests was served.
- **Cause.** A router that hears no gate takes itself to be cut off. It sent a client that resumes to another router before it asked a peer, and offered no new request to one. Every router did the same.
- **Fix.** If the leader's plan does without those gates too, the router asks a peer first. With no peer it sends the client on as before, so that it can reach a fallback.
- **Test.** `TestARouterUsesAPeerWhenTheControllersHearNoGateEither` failed without the fix. On separate processes all 16 answers now end whole, with gaps of up to 2.7 s, and 31 of 31 new requests are served.
- **Cost.** None is known.
