# S4: a removed key worked on, unreported, where the new file could not be read

**Found by** the check of the operator's tools.

**How it showed.** After `keys remove`, the copy of the file failed on a router and a follower, and left it empty. Both kept their old keys. The removed token called a cut, and status had no warning.

**Cause.** Only the leader's own problem with its keys reached status. Nothing showed a host that had missed the copy altogether.

**Fix.** Every role opens its keys through `Node.OpenKeys`, which reports a problem to the leader and in `ebbgate_node_problems`, with a digest of the keys in force. Status names any node whose
digest differs from the leader's. A node still keeps its old keys when the file is bad: the other choice is to refuse every client because of one failed copy.

**Tests.** `TestStatusNamesEveryNodeThatCannotReadItsKeys` (`e2e`) and `TestStatusNamesANodeWhoseKeysDiffer` (`control/api`).

**Cost.** 17 bytes a second from each router and controller. A site that gives routers and controllers different files on purpose now has a standing warning.
