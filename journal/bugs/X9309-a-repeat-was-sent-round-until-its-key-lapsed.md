# X9309: a repeat was sent round until its key lapsed, and got a second answer

- **Found by** the record of clients' requests. 0.6.0 has it too.
- **How it showed.** A repeat came through `connect` 114 s after its key's answer, while every gate was silent. Each router saw the finished record, and sent the client to another. The record lapsed, and the next try got a new text.
- **Cause.** Only the try that had seen a record knew that its absence meant a lapse.
- **Fix.** A try that sees a finished record in its last 15 s is no longer sent on: not from an island, nor for a silent gate or table. It gets the answer if the gate returns in time, and otherwise `answer_failed`.
- **Test.** `TestARepeatIsNotSentFromRouterToRouterUntilItsKeyLapses` failed in two of its three cases without the fix. In the other, the lapse happened to fall within a try. On separate processes the repeat now gets `answer_failed`.
- **Cost.** In those 15 s, a repeat at a router that alone cannot reach the text fails, where another router could have served it.
- **What is left.** A call none of whose tries reaches the table in those 15 s is as one that came after the 2 minutes, and runs anew.
