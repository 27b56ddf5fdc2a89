# Design review

Can a newcomer follow one write? Is it clear which folder may use which? Is anything written twice,
dead, or hand-made where a library serves?

The path of a write from the frontend on, promotion, salvage, restore's comparison and the history's views
were read. The rest, with `store`, `cut`, `mirror`, `nbd`, `os` and the test tools, was only
searched: for shared runs of lines, for names that nothing uses, and for known kinds of duplicate.

## A fault

After `promote --at`, only the deposed site has the committed writes that the promotion went back
over. `salvage` exports what changed since the last commit, so it leaves them out. Yet `rejoin` named
only the writes after that commit as its loss, and said that `salvage` saves them. An operator who
followed the runbook would have discarded the others unwarned. Both commands now say so, and a test
holds that. Exporting them would take a comparison by checksums, which is not built.

## Mended

| Finding | Cure |
|---|---|
| The path of a write skipped the switchboard, the door and the offers. It left out that a reply waits for a neighbour, and that a shard also folds when it is 64 cuts behind. | Each row names a function or file to start at. A new table says which class owns which parts. |
| The table of layers lacked `restore` and `watch`. `history` included `nbd` without linking it. Nothing checked either. | `tests/test_architecture.py` reads the table, and checks links and includes. |
| The test for a block of zeroes was in `backlog` and in `history`, there byte by byte. | `base/zeroes.h` |
| Block-status runs were made in `node/frontend` and in `history/drill`. | `nbd/runs.h` |
| A survey of a site was spelled out eight times. | One constructor |
| `verify` was registered inside the registration of `drill`. | It is listed in `main.cc`. |
| `Observer::is_asking_here` and `Summary::open_begin` had no reader. | Removed |
| A bandwidth cap of an unknown format in etcd was ignored in silence. | It is logged by name. |
| `disks.md` advised a promotion for a lost source disk, where `restore.md` has a restore. One link led to the wrong page. *Group*, *site* and *node* were never defined. | Corrected |
| The pages on formats lacked the salvage service, refusals, two fields of `Progress`, and `back_to`. | Added |

## Not mended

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

## Looked for, and not found

- No source file is over 400 lines, and every header opens with a comment.
- Sizes and durations have one formatter, and read-only exports one wrapper. The test for
  zeroes in `workload`, and all of `tests/audit`, repeat product code on purpose: they check it.
- Of 43 pairs of places that share six lines, 39 share only their shape. The other four are
  declarations, a test's set-up and six lines in `store/overlay.cc`.
- Every field of every protobuf message is used, going by its name.
- Compression, TLS, HTTP, TOML, JSON, options and metrics all come from libraries.
- Each `tidemark` and `tidemark-lab` command that the docs show is in `--help`, with the options shown.
