# llama.cpp ignored some fields of a completion

**Found by** the check of clients and connectors, on real llama.cpp.

**How it showed.** With `"stop": "klm"` the text ran through `klm` to its cap. `echo`, `suffix` and `best_of` had no effect. Each got a 200.

**Cause.** That route reads `stop` only as a list, and the others not at all.

**Fix.** The gate sends the string as a list of one. It gives a 400 that names any of the others, if it would change the answer.

**Test.** `TestLlamaCppIsSentNoCompletionThatItWouldMisread`.

**Cost.** A program that sent those fields to llama.cpp must leave them out.
