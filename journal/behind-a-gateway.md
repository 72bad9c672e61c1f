# Tenants from a gateway's header

## The problem

A provider already has a gateway, with its own keys and quotas. Behind it, all of its customers were one API key to Ebbgate.
They shared one priority, one residency and one share of memory. Worse, they shared idempotency keys: two customers who sent
`Idempotency-Key: job-1` with the same body got the same answer, and with different bodies one got a 422.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| An endpoint picker for the gateway | The gateway would talk to engines, so nothing could move or resume an answer |
| One API key for each customer, which the gateway looks up | The provider must copy its customers into a file, and every change reloads every node |
| A tenant field beside the key | A key is used for memory, caps, idempotency, kinds, the backlog, gates' shares, peers and the log. Each would need the field, and the next use would forget it |
| Believe an address, or a client certificate | Pods' addresses change, and a backend certificate is not in every gateway. A key already reloads, revokes and shows in status |
| One header for each setting | Traefik replaces only the headers that it is told to. A list that forgot `…-Priority` would let a client choose its own |
| **Make an `auth.Key` for each request, from the gateway's key and one header** | |

The router changed in a few lines. Checking a request takes 1.8 µs for a tenant (1.76 to 1.93), and 0.25 µs for a key: `go test ./internal/base/auth -bench Check -count 3`.
That is too little to earn a cache of tenants, which would need a bound.

A gateway's request with no header is refused, and not served as the gateway itself. A key service that fails to name a tenant would otherwise put customers back on one key, with no sign.

## What did not follow from being a key

- **Counts.** Each key had a counter that lived as long as the key. Counts are now kept by name, and dropped at zero.
- **Ranks.** A key's rank counts the priorities above it that some key has. Routers cannot agree on which priorities tenants have, so a gateway counts as all three.
  The cost is the last place of an instance with up to 32, which a `normal` request now leaves free even if no tenant is `high`.
- **Memory set aside.** A quarter of a budget is divided by the number of keys. With one gateway key, each tenant would have been promised the whole quarter, and four could have shut out all others.
  A gateway counts as 256 keys. On the smallest router a part is then 160 KiB, which still holds a small request.
- **Peers.** A peer finds a key by a hash of its secret, and is never told its name. It cannot look a tenant up, so both sites learn a tenant's lengths under that hash.
- **Cache salts.** We took these to be a key's own already. They were not: a salt goes to the engine as it came. A tenant's is now hashed with its name.
  A plain key's is left alone, since a changed body would make routers of two releases disagree on whether a repeat is the same request.
- **The resuming client** remembers `may_run_in` by credential. A gateway that uses it has one credential for all tenants, so one tenant's `any` would have sent another's prompt to a fallback site. The header is now part of the credential.

## How it was checked

`TestBehindTraefik` runs the shipped file on Traefik 3.7.1, in front of real routers and simulated engines.
The HTTPRoute was run once, outside CI, on the same Traefik with kube-apiserver 1.34.3 and Gateway API 1.5.1. That had no kubelets: EndpointSlices named two local routers.
The route was accepted, a client's own header was replaced, one with no tenant got the 400, and a stream of 4,000 tokens came whole.
