# Design review

Can a newcomer follow one write? Is it clear which folder may use which? Is anything written twice,
dead, or hand-made where a library serves?

| Review | Read | Only searched |
|---|---|---|
| First | The path of a write from the frontend on, promotion, salvage, restore's comparison, the history's views | The rest |
| Second | All but the tests of `store`, `cut`, `mirror`, `os`, `backlog`, `etcd`, `node` and `ship`, and the client and pacer in `pace` | |

Neither read `nbd` or the test tools. The second review read the code as of `b69deb8`.

## Faults

The second review saw each of these tests fail before its cure. None of the faults lay on the path
that the simulator drives hardest. They need an odd file system, a configured path, two real
threads or an odd config.

| Fault | Cure | Test |
|---|---|---|
| The folder of a volume at a configured path was never synced. A power cut could take a new file's name, with writes that had left the journal. | The store syncs the folder of every new volume. | `AdoptedFileKeepsItsNameThroughAPowerCut` |
| A repair or a rollback could sync a volume while a checkpoint did. Linux reports a lost write to only one of the two, so the checkpoint could let the journal forget it. The two also raced on the stored error. | One sync at a time for each file | `CheckpointLearnsOfALostWriteThatARepairWasToldOf` |
| Where a file system cannot punch holes, as NFS 3, a client's trim failed in the applier. That stops the shard, and the record stays in the journal for the next start. | Zeroes are written over the data. | `ZeroesWhereHolesCannotBePunched` |
| A shard's state of over 60 KiB failed a `CHECK`. The config allows that: about 1,800 volumes with names of 20 letters. | The state may fill the superblock. Past that, the store stops with an error. | `LargeStateIsKeptAndOneThatCannotFitStopsTheStore` |
| If the backlog could not be saved, the checkpoint tried again for ever and logged nothing, while the journal filled. | A warning each minute | `ObserverThatHoldsTheStoreBackIsLoggedOnceAMinute` |
| `reload` made a file at a mistyped path, and served it. A start refused the same config. | `reload` refuses it too. | `AMistypedPathDoesNotBecomeAnEmptyVolume` |
| A promotion leaves a shard no volume if all are newer than its cut. The standby's relay then crashed. | It compares nothing. | `AShardThatAPromotionLeftWithNoVolumeStillShips` |

The first review found one. After `promote --at`, only the deposed site has the committed writes
that the promotion went back over. `salvage` left them out; it [now exports them](return-trip.md).

### Wrong guesses

- That `Image::sync` skips a file which a checkpoint has taken but not yet synced. It would, but
  both callers mend and sync in one job, and a checkpoint takes files only between jobs.
- That a claim and a verdict in one message index past the end of the cut leader's tally. They are
  alternatives of a `oneof`.
- That `reload` can empty a shard's layout. It waits for a commit before it removes a volume. Only
  an edit with a restart gets there.

### Seen by reading, and left

| Finding | What it would take |
|---|---|
| Nothing tells one volume file from another. Two devices that swap names at boot are served as each other, if their sizes allow. | A raw volume has no room for a label. The superblock could note a device's serial number. |
| A backlog that cannot be saved is in the log, but not in `status`. | A cause beside `space_wanted` |
| An epoch lists withheld volumes by name, and every shard stores the list. Some thousands of them would stop every shard at a promotion. | Their ids, of 4 bytes each, would always fit. |
| A damaged file of a fenced tail is warned of at each start, and never removed. | Removing it when no key names it |
| The salvage service ends its stream early if a second request comes during a read. | The command sends one at a time, so nothing does that. |

## Design, mended

| Finding | Cure |
|---|---|
| The path of a write skipped the switchboard, the door and the offers. It left out that a reply waits for a neighbour, and that a shard also folds when it is 64 cuts behind. | Each row names a function or file to start at. The second review followed steps 2 to 6, 8 and 9 in the code, and found them right. |
| The table of layers lacked `restore` and `watch`. `history` included `nbd` without linking it. Nothing checked either. | `tests/test_architecture.py` reads the table, and checks links and includes. |
| The test for a block of zeroes, and the making of block-status runs, were each written twice. A survey of a site was spelled out eight times. | `base/zeroes.h`, `nbd/runs.h` and one constructor |
| `verify` was registered inside the registration of `drill`. Two members had no reader. A bandwidth cap of an unknown format was ignored in silence. | Listed in `main.cc`; removed; logged |
| The applier logged a full disk, and the checkpointer did not. | Both tell the store, which logs it. |
| `disks.md` advised a promotion where `restore.md` has a restore. Three words were never defined. The pages on formats lacked a service and some fields. | Corrected |

## Design, not mended

The second review found none of these cheap: each spans folders or formats.

| Finding | Why it stays, or what it would take |
|---|---|
| There are two checksum scanners: `ship/digest` (128 bits, on the live store) and `history/scan` (64 bits, on a frozen view, which `restore/comparison` also uses). | They differ in thread, in format and in what they do with zeroes and unreadable blocks. One scanner would change a wire format. |
| Four messages hold extents as parallel lists: `Batch`, `Changes`, `LayerEntry` and the mirror's runs. Each has its own loop to write and to check them. | One message in `wire` would serve. It changes three wire formats and one on disk. |
| Requests are matched to replies in `history::Line`, `restore::SourceLine`, `admin::Survey` and the salvage command. | They differ on redialling and on how many may be open. A caller's counterpart to `wire::Callers` would replace the first two and the last. |
| "Wait for all of these" is written in `restore/join.h`, `restore/comparison` and `history::ask_all`. | The first stops at an error, and the others must not. |
| A file is replaced by a draft and a rename in `pki`, `setup` and `workload`. | `pki` lies below `os`, and `workload` needs no sync. |
| `node::Shard` is one class over five files and about 850 lines. | Each file has one job, but all share its state. Its changes to volumes could be a class of their own. |
| Epochs and cut numbers are bare integers, unlike `Lsn`, `Term` and `VolumeId`. | They live in protobuf messages, so a type would need a conversion at nearly every use. |
| The code says *target* and the docs *standby*. `Inbox`, `Outbox`, `Keeper`, `Line` and `Tally` each name unrelated things in different folders. | `target` is in the JSON and the config. The concepts and the architecture page now say that the words are one. |
| The `admin`, `pace` and `salvage` services have no version but the channel's. | A change to one of them must raise the channel's. |
| `Summary::holds_marks` is read only by tests. | The chain's model test needs it. |
| "This extent lies within its volume" is spelled out in `store/volumes`, `ship/batch`, `mirror/run` and `history/keeper_orders`. | All four are safe from overflow. A method of `Extent` would serve. |
| `store/overlay.cc` has two loops that put a read together. | The one on the cache must give up in silence, where the other must report damage. |
| `os::Connection` and the worker keep a flag of their own that does what `Lifetime` does. | `Lifetime` can only wrap a callback. They ask in the middle of a loop. |
| `backlog/varint.h` makes LEB128 by hand, which protobuf has. | It is a dozen lines, in the innermost loop of an extent set. |

## Looked for, and not found

- Of 44 pairs of places that share six lines, 40 share only their shape.
- In the folders that the second review read, every function, constant and member that a header
  declares is named again outside the tests.
- A callback that outlives its owner, or a queue that grows without bound under load.
- A `CHECK` that bytes from a bad disk can reach. A standby with a valid certificate could reach one,
  by naming a committed position that is no record's end. No correct one does.
- Compression, TLS, HTTP, TOML, JSON, options and metrics all come from libraries.
- By the first review: a protobuf field that nothing uses, or a command in the docs that `--help` lacks.
