# The manual

## The problem

`docs/*.md` had grown to 40,000 words, sorted by mechanism. It listed every case, in words that only this project uses. Replacing a host
took three pages, and nothing said how to replace the authority, although one page told the reader to.

## What was chosen

| Option | Why not, or why |
|---|---|
| Shorten each page | They were already too dense to read. The length came from the mechanisms. |
| Move the old pages to a folder for contributors | It would have kept two manuals to maintain. |
| **Write one page for each task, and a runbook by problem code** | Chosen. Reasons and narrow limits went into one page, `docs/contributing/failures.md`, and protocols into `docs/formats`. |

Words that the program prints, such as *withheld* and *left behind*, stayed and are in the glossary: a manual with other words
than the screen would not help in an outage. *Seal*, *alone*, *peer*, *cycle* and *mend* left the operator's pages.

## What was run for 0.2.0

`tests/operate/test_procedures.py` and `test_disks.py` take these commands from the pages: failover, failback, `confirm`, drills, `verify`, `limit`, snapshots,
promoting without etcd, replacing an etcd member and replacing the authority. The rest were run once, from the pages' own text, with names and times adapted.

| Procedure | Where | Result |
|---|---|---|
| Upgrading from 493d7fa, and from 9aac231 with `certs renew`; then `source_copies = 2`, `move` and a failover | 3 + 3 hosts from `init`, 300 writes/s | The checker found all 1,502 and 1,709 acknowledged writes. |
| Patching a host; replacing a lost one; `restore` after a clean stop | A lab of 3 + 2 | The checker found every write. |
| `rollback`, a backup and its restore, changed blocks, `promote --at`, `reload` | The same | The good block came back both ways. |
| Replacing a host and its etcd member at a new address; then an empty etcd | 3 + 3 hosts from `init` | The group was healthy after each. |
| The README's failover by hand | A lab | As described |
| `detach`, a failover and `attach` | A lab without mirrors | As described |
| One mailbox | Dovecot and `tidemark map` under systemd, in qemu | An expunged message came back. |
| Starting the units, and `doctor` | The packaged units in qemu, one host a site | As described |
| The Dovecot example, the upgrade's restart, a host's part of a new authority, `unmap`, and enabling the backup timer | The same, with one node and no standby | Dovecot ran on through the restart and the new keys. |

## What following it found

- **The earlier steps for one mailbox restored nothing.** They copied only the mail, and `doveadm import` then exits with 0 without importing
  a message. The page now copies the index too. It also uses a drill's devices, because the `/dev/nbd15` that it named may be the mapper's.
- The earlier steps for an etcd member at a new address looked the old member up by its new URL. They now use its name. The other members'
  `etcd.env` keeps the old address, which matters only for an empty cluster, so those steps say to correct it.
- No command makes a new authority for an existing group. `init` with placeholder hosts, the group's own config and `certs renew` do it together.
- `promote --at` a point from before a finished `rollback` withheld that database, although a drill of the point showed it.
- Two etcds and two nodes in one emulated guest are too slow on a busy machine to follow a longer procedure.

## Back under 17,000 words, for 0.3.0

The manual had grown from 17,000 words to 22,400, as each fix added its corner case where it fitted. No test held the length.

| Step | What it did |
|---|---|
| Leave to a command what its refusal says | The largest gain. Most options such as `--without-volume` and `--trust-source` are named by the message that asks for them. |
| Say each thing once | The promises, the limits and the known issues had repeated each other. Patching a host joined the page on moving. |
| Steps of one upgrade go to the changelog | `upgrading.md` now has only what every upgrade needs. |
| List the alerts by name | Each has a summary and a link to the runbook of its own. |

A first pass cut 6,200 words, which was too much: it had dropped facts that no message gives, such as what an interrupted rollback does with `--at "10min ago"`. About 500 went back.

**Not done:** tables without spaces around their bars would count fewer words and be no shorter. The names of JSON fields and metrics stay, since scripts rely on them.

**Found on the way.** The README and the known issues still listed [N89](../bugs/move-from-a-stopped-node.md), which 0.2.1 fixed. The limits said that no certificate can be revoked and that there is no read-only key.
22 more sections are now run as printed. All of them worked. `tests/project/test_documents.py` now holds the length, the links to sections, and that each section with commands has a test.
