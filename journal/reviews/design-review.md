# Design review

Can a newcomer follow one write? Is it clear which folder may use which? Is anything written twice,
dead, or hand-made where a library serves?

| Review | Read | Only searched |
|---|---|---|
| First | The path of a write from the frontend on, promotion, salvage, restore's comparison, the history's views | The rest |
| Second | All but the tests of `store`, `cut`, `mirror`, `os`, `backlog`, `etcd`, `node` and `ship`, and the client and pacer in `pace` | |
| Third | All but the tests and some headers of `nbd`, `cli`, `setup`, `lab` and `bench`; `workload` but for its content; `admin` but for promotion and its ballot | |

The second review read the code as of `b69deb8`, and the third between `51e9e90` and `ddd54c7`. None
read the simulator.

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

The third review found three. It saw the first two tests fail before their cures, and found the last
fault by reading.

| Fault | Cure | Test |
|---|---|---|
| A trim on an adopted device stopped the shard if a page of its range was dirty or being read. An older test failed once by chance, and its log showed this. | [Those blocks are written over.](../decisions/store.md) | `test_zeroes_reach_a_device_over_pages_that_are_not_written_back` |
| The checker called a missing image a bad file descriptor. | It reports the failed open. | `AMissingFileIsCalledMissing` |
| A restore ignored a reply that it could not parse, and waited for ever. | Such a reply closes the channel. | `AReplyThatCannotBeParsedEndsTheWait` |

The first review found one. After `promote --at`, only the deposed site has the committed writes
that the promotion went back over. `salvage` left them out; it [now exports them](../measurements/return-trip.md).

### Wrong guesses

- That `Image::sync` skips a file which a checkpoint has taken but not yet synced. It would, but
  both callers mend and sync in one job, and a checkpoint takes files only between jobs.
- That a claim and a verdict in one message index past the end of the cut leader's tally. They are
  alternatives of a `oneof`.
- That `reload` can empty a shard's layout. It waits for a commit before it removes a volume. Only
  an edit with a restart gets there.

### Seen by reading, and mended since

| Finding | Cure |
|---|---|
| Nothing told one volume file from another. | [The store notes what each is](../decisions/store.md), and refuses another. |
| A backlog that could not be saved was in the log, but not in `status`. | It is a problem in the status. |
| An epoch listed withheld volumes by name, so some thousands would not have fitted a superblock. | It lists their ids. |
| A damaged file of a fenced tail was never removed. | It goes once no key names it. |
| The salvage service ended its stream early if a second request came during a read. | It answers requests in order. |
| If one node refused a switchover's order to stop writes, the others stayed stopped. | The command calls it off. |

### Seen by reading, and left

| Finding | Why it stays |
|---|---|
| `reload` recognises differing configs by the text of a problem. | One constant holds the text. A field in the status would be sturdier. |

## Design, mended

