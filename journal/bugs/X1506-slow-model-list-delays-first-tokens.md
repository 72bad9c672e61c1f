# A slow `/v1/models` delayed first tokens beside a sound engine

- **Found by:** the check of the fixes to answers, as a lead.
- **How it showed:** With the list 3 s late on two of three mock engines, every other request took 3.1 s, for good. With it hung, one request took 11.5 s.
- **Cause:** The gate reads the list before each call, and placement knew nothing of its delay.
- **Fix:** Once a list has taken 1 s, and until one is quick, the engine takes only last resorts and conversations that it has cached. Each slow engine then delayed one request. With all three slow, all were served, in 3.1 s as before.
- **Test:** `TestAnEngineThatIsSlowToNameItsModelIsALastResort`.
- **Cost:** Work goes to other instances as if the slow one were full, and may wake an empty one.
- **Tried:** A 5 s timeout on the list saved nothing, and turned 11.5 s and an answer into 11.5 s and `answer_failed` whenever a request met both hung engines.
- **Later:** [X2003](X2003-slow-model-lists-undo-a-cut.md) asks beside the call, and leaves a list that hangs.
