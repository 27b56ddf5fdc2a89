# Leads that nobody has followed

Testers saw each of these once on 94721f9b or soon after, and had no time to repeat it. None lost data.

| Seen by the tester of | What | A guess, by reading |
|---|---|---|
| the core | A source disk that hung in a `switchover` stopped all mail for about 30 s, and its shard was then not handed over. | N38 |
| | `promote` took 36 s with one standby disk at 300 ms a request. | |
| | `promote --at` after plain decay reported disputed copies. | |
| | A backlog on a link of 80 kB/s took 2.2 times the ideal. | |
| | On a link with a round trip of 1.2 s, the sites came to call each other unreachable, so no handover was possible. At 0.7 s they did not. | |
| clients | A node's restart 0.2 s after a device grew paused that database for 30 s. | `limit_waits` resets the kernel's timer before `tune` runs. |
| | Trimming 24.6 MB of scattered blocks under a snapshot cost each standby copy 390 MB. | `read_pieces` saves 64 KiB for each. |
| the fixes of data | `NO_HOLE` beside 2,000 other writes left up to 3 one-block holes in the file, against 380 or more before N117's fix. | |
| | A site's crash and `confirm` leave needless `salvage/VOLUME.newer` files. | |
| the fixes of commands | Only read: one etcd member's clock stepping forward in an outage may make a small site's lag unknown. | The fix of N134 |
| changed tests | The space that `status` asks for leaves out batches that are being unpacked, about 2 MiB a shard. | `Receiver::waiting_bytes` |
| upgrades | `verify` waits on a local copy that runs 0.2.0, and does not name the version. | |
| | After a carry-back that 0.2.0 left interrupted, `status` advises `restore`. Following that and then `rejoin` lost nothing. | |
