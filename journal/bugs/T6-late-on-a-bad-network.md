# T6 (open in part): late requests on a bad network

**Found by** the project's own drills, in `internal/lab/virtual/testdata/open`. Figures are from simulated accelerators in virtual time, by seed.

| Scenario | Late before | Now | Test of the fix |
|---|---|---|---|
| `delayed-racks` | 64, 47, 47 | 1, 1, 1 | `TestFarGatesAreLeftAloneUntilPingsFindThemNear` |
| `partitions` | 82, 66, 71 | 11, 7, 12 | `TestAfterASilentGateASearchAsksOneThatHasRepliedSince` |
| `full-network` | 39, 17, 19, 31, 28, 27 | 1, 9, 4, 6, 2, 11 | `TestRefusalsEaseOffOnlyAfterAQueueThatHasStoodForLong` |
| `packet-loss` | 20, 26, 19 | About the same | |

## Delayed racks

| Change, each on top of the last | Late, on three seeds |
|---|---|
| A router forgot a far gate after 3 s, and found it again with a request. It now pings it until it is near | 35 |
| Far gates raised the router's own round trip, so all routers called themselves distant. They no longer count, unless they are three quarters of all | 16 |
| A far gate was taken for down, which made half of the site look like an island. It now gets a second to reply | 2, and 3 with the changes below |

Those two were sent in the delay's first 2 s. On real processes, at half the size, 110 late and 29 refused became 1 and 0. **Cost:** two pings a second from each router to each far gate.

## A partition begins

With nine gates in ten gone, a search asked one silent gate after another, at 0.05 s each. After a timeout it now draws first from the gates that have replied to other requests since.
The five of the rest that we looked at were sent within 0.05 s of the cut, and went through two routers. A router with little traffic has heard from nobody, and gains nothing.
Its draws moved [a known bug](T4-overloaded-site-gap.md) onto seed 7, which is now expected to fail. Leaving small sites out hid that, and was undone.

## A full network

The late came in waves. Refusals ended as soon as the queue had drained, and the answers that were then let in filled it before it could be measured.
Once a queue has had requests refused for 3 s in about 30, it now counts as falling slowly (`core/reach/ebb.go`).

| From full to nothing in | Late, on six seeds |
|---|---|
| At once | 178 |
| 5 s | 148 |
| 10 s | 58 |
| **20 s** | 33 |
| 20 s, after any queue | 8. Not kept: one hiccup of the host would refuse requests for 12 s |

**Cost:** 1.5% fewer answers complete there. After such a queue is gone, the router refuses a falling share for up to 12.5 s, and points clients to others for 16. `faults/capped-router` has nobody late on six seeds, as before.

## A brief stall

In `brief-stalls`, a stall of 0.45 s moved 6, 10 and 9 answers. Their contexts take over 2.7 s to read, so no haste could have kept their gap, and staying was their only chance.
Such an answer now waits as long as its link (`TestAContextThatNoMoveCouldSaveWaitsForItsLink`), and 0, 6 and 0 move. **Cost:** in a real failure its gap, which is over 3 s anyway, grows by 0.2 to 0.4 s.

Contexts a little shorter must still leave by 0.4 s, when a stall and a failure look the same.

## Light loss at one rack

The reference runs found one late request in `conditions/random-faults` at 0.04, on seed 300927. Its engine ended on time, at 69.13 s. Its last token came 0.64 s later, which fits two resends, and was 0.07 s late.
Its rack had been losing 5% for 6 s. But its machine had been cut off from the routers until 1.7 s before it was sent, and a gate [counts resends](../packet-loss.md) only while it streams. So the gate had probably not yet seen the loss; that was not traced.

Without either fault nobody is late, though that also shifts the draws. No fix was tried. `TestLightPacketLossAtOneRackMakesNobodyLate` is expected to fail.

## What cannot be fixed

- **Packet loss.** At 10%, one message in 100 is lost twice, and TCP's resends then take 0.6 s of a small request's 0.5. That can be the commit or the first token, after which it is too late to refuse. Every router loses as much, so there is no better path.
- **A long context** (`long-contexts`, 6.5 s). Reading 80,000 tokens takes 5.6 s at the least, with no time to notice. Only a second copy of the KV cache would avoid it.
- **Failures in a row** (`engines-in-a-row`, 3.8 to 4.0 s). A healthy engine may take a second for a token, so no hang can be called sooner, and three in a row take the whole 3 s.
- **Packets held for seconds** (`held-packets`, 51 to 60 answers run again). Until they come, a hold and a failure look the same, and the gap is 3 s. A starved node's first long stall is the same case.

## A jump from idle

On 772 real machines with 0.4.0, a jump from 82 s of idleness to 2,000 requests a second made 71 late. [That network held packets](../separate-machines.md#the-real-day-on-772-machines) in the first second, which is the case of `delayed-racks`.
In virtual time the same jump, on 1,000 machines and 40 routers, has none late and none refused on three seeds. `TestAJumpFromIdleMakesNobodyLate` plays a tenth of it. Separate machines were not tried again.
