# The store: journal, superblock and staging

The problem: one store must serve both sites, keep every durable write through any stop, notice
damage, and keep the loop thread free of anything slow. Unless a number is given, an option below was
rejected by reasoning and never built.

## Telling damage from a torn tail

This is version 1. [Durable answers](durable-answers.md) has what replaced the end mark and the mending.

- *A checksum alone* cannot: both end the scan.
- *The durable mark in each record* catches damage to all but the last sync, and an idle store's last
  sync may be its only one.
- *Chosen:* the mark in each record, plus an end mark that is rewritten after each sync and replaced
  by the next record. It costs one cached write for each sync. A test flips a bit in every byte of a
  synced journal, and each is refused.

Finding those headers beyond a bad record needs a check that does not depend on the running hash,
hence the second checksum, the seal. Seeding it with the incarnation also disposes of stale records,
so a truncation is one superblock write and erases nothing.

### The last sync

The end mark is itself unsynced, so a power cut can take it. A bit that then flipped in the last sync
lost confirmed writes in silence (seed 841883 of an older build).

- *Syncing the mark* doubles the syncs.
- *A checksum in each sector* would show any damage, since a tear leaves sectors whole. The simulated
  disk does tear so. But the loop appends to a page while the kernel writes it back, and most devices
  do not ask for stable pages, so a real sector can be half new. A plain power cut would be refused.
- *Refusing a record that is one bit from intact* also refuses a tear that took only one set bit.
- *Trying every bit against the hash* needs no new field, but a torn record of 256 KiB would be hashed
  two million times.
- *Chosen:* mend it. Keeping a record that was written is right whether or not it was confirmed, so
  the two cases need not be told apart. Two sums in the header, 8 bytes, find one bad word. A CRC
  would too, but none of our libraries has a fast one.

The sums cost about 0.1 us for each write of 2,700 bytes. `store_bench` on tmpfs at depth 1,024, old and
new in turn, on 32 cores at a load near 9, gave 1.28, 1.22 and 1.22 us of loop CPU a write before, and
1.22, 1.35 and 1.35 us after.

Damage to a record that is known to be durable is still refused, as a disk that is known to be bad
should be replaced. Wider damage to the last sync remains the same bytes as a tear.

## Telling one volume from another

- *A label* has no room in a raw volume.
- *A fingerprint of the content* would follow a copy by itself. But no part of a volume is stable, so
  it would have to be kept in step at each checkpoint, and two young volumes look alike.
- *Device numbers and `f_fsid`* change at a reboot, which is the very case.
- *Chosen:* what the kernel knows that lasts, as a checksum of 8 bytes in the superblock. A copy needs
  the operator's word, for one volume and one start. Files in the data folder travel with the
  superblock, so they are refused only as each other.

## Staging

- *Sparse shadow files, overwritten in place,* fold for free. But after a crash a block may be newer
  than its checkpointed checksum, so a flipped bit could not be told from an unfinished write.
- *Copy-on-write 4 KiB blocks* fix that, but turn each 2.7 KB write into a read and a larger write.
- *Chosen:* an append-only file with a checksum for each extent, and holes punched after each
  checkpoint. Rewriting a 4 MB cycle ten times grew the disk's use by less than 1 MiB.

The first interface had jobs and observers wait until staging had drained. After a promotion that
would hold the applier, fill the journal and stall the mail engines. Now committed staging is part of
the image at once, later records go straight to the volumes and delete what they cover from its index,
and one staging at a time is enough.

## Preallocation

4 KiB writes with `O_DSYNC` on ext4 (virtio disk, busy machine, one run each) took 406 us into
`fallocate`d space and 211 us into written space. Filling the journal with zeroes would remove that
cost from its first lap, but the same disk wrote 231 MB/s, so 72 journals of 256 MiB would take over
80 s to make. They are only allocated.

## Speed

`store_bench FOLDER DEPTH`: a closed loop of 2,700-byte durable writes, half sequential and half
random, with the applier and checkpoints running. One run each, on 32 cores at a load average near 30.

| Disk | Depth | Writes/s | p50 | p99 | Loop CPU a write |
|---|---|---|---|---|---|
| tmpfs | 1 | 12,058 | 89 us | 166 us | 49 us |
| tmpfs | 32 | 114,871 | 95 us | 280 us | 3.9 us |
| tmpfs | 1,024 | 218,512 | 1.9 ms | 2.6 ms | 3.3 us |
| ext4 | 1 | 1,663 | 489 us | 4.0 ms | 65 us |
| ext4 | 32 | 33,432 | 802 us | 3.4 ms | 5.3 us |
| ext4 | 1,024 | 89,014 | 5.2 ms | 9.1 ms | 3.0 us |

At depth on ext4 the journal alone writes 244 MB/s, about what `dd` got from that disk.

## Mistakes that the tests found

- A truncation that waited for a sync asked for it on every turn, and each request posted another
  turn. The simulator's clock stood still; a real node would have spun for the length of a sync.
- A read that met a failed journal write reported its error before the store reported the cause.
- The lineage had a hard bound of 4,096, which truncations could reach between two checkpoints.
- Seed 1083 of the model test read wrong bytes: a journal sync had failed and dropped the unsynced
  pages, and the loop served a read from them before it heard. Reads from the journal now verify their
  whole record, and a file whose sync failed fails every later read. The model accepts an error from a
  read only while syncs are being failed, and only if the store then stops.
- Seed 5617: `staged_bytes()` fell to zero while staged zeroes had yet to drain.
- Seed 1514 lost a punched hole whose first sync had failed: the simulated disk took the replayed
  punch for a no-op. The store relies on a repeated `zero()` and a good sync being durable.
- A trim on an adopted device stopped the shard with `EBUSY`, if a page in its range was dirty or
  being read. Linux drops such pages only for the descriptor that claims the device, and the node
  claims it on another. The range is now halved until the busy blocks of 64 KiB are found, and
  those are written over. Writing the range back first was the other option, but that call takes
  the report of a lost write away from the checkpoint's sync.
