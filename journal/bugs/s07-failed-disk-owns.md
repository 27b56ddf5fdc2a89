# S7: `promote` gives shards to a node whose disk has failed

**How it showed.** After a disaster one standby node's disk failed every write. It was made an owner, and its shards never served.

**Cause.** Owners were chosen before the vote, and any copy's vote made the quorum.

**Fix.** If an owner does not store the first round's promise, the run chooses again as if that node were away.

**Test.** `Owners.ANodeWhoseDiskFailsItsVoteGetsNoShard`. It failed before.

**Cost.** One more round in that case. A node that takes over 4 s to vote loses its shards to the other copy for the epoch.

**Left open.** A disk that fails after its promise is a lost disk of a promoted site, and needs `restore`.
