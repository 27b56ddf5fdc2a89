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

**A handover within the reload (N12).** If it fell between the rehearsal and the heir's taking of the config, an heir with a path of its own served that file.
The config now names the node that served the shard at the rehearsal, and the other copy leaves the volume out. `reload` refuses if the nodes
did not all know that owner before and after the rehearsal.

**Test.** `Adoption.IsRefused…`, `Adoption.WaitsForTheShard…`.