| Finding | Cure |
|---|---|
| The path of a write skipped the switchboard, the door and the offers. It left out that a reply waits for a neighbour, and that a shard also folds when it is 64 cuts behind. | Each row names a function or file to start at. The second review followed steps 2 to 6, 8 and 9 in the code, and found them right. |
| The table of layers lacked `restore` and `watch`. `history` included `nbd` without linking it. Nothing checked either. | `tests/project/test_architecture.py` reads the table, and checks links and includes. |
| The test for a block of zeroes, and the making of block-status runs, were each written twice. A survey of a site was spelled out eight times. | `base/zeroes.h`, `nbd/runs.h` and one constructor |
| `verify` was registered inside the registration of `drill`. Two members had no reader. A bandwidth cap of an unknown format was ignored in silence. | Listed in `main.cc`; removed; logged |
| The applier logged a full disk, and the checkpointer did not. | Both tell the store, which logs it. |
| `disks.md` advised a promotion where `restore.md` has a restore. Three words were never defined. The pages on formats lacked a service and some fields. | Corrected |
| `Batch`, `Changes`, `LayerEntry` and the mirror's runs each held extents as parallel lists, with their own loops. | `wire.Extents`, with one writer and one reader. The columns stay packed, so a list grows by only two to four bytes. |
| "This extent lies within its volume" was spelled out in each place that needed it. | `Extent::lies_within`. `nbd/request` keeps its own, as it has no volume ids. |
| The history, the restore and the salvage each matched replies to requests. | `wire::Caller`. `history::Line` adds only patience and redialling. |
| "Wait for all of these" was written three times. | `base/join.h`. A caller that must not stop at an error notes it, and passes nothing. |
| `admin`, `pace`, `site`, `salvage`, `succession` and `testimony` had no version but the channel's. | [A service's name carries one.](../../docs/formats/channel.md#versions-of-services) A field in each would have needed six refusals; this needs one. |
| The two ends of a restore each hashed a block. | `history::checksum_of` |
| The commands repeated their waiting, sleeping, looking, progress timers and least rate. | A session has an `admin::Desk`; `cli/long_run.h` has the rest. |
| The benchmarks had their own names for a load's options, their own rate parser, and three tests for a drained backlog. | `workload/choices.h` and `Reading::has_committed` |

## Design, not mended

| Finding | Why it stays, or what it would take |
|---|---|
| There are two checksum scanners: `ship/digest` (128 bits, on the live store) and `history/scan` (64 bits, on a frozen view, which `restore/comparison` also uses). | One walks many volumes by callbacks, and fails at a bad block. The other blocks a worker, covers one range, and lists bad blocks. They could share only a call of the hash. |
| `admin::Survey` and `admin::Succession` match their own replies. | A survey keeps late answers, and does not wait for a node that was silent. Succession opens a channel for each question, so it has no ids to match. |
| Some services carry a version in a message as well as in their name. | They had it first, and each reports the refusal in its own way. |
| `cli/reader` and `setup/doctor` each hide a node from the config, so that a runtime with its certificate does not listen. | It is two lines each. A flag would pass through three layers. |
| `lab/process` and `workload/system` each start programs, and the lab spells out its own flags for etcd. | The lab's programs enter a namespace, and its etcd has other timers. |
| A file is replaced by a draft and a rename in `pki`, `setup` and `workload`. | `pki` lies below `os`, and `workload` needs no sync. |
| `node::Shard` is one class over seven files and about 1,300 lines. | Each file has one job, but all share its state. Its changes to volumes could be a class of their own. |
| Epochs and cut numbers are bare integers, unlike `Lsn`, `Term` and `VolumeId`. | They live in protobuf messages, so a type would need a conversion at nearly every use. |
| The code says *target* and the docs *standby*. `Inbox`, `Outbox`, `Keeper`, `Line` and `Tally` each name unrelated things in different folders. | `target` is in the JSON and the config. The concepts and the architecture page now say that the words are one. |
| `Summary::holds_marks` is read only by tests. | The chain's model test needs it. |
| `store/overlay.cc` has two loops that put a read together. | The one on the cache must give up in silence, where the other must report damage. |
| `os::Connection` and the worker keep a flag of their own that does what `Lifetime` does. | `Lifetime` can only wrap a callback. They ask in the middle of a loop. |
| `backlog/varint.h` makes LEB128 by hand, which protobuf has. | It is a dozen lines, in the innermost loop of an extent set. |

## Looked for, and not found

- Of 55 pairs of places that shared six lines before the third review, 51 shared only their shape.
- In the folders that the second review read, every function, constant and member that a header
  declares is named again outside the tests. A search of the third review's folders
  found the same, but for two kinds of reload that the chaos plan draws by number.
- A callback that outlives its owner, or a queue that grows without bound under load.
- A `CHECK` that bytes from a bad disk can reach. A standby with a valid certificate could reach one,
  by naming a committed position that is no record's end. No correct one does.
- Compression, TLS, HTTP, TOML, JSON, options and metrics all come from libraries.
- By the first review: a protobuf field that nothing uses, or a command in the docs that `--help` lacks.
