# X3108: keys are refused after clean stops beside a dead gate

**Found by** the second check of the fencing of rosters.

**How it showed.** One of three gates was dead. Callers' keys were then refused if another moved under its name, if both others were replaced, or if a router restarted after one was.

It has [X705](X705-one-down-one-restarted.md)'s cause, and that entry has its state, test and cost.
