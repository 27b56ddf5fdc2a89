# An adopted file that was removed and added again behind its node's back was wiped

**How it showed.** A tester stopped a node, removed its adopted volume, loaded the file with another database, and
added it again. The node then zeroed all of it.

**Cause.** The node started on its stored config, with the old volume's checksums and journal, and never saw the
volume gone.

**Fix.** `reload` does not remove an adopted volume while its node is away, unless the node is removed too.

**Test.** `Reload.AnAdoptedVolumeIsNotRemovedWhileItsNodeIsAway` failed without the fix.

**Not chosen.** Fresh checksums for a name that comes back: the node writes to the file before it hears of either reload.

**Cost.** That removal waits for the node. A node that is stopped right after one may still apply the volume's last
writes at its next start.
