# Checking answers on vLLM, where the first tests did not look

The differential test had four tool parsers and one break to an answer. This check was made apart from that work, on vLLM 0.10.2 with a dictated model, and real gates and routers.

## What was run

| | Answers | Result |
|---|---|---|
| 15 tool parsers and 5 reasoning parsers in 16 set-ups, streamed or not, broken after each event and twice in a row. Two set-ups also had 40 more kinds of request, on all four APIs | 6,908 | Nine set-ups had no difference from the direct answer. The others gave the finds below, corrections that the docs list, or 429s beside prompts that filled the memory |
| Token ids, logprobs, offsets and `usage`, member by member, broken after each event | 276 | All equal, after the fix below |
| Caps that just fit the context, or end in text that is held for a stop string | 129 | 20 failed, for the cause below |
| Two engines under load: no fault, the core frozen or killed, all paused, SIGTERM, the gate killed, and the gate and router killed under `resume` | 224 | 212 equal. 12 were the error that Messages gives for a call that `hermes` has spoilt, as with no fault |
| 16 clients that hang up; one reply of 38 s that is not streamed | 17 | The engines were idle a second later; the reply did not move |

## What was wrong

- **Two broken connections in a row failed an answer** if the client had got nothing between them, as in a held call or inside a character. They were counted as engines that close a request unread.
  We first allowed three such breaks, which would have eased that guard. A break after tokens were made is now a strike, like any other.
- **A cap that just fitted the context failed after a move**, when the output was more tokens on being read again. A test of that for messages had been removed with its mechanism.
- **A completion gave its first logprob twice** if that token had no text yet, and listed the prompt's ids again after a move.
- **Networking fields in another case of letters** reached the engine. vLLM ignores them, but a proxy in Go would not.
- **Replies were late on an engine that counts no tokens**: see [the account of whole replies](asking-in-the-clients-mode.md#an-engine-with-no-running-count).

## What is left

The next engine gets what the client was sent, and its parser sees only the rest. So a token that vLLM dropped from the stream is lost to the model (X6003), and a parser that waits for something earlier gives a call as text (X6002).
`minimax` drops text from its own stream, and other text after a move; its calls were equal. We built neither of two cures.
Writing the answer afresh whenever the ids are fewer than the count would also catch every answer in tokens that the tokenizer would not choose, and fail it if it was sampled.
Writing it afresh whenever a hand-over gives no call would hold back and repeat every answer with a block of JSON.
Narrower forms of both were [built later](writing-doubtful-moves-afresh.md).

26 answers of the differential test are errors. In each, the direct stream has a call with no name, or, for Messages, arguments that are not JSON. The test demands the error only then, and equality otherwise.
A lenient reader could mend `{"city": "Paris"`, but it would take a number that was cut short in the same way, so the error stays.

## A false alarm

Drills with no fault counted a few requests as recovered: 5 of 25,002 on four busy cores, all sent in the first 0.4 s. None ran twice. Routers that had just started were short of CPU, said so with a 429,
and the client took another, which the scorer counts. A drill of 5 s counted 27 of 513, and 6 on 0.5.0, once each. `ebbgate demo` counted none on either.
