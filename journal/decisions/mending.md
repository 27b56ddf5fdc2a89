# Mending from other copies

In 0.1.0 one flipped bit was served, and an outage, a new standby disk, a new second copy, `restore`
and `verify --repair` each spread it. Checksums at rest find the block. This is about getting it back.

## Which copy is right

| Option | Verdict |
|---|---|
| Freeze a view at one cut in both sites, as verify does | Not built: it needs a commit, so it fails in a backlog and after a promotion, and a read would wait for two cuts. |
| Ask anyone for a block with the expected checksum | Chosen. Role, epoch and age do not matter, so even a disk that was refused as old can help. |
| That alone | Not enough. A write of 512 bytes on a bad block leaves no checksum to ask for, and neither does a checksum file that went back with its volume. |

Those blocks go by position. The first idea was to look up whether the block had changed since the
other copy's image, in the backlog's sets. That ties mending to every form that a backlog takes.
Instead the source names its head, the copy answers once it has that much, and the source drops what
its journal has changed since. The price is that this waits for a backlog to drain.

A standby cannot do the same: the source's content is newer than its image, and would break the cut.
So it has the source write the range over itself, and the bytes arrive in order like any others.

## When a mark may be sent

A mark that lands on the only good copy destroys it. The first design had the mender give a block up,
and senders mark what was given up. A copy that returned just after that would be overwritten. Now the
sender that meets a mark starts a round of asking itself, and reads again. The receiver is connected
then, so it is among those asked. `AComparisonNeverPutsAMarkOverTheOnlyGoodCopy` is that case.

A restore writes its marks into the source, which later sends them everywhere. So it refuses while a
copy is silent.

Asking is not enough. A copy that is behind may hold the right block while nobody can tell: the newer copy has lost
its checksums, and the older cannot know what has changed since. Refusing the mark would stall that copy, and taking
the older block could be a wrong byte. So the store keeps any sound block that a mark lands on, for a person to judge.
That one rule covers the backlog, comparisons, restores and rollbacks. At first it looked only in the volume, and
missed a block that folding drops on the way there. So the applier follows each marked block through staging and the batch.

Four simulator runs were blamed on that gap, and tracing their blocks showed that none was. In one, two staged writes met inside
a cell of a staged mark. Each was taken to cut the cell, so a block that had been written whole became lost again. In two, the
oracle took a removed entry of staging's index for such a cut. In the last it had taken the rest of a cut cell for data.

A catch-up by checksums cannot tell a block that was adopted differently from one whose write the copy missed. Keeping every
adopted block that it replaces would report each missed write as a dispute, so it keeps none.

The test for it found that a copy which was being sent marks took 256 KiB a second. Each mark first asked that copy,
which waited a second for the stream that the mark was holding up.

## How long a read waits

A limit of 5 s and four rounds gave `EIO` beside a good copy in two ways. With eight busy loops on two cores, a read of
8 MiB of a swapped volume took 4.0 to 6.7 s. And a copy that was starting refused four times within milliseconds.
A read now fails when every copy has said no, or when nothing has been mended for 5 s.

The first try counted any block that a copy sent as progress. A fetch brought the whole range, so a read could wait on
answers that gave it nothing. Eight requests in flight also left a slow link idle under reads of 4 KiB; there are 32 now.

## The history

Each copy saves old content from its own disk, so a block that had rotted is saved as a mark. Mending it before the
overwrite cannot work, as the other copies overwrite it at the same moment. Their histories have it, though. A drill reads
the marked cells from its partner's view of the same cut. A promotion into the past takes a copy with no mark if there is
one: before that, the owner's mark replaced the second copy's good block when the two were compared.

## Blocks with no past

A checksum of what a file held at the upgrade blesses any rot from before. A vote among three copies
was considered, but the second copy was made from the first, so they are not independent. The source
compares once, saves each version, and leaves the choice to a person.

## A new name after going back

NBD gives a reconnecting client nothing to check but the name.

| Option | Verdict |
|---|---|
| Fail the first request after going back | Not built: a file system may shrug off one error. |
| Withhold the volume until `attach` | Not built: the old client reconnects right after that. |
| Derive the name from the epoch and the journal's era | Not built: every switchover would rename, and a later restore could bring an old name back. |
| Store a life with the volume's layout | Chosen. It travels to the standby, and a restore that loses nothing gets it back from there. |

## A removed volume's name

Renaming the file at the removal was the first idea. It misses a copy that sleeps through both the
removal and the new volume, and the old volume's last writes, which may still be in a journal and are
then applied to the new file. So the config stamps each volume's birth, the store sets the old file
aside when the stamp rises, and the new volume begins with zeroes in the journal.

Version 0.1.0 stamped nothing. Stamping every volume that a reload adds would cover what it removed, but after a rollback
of etcd a second stamp could set a live volume aside. So the files that are no volume's at the upgrade count as removed.
