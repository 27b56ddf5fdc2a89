# The manual's change of path was not taken for an adopted volume (N43)

**Found by** the tester of the operator's tools.

**How it showed.** The node was stopped, the file copied and the config reloaded. The node then wrote to the old path, and refused the config for good.

**Cause.** A starting node looked for a later config only if a file had gone from its data folder.

**Fix.** A node that adopts a volume first asks three peers. It starts on their config if an operator has signed it, and it has such a volume in another file that exists.

**Rejected.** Waiting until somebody answers: a host could no longer start alone.

**Cost.** One round trip at each such start, or 1 s if all three peers hang.

**Left.** If none of the three answers, the node starts on the old path, and `status` says so. The procedure must then be repeated.

**Test.** `test_an_adopted_volume_takes_a_new_path`.
