# H14: thousands of clients held the cuts, and a source with no inodes hung

Both were seen once on 0.1.0 (`guards.md`, `field.md`). [The first case](h16-stall-uses-up-a-neighbour.md) has its own file.

## Clients that read nothing

**How it showed.** On 5fa821a, 4,090 clients each asked for 8 MiB and took no reply. A write of 4 KiB waited 55 s, and no cut committed meanwhile.
The machine's load average was near 600.

**Cause.** The loop ran every connection's turn before it looked for events again, and the turns went on until 4 MiB lay in each socket.

**Fix.** Connections take turns in short rounds (`nbd/rota.h`), light ones first. Only the first 64 sockets get the large buffer. At a load average of 180 the longest write then took
0.6 s and the lag stayed at 0.2 s; at 580, 1.8 s and up to 7.6 s.

**Test.** `NbdServer.ManyClientsThatAskAtOnceKeepNoTimerWaiting`.

**Cost.** Large reads are slower on a connection that came after 64 others.

## No inodes

It could not be made to happen again. The simulator's disks can now run out of inodes. `OutageWithSpool.WritesGoOnAndShipWithNoInodeLeft` leaves a
source 0 to 4 of them through an outage, large trims and a kill, and passed with no change to the product. A backlog gives up its log when it cannot
make the file, and a step that cannot be staged goes to the volumes. The cause on 0.1.0 was not traced.
