# A switchover lost the writes of a shard that was added while it drained

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** While `switchover` waited for its last cut, a `reload` added a shard and a client wrote to it. The command said that no
write was lost. The old source had answered write 400, and the new one served write 379.

**Cause.** Writes are stopped shard by shard, so a later shard serves. The checks before the swap and the rejoin went over the command's own config.

**Fix.** Both ask the old source's nodes for the group's config, which also covers a shard on a new node. If it has a volume that the command's lacks,
the first refuses the swap, and the second leaves the site fenced for `salvage`.

**Test.** `Reload.ASwitchoverDoesNotPassOverAShardThatIsAddedWhileItDrains`, for the first check. The second has none.

**Cost.** One more round of questions while writes are stopped.

**Beside it.** When other changes moved its timing, `Reload.ASwitchoverThatAnAddedVolumeOvertakesLetsWritesGoOn` failed on seed 2: only the promotion saw the new volume,
and its refusal left the writes stopped. The switchover now calls itself off then too.
