# Who may write when a name has two users

**The problem.** A reader ended a TCP engine (K33, N85), and a dead client's write landed through a proxy at the Unix socket (K26).
[Two fixes](../bugs/w20-dead-clients-write.md#one-rule-for-both-sockets-k26-k33) were undone, as they broke fio and let qemu build on a changed block.

## Why the plain name cannot settle it

A opens, B opens and uses a block, and then A writes that block. NBD has no ping, and a proxy confirms whatever it is sent. So each pair here is the same bytes at the node:

| A's write must be dropped | It must succeed |
|---|---|
| A is dead, and B is its successor, which has read | A is an engine, and B a backup |
| The same, and B is about to reconnect | The backup was killed |
| One proxy carries both, and B has written | Both are nbdfuse's, which was offered `CAN_MULTI_CONN` |
| B has written, and has shut down | B was a tool that repaired the block |

Only the client knows. One side could already say it, by `@read-only`.

## Options

| Option | Outcome |
|---|---|
| The plain name is read-only while anybody holds the volume | Not built. qemu could not reconnect past its own dead connection. fio's jobs and nbdfuse would need a new name, and the mapper holds every volume. |
| A command draws a name for each attach | Not built. The names must outlast restarts and handovers, which makes them replicated state. They would add only a lock against a predecessor that still runs. |
| The Unix socket's rule goes by process | Undone: fio's jobs are processes. They also call `setsid`, so groups do no better. |
| It goes by when connections were opened | Not built. A client that is offered `CAN_MULTI_CONN` may add one at any time. |
| **It goes by the program's name, while the other is connected** | Chosen. It stops a proxy's late write over a direct successor's, and lets fio, nbdfuse and tools that take turns be. |
| A reader whose bytes changed is closed at its first write | Undone: qemu reconnects, and resends. |
| **That reader gets `EPERM` instead** | Chosen. qemu passes an error on. A sign of life first stops a dead client that has no proxy. |
| **`@exclusive`: the newest such connection is the only writer** | Chosen, for the pairs above. It needs no stored state, since no connection outlasts its node. |

A tester broke two first versions. At the Unix socket the rule held both ways, so a late write that came first ended the successor. And an exclusive connection to a name that
had ended still held the new name.

An exclusive connection takes the volume at its first request, not in its handshake: a proxy may also deliver an attempt to connect that qemu has given up.

## Cost

An engine's first write over a reader's bytes waits for a round trip and a delayed acknowledgement, once for each reader. A program can no longer overwrite what a newer one has written while both are connected.

## What is left, under the plain name only

- Behind a proxy to the Unix socket, a late write lands if the successor is the same program, has only read, or has left.
- A killed reader ends a TCP engine that then overwrites what it read, unless the engine had displaced it before.
- Behind a TCP proxy, or from a hung engine that wakes, a late write lands on what a connected successor has only read. That successor then cannot write, unless it is a mapped device or loses its connection first.
  Before, that write was dropped: this is the price of the first pair.

## Tried: plain `exports` lists safe URIs

The one safe name is `@exclusive`, so each tool was given that in place of the plain one, on 0.3.0 at the Unix socket. The versions were qemu 7.2, libnbd 1.14 and fio 3.33.

| Use | Plain | `@exclusive` |
|---|---|---|
| qemu, nbdfuse or one fio job, alone | Works | Works |
| fio with four jobs, on the same ranges or each on its own | Works | Exits 3, with `EPERM` |
| `nbdinfo --size` beside qemu | Works | Works |
| `nbdinfo`, `qemu-img info` or `nbdcopy` beside qemu | Works | The tool works, and **qemu's next write gets `EPERM`** |
| `nbdinfo` beside nbdfuse | Works | **nbdfuse's next write gets `EPERM`** |

So a look at a volume would stop its engine, which is far more common than either bug. The plain name stays. These variants were reasoned through, and not built:

| Variant | Why not |
|---|---|
| The volume is taken at the first write, not the first request | It spares the readers, but fio's jobs still fail. A late write still lands on what a successor has only read. |
| Each listing draws a name, whose connections share, and a newer name displaces an older | qemu reconnects under the name that it has, so the dead connection and its successor share. A tool that writes under a fresh listing cuts off the engine. |
| Two URIs on each line, for engines and for readers | The manual's own `while read -r volume uri` would take both for one. It also leaves the choice with the user, as `--exclusive` does. |

Nothing is left to try in `exports`. Whatever it prints, A and B above may be given the same URI, and then each pair is again the same bytes at the node.
`tests/known_bugs/test_open_names.py` shows both bugs.
