# W35: `restore --yes` keeps writes that depended on lost ones

**How it showed.** A write to one database was lost with its disk, and a later one to another database stayed. The plan named only the first.

**No fix is possible.** An unmirrored host answers write A. Because of that, write B goes to another host, which answers too. Then the first
disk dies, with the only copy of A. Whatever is served afterwards has B without A, which breaks the order, or lacks B, which loses an answered
write on a sound disk. The order and the write cannot both be kept, so someone must choose.

| Tried on paper | Why not |
|---|---|
| Take back only the writes that depended on lost ones | A block device does not see why a client writes. Any write after the cut may depend on A. |
| Make other hosts wait once one is lost | B is answered before the disk dies. |
| Take every database back | It stops every engine, and drops all that was written since the host died, to mend one disk. `promote --image whole` is that choice, and sets those writes aside. |
| Withhold every other database until `attach` | The same outage, and it ends in the same data. |

Only a second copy of A before its answer prevents it: mirrors, which are the default. The standby's next image is the state that the
source serves, so it has the same gap and no other.

**What is done.** The plan names the databases that go back, the cut of each volume on another host, those that are withheld, and those that
stay and may hold such writes. It points to the promotion.

**A database of two moments,** found while checking that. One host was left behind, and a second that shared a database with it was later stopped
cleanly. Both lost their disks. The second counted as losing nothing, so its volume came back at its last cut, beside a log from the cut
where they had parted. It exited 0. Now a lost shard goes back if one of its parted volumes must.

**Tests.** `LeftBehind.ALostShardThatCouldLoseNothingGoesBackWithItsDatabase` failed before.
The rest is a limit of P1 in docs/guarantees.md.

**Cost.** Such a shard's other databases count as going back: they get new export names, and their volumes on other hosts return to the last cut.
