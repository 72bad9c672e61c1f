# The comparison with vLLM failed now and then on a refusal

**Found by** two runs of CI on a host that was taking CPU away.

**How it showed.** A request of `e2e/vllm/answers` got "no instance of this model can be reached": in four tests of one run, and one of the next.

**Likely cause,** by reading. The sites of those tests have one gate, and a router refuses a new request if that is silent for 0.6 s. It was not reproduced: five copies of the test on three cores passed, with no engine out and no proposal unanswered.

**Fix.** Such a refusal is right, and those tests are of answers. So the request is sent once more, but only if no engine got it, and one of the package's processes was measured to have stalled for 0.6 s on end just then. Any other refusal still fails, and each is logged with the stalls beside it. A first version summed scattered waits, which its second reader refused.

**Cost.** On a busy host, a needless refusal of that kind can pass in those tests.
