# X9310 (open): an answer fails beside cordoned instances

- **Found by** a check of rollouts, on simulated accelerators. 0.6.0 has it too.
- **How it shows.** All three machines of an old revision were cordoned, and one of their engines died while they drained. 5 of 20 answers got `answer_interrupted` after 20 s, though the other two could have finished them.
- **Cause.** A cordoned instance takes nothing, not even as a moved answer's last resort.
- **Tried** in e7a4cde0, and reverted. A moved answer's search ended with the cordoned instances of its revision, and a gate took such a proposal. In 10 lines, that passed this bug's test and the other tests of `place`, `admit` and `attempt`. It was not run on real processes.
- **Why it was not kept.** [The manual](../../docs/machines.md) promises a cordoned machine no new work, and [a cordon](../../docs/canaries.md) is the one way to keep a bad revision from serving. The trial gives both work. By reading, it does so whenever the other instances are merely full, and it also reaches a retiring gate, whose role in the plan is the same. A machine that looked idle could be switched off with an answer on it.
- **What a fix needs.** A cordon does not say whether its machine is merely draining or is suspected of wrong answers, and a wrong answer is worse than an error. That difference must be in the ledger, the plan, the placer and the gate. Until then, drain a revision by giving it a weight of 0, and cordon it once it is idle.
- **Test.** `TestAnAnswerMovesToACordonedInstanceIfNoOtherIsLeft` is expected to fail.
