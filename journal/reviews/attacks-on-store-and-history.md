# Attacks on widening, read-only names, the scrub and the history

Each change was read line by line, and then tried on real processes with libnbd and qemu's tools, by someone who had not written it.

## What broke

| Attack | Seen | Then |
|---|---|---|
| One client writes 8 KiB and zeroes 8,000 unaligned bytes of it, in a loop. Drills show the cuts. | Half zeroed in 7 of 12 cuts, against none on 493d7fa. The zeroing went on as three changes. | None in 12: up to 1 MiB it is one write. A longer one can still be torn, as `nbd.md` says. |
| One source host loses its route to the standby, and ships through a neighbour | The standby's page was critical, and said that four databases were not served. They were. | A warning, and it names none |
| A drill at a point that one shard has evicted, with databases split over hosts | It listed halves of four databases, and named only the shard | It names the databases |
| `nbdinfo`, `nbdinfo --map` or `qemu-img info` over TCP, under the plain name | Each ends the engine's connection at its next write there, and exits 0 | As designed. With `@read-only` the first and the last end nothing. |

The simulator could not have found the first: its oracle records what the widener passes on, and not what the client sent.

## Found by reading, and not tried

- One volume that had never been scrubbed hid the scrub's age for its whole shard.
- An upgrade drops what format 2 kept of writes that cut a mark's cell. The changelog says to mend first.
- A group that has run format 2 keeps the key of marks that follows from `ca.crt`. So does a node whose disk was full at its first start.

## What held

| Attack | Result |
|---|---|
| About 17,000 adjacent unaligned writes, trims and zeroings of up to 2 MiB, in flight together on three connections, on a source and on a drill | Every byte right, also after a promotion |
| An unaligned write to a bad block | `EIO` after 5 s with the link down. With it up, the block is mended and right. |
| Writing, trimming and zeroing under `@read-only`; four malformed such names | `EPERM`; `ENOENT` |
| `marks.secret` with CRLF or a byte-order mark; empty | No new key; refused by name |
| `promote --at` again, by the same time or cut; by three other points, or with each `--image` | Exit 0; exit 1. The image passed the checker. |
| Eight bad values of `--at` | Each refused |
| An outage of 14 s, a slow catch-up, each of five nodes killed, an upgrade, a switchover | No false problem of the history |
| An upgrade from 493d7fa, with a history | Every point stayed listed, and an old one opened. Unlike versions were named meanwhile. |
| One shard overwrites more than `history.size` | A problem. The other shards keep their points, and a promotion to one is refused. |

**A wrong guess.** Points that arrive late looked as if they would be dated anew once the lag had gone, so that a listed time would name a later cut.
At a lag of 10 and of 17 s no date moved: they had been dated by the cut, not by their arrival.

**Not tried.** Wrong wall clocks, a scrub that takes days, devices with no serial number, host names, and groups of sixty.
