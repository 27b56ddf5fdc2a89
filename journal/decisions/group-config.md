# The group holds its config

## The problem

In 0.1.0 each host read its own file at every start, and only `reload` checked a change. An operator's
trial moved a database to another shard. `reload` refused; a restart applied it, and both sites served
the database blank with every check green. `reload` also reported success for settings that were only
in the operator's file, since nodes compared a digest of the volumes and read the rest themselves.

## Options

| Option | Outcome |
|---|---|
| Run reload's checks at each start, against each volume's shard in the site record | Not built. It turns a stale file into a node that will not start, and leaves 80 files to copy. |
| Store a parsed config as protobuf | Not built. Every key would be written three times, and `tidemark config` could not give the operator's file back. |
| Store the text, and parse it on each host | Chosen. A new key needs no work. The simulator has no TOML, so there a text is the number of a config. |
| Only etcd holds it | Not built. A promotion must work without etcd, and a node cannot reach the other site's. |
| Nodes ask one peer in each site every second | Chosen over pushing, which needs a connected graph of subscribers. A peer is kept for ten polls, so a node shakes hands twice in 10 s. |

## What took thought

- **A deposed site goes on accepting configs.** Ordering by epoch settles it only if the promoted site
  reloads too. Having its leader accept its own config again under the new epoch looked neat, but the
  leader may lack the last one, and would then remove a volume that a silent node serves. So nothing is
  automatic: the source ignores the other site's configs of earlier epochs, and `status` asks for a reload.
- **The first config.** First come, first accepted would let one host's stale file blank another's
  database. Every node must have the same file, and a node starts on a file only if its superblocks
  list exactly those volumes. They record the last config that 0.1.0 ran on, so no new evidence was needed.
- **What stays in the host's file.** A node whose address has changed cannot listen on the stored one
  to hear of the new. So its own entry is local, and `reload` refuses to change that of a running node.

## Wrong guesses

- Every node without a stored config first asked the group. That made an upgraded standby silent for a
  second just when the source was dead, and `promote` found no node. A node whose disks agree with its
  file now starts at once. One that must ask says so, and commands wait for it.
- Handing a config to all standby nodes at once looked harmless. A test then found a copy left behind:
  a leading copy that is opened again forgets what its partner lacks, and one batch of difference costs
  a comparison of checksums. One node at a time was not enough either; `reload` also waits for a commit
  between them. Nodes that learn from each other can still coincide.
- A store that crashed while being made lists no volumes, and was taken for a contradiction.
- A volume was first told from an earlier one of its name by the config that *added* it. A sweep then
  blanked a live volume: a promotion overtook a reload that had reached one node, and the second run,
  with that node away, added the volume "again". Now only a recorded removal raises the stamp, and a node
  drops no volume that the config does not name as removed.
