# An heir served nothing until its volumes had taken its whole journal

**Found by** the tester of the data path, on 97ac73fe, 3 of 3 times.

**How it showed.** A host died after a burst of 60 MB, on devices that take 400 scattered writes a second. Its databases were down for
62 to 81 s, though `status` had promised a handover. Meanwhile it said that the dead "node is back", and that the local copy "lacks its
last writes". `move` went through the same wait.

**Cause.** The graft needs an empty journal, and a local copy could empty it only into its volumes.

**Fix.** What the volumes have not taken after 0.1 s is staged, and drains while the heir serves. The graft still needs a checkpoint,
which writes back what is in the cache, so a local copy keeps that to about 1 MiB. `status` now names the node that is starting the shard.

**Test.** `SlowVolumes.HoldUpNoGraftAndTakeTheRestAfterIt`, `AfterABurst.ALostHostsShardIsServedWithinSevenSeconds` and
`AfterABurst.AMoveDoesNotWaitForTheVolumes`. In the finder's script the database is back after 5 s.

**Cost.** A local copy writes past the cache sooner, so its heir starts with a colder one.

**Left.** An heir with adopted files that has just restarted, and is still replaying its journal warily, waits for its volumes. So does one whose
disk has no room to stage. A block device is written through the cache, so a graft may wait for up to one batch there.
