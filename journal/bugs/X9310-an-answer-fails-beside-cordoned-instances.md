# X9310 (open): an answer fails beside cordoned instances

- **Found by** a check of rollouts, on simulated accelerators. 0.6.0 has it too.
- **How it shows.** All three machines of an old revision were cordoned, and one of their engines died while they drained. 5 of 20 answers got `answer_interrupted` after 20 s, though the other two could have finished them.
- **Cause.** A cordoned instance takes nothing, not even as a moved answer's last resort.
- **No fix has been tried.** A cordon does not say whether its machine is merely draining or is suspected of wrong answers, and a wrong answer is worse than an error. A fix needs that difference in the plan, the placer and the gate. Until then, drain a revision by giving it a weight of 0, and cordon it once it is idle.
- **Test.** `TestAnAnswerMovesToACordonedInstanceIfNoOtherIsLeft` is expected to fail.
