# A lock is kept by each copy and told to the source, and a write limit paces the socket

Two commands erased every snapshot and the history, and one tenant's flood cost four quiet databases 42 s of mail each.

## Locks

Each copy refuses a deletion, a pledge or a return to an earlier point, and a config that takes it away before the other copy has the snapshot. The time is counted as `--keep` is, by two clocks.

The first design stopped there, and had a hole. A reload needs only the source, which then removes the volume from the stream, and the copy follows. So a command that cannot
reach the standby, by its own firewall, would have ended the snapshot. Refusing every removal while the standby is silent would have cost groups that have no locks. Instead the command
gives all nodes a signed decree with the lock's end, for each database or for all, and the source refuses by that.

A lock counts only once the snapshot is confirmed, or a failed `create` would leave parts that nobody can delete. On a full disk at a source, writes still come first (P4).

## Write limits

| Option | |
|---|---|
| Send that database's writes later | Breaks the one cut across all volumes, or needs a second image. |
| Hold its requests in a wrapper of the export | A call on every request of every volume, memory for what waits, and new orders among reads and writes. |
| **Read its sockets more slowly** | Chosen. One test of a null pointer for each `recv`. The server holds nothing, and the order is the client's. Its reads wait too. |

Each connection pays for what it has just read, and waits behind those that paid before. With one shared time to wake, the same connection could have won every turn.

`--top` counts what clients write, and not what crosses the link: a batch is compressed whole, so no byte on the wire belongs to one database.
