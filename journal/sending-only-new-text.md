# Sending a peer only a turn's new text

## The problem

An agent's turn repeats its whole conversation. A turn of 400 KB that runs at a peer crossed whole, less what S2 saves, though the peer had read all but the last 1 to 10 KB a few seconds before.
The least that can cross is the new text, the request's other fields and a hash.

Three things make that harder than a cache at each end of a link. Turns reach any of the first site's routers, so none has the last one. Each router links to only a few of the peer's, and picks one at random.
And the first site does not record that a conversation ran at a peer.

## The options

| Design | Why, or why not |
|---|---|
| A dictionary for each link | With 40 routers at each end, a turn almost never takes the last one's link. One tenant's text could also change the size of another's |
| Hash conversations to the peer's routers | Every router would need a link to each of the peer's, over the long path |
| Send hashes first, and then what the peer asks for | A round trip more for every turn, to save bytes that take less than one |
| Chunks cut by content | It survives an edit in mid-conversation, but the sender still cannot know which chunks are there. A hundred hashes and lookups, in place of two |
| The gate that ran the last turn keeps its body | No copy within the site. But the router must place the request before it has read it, and a turn that moves loses its text |
| **A gate chosen by the conversation keeps the text, and the sender guesses** | No state at the sender, and no change to any decision. A wrong guess costs one round trip |

Only the last was built. The others were set aside by these arguments, and not measured.

## What is built

The sender leaves out two spans, each if it has 16 KiB: the messages before the assistant's last reply, which were the last turn's whole list, and the tools. It sends their places and SHA-256.
The peer's router fetches them from the gate, checks both digests, and parses the joined body like any other. If anything is amiss it answers `LacksText` before it has considered the request, and the sender starts again with the whole body and less time.
Once a guest is admitted, its router gives the gate the new list. The old one was dropped as it was fetched, so a conversation has one copy.

- **A client cannot claim a text.** It never gives a hash: its router makes one from the bytes that it sent. The prefix chain's xxHash would not do, since collisions can be made.
- **Texts are kept by site and key,** so neither a peer nor a key can learn by timing what another has sent.
- **The guess is not made** for a first turn or a moved answer, or unless the peer's time to decide is over two round trips and 0.3 s.
- **A router of 0.7.0** does not say in its pings that it keeps text, and is sent everything. A gate of 0.7.0 closes the stream, which is a miss.

## What it gains

These are the bytes that the peer's routers read from their sockets, in `TestATurnCrossesToAPeerWithoutWhatTheLastOneHad` with its first message raised to 300 KB. Two routers at each site take turns. The text is random, so S2 saves nothing.

| Turn | Body, KB | Crosses, KB |
|---|---|---|
| The first | 320 | 321 |
| Each of the next four, with 1 KB of new text | 321–324 | **2.1** |
| After an earlier message has changed | 325 | 329, and a round trip more |
| The one after that | 326 | 2.1 |

CPU and the time to a first token were not measured between real sites.

## What stands in the way

- A conversation's first turn at a peer pays the extra round trip, since the sender guesses whenever there is an earlier reply. A directory entry for turns that leave would avoid that.
- A client that rewrites earlier messages at each turn, as by dropping old reasoning, misses every time. `ebbgate_router_kept_text_bytes_total` shows that.
- The text crosses the peer's own network three times: from the keeper, back to it, and to the gate that runs it.
- Virtual time does not model the saving, or the round trip of a miss.
