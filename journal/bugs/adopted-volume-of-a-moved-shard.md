# An adopted volume that was added to a moved shard was served as zeroes

**Found by** the tester of handovers.

**How it showed.** A shard was moved off its home, and a reload added a volume whose file was on the home. It exited 0, and the volume read as zeroes.
The only advice was to make `overwrite-VOLUME`. A reload while the home was down, followed by a handover, did the same.

**Cause.** The owner's file decides what a new volume holds. Only standby nodes and new local copies checked their own file for data.

**Fix.** In `node/local_copies.cc`, a reload refuses a new volume with data on a source node that does not serve its shard, and refuses while
that node is silent. A handover can still overtake an accepted reload, so an heir leaves such a volume out (`node/far_data.h`). Status says to move
the shard back, and the volume is then adopted in place.

**Not chosen.** To withhold the blank volume: `attach` would serve it, and the local copy would refuse the stream, so the shard could not move back.
To bar the handover: that keeps the shard's other databases down.

**Cost.** While a shard is moved, a volume with a path on its home and none on its owner cannot be added, even if that file is blank.

**Left.** If a whole handover falls between a reload's rehearsal and the heir's taking of the config, and the heir has a path too or is the
home, it serves its own file. The other node keeps its data, and refuses the stream.

**Test.** `Adoption.IsRefused…`, `Adoption.WaitsForTheShard…`.
