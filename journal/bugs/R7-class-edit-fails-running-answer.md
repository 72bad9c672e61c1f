# An edit of a class failed its running answers

**Found by** the check of the operator's tools.

**How it showed.** After a pool was taken out of a class, answers on a killed gate ended in `answer_interrupted`, beside idle instances.

**Cause.** Gates judged a takeover by the class as it now was.

**Fix.** A recovery goes by the model that its router names. It is held to the class's earlier target if the gate has that, and otherwise to its pool's default.

**Test.** `TestAnEditOfAClassIsOnlyForNewRequests`.

**Cost.** None.
