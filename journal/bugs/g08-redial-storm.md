# G8: sixty hosts on few cores redialled each other without end

**How it showed.** Thirty hosts started in 6 s. Sixty took 90 s or more in two of three tries, once with 40,821 connections.

**Cause.** `group::Search` chose eight new peers in each round, and `Lines` hung up on all that had not answered in 1 s. Once handshakes
queued for longer than that, none was ever of use, and the calls went on at the same rate.

**Fix.** `Lines` keeps a call that the peer's machine has taken until its first answer, or the greeting's limit of 10 s. The search and the
config's poll stay with such a peer. Peers that answer give way to others after 1 s, then 2 s, and so on to 16 s. Rounds keep their pace, so a node still starts as soon as its etcd is up.

**Sibling.** `Dialer::set_options` dropped `waits_its_turn`, so members hung up on a busy leader's handshakes.

**That was not enough.** Sixty hosts on four cores of a busy machine, with each new connection counted by its service:

| Build | Connections a second | Who made most | `tidemark-lab up` |
|---|---|---|---|
| 493d7fa | Not counted | | 48 s and 41 s |
| With the above | 320 | The wait for a word, 100; `Hearsay`, 60; etcd's client, most of the rest. The search made 10. | Over 2 min, twice |
| Those two stay longer with a peer in a large site | 230 | etcd's client, about 170: each reply that came too late cost a connection | Not run |
| That client keeps such a connection | 140 to 230 | Not counted. The source had 21 leaders in a minute, and every node calls each. | 111 s, and over 2 min |

**Open.** This start is slower than that of 493d7fa, and no bisection has said which change made it so. With `failover.start_unconfirmed` it took over 90 s too, in one run at a load average near 200.
The longer stays have no test of their own.

**Tests.** `EtcdClient.ACallThatEtcdIsTooSlowForCostsNoConnection`, `Search.WaitsForPeersThatHaveTakenItsCall`, `Search.ChangesPeersThatAnswerEverMoreSeldom`.

The comparison is noisy. Started by hand side by side, on four cores each, 493d7fa was not ready after 60 s in two runs, with 25,000 and 27,000 connections. Nor was this build, with 19,000.

## Counted again

Sixty hosts and 20 standby nodes on four cores of a shared machine. Handshakes took half of all processor time, and etcd got too little to answer. Each row adds to the one before.

| Change | What it saved | `tidemark-lab up` |
|---|---|---|
| None | | Not ready after 80 s. 13 hosts had their word. |
| Only eight nodes at a time pass through the other site for a word, and all ask less often. Questions share a read of etcd. | 80 calls a second, by design, became 5 | Not ready after 80 s. 51 had it. |
| A standby copy with no caller keeps its lines to the source. It had dialled both nodes anew every 2 s. | 5,657 calls in a minute became 245 | Not ready after 80 s |
| A line for the word may be silent for 10 s | Not counted alone | Not ready after 60 s, but etcd answered. Then the lead moved every second, at 240 calls each time. |
| A new leader of a large site is not replaced in haste | Not counted | 62 s, still with 46 leaders; and not ready after 100 s, with etcd starved |

**Still open.** The config's polls make 30 calls a second while it is a draft, and the word's questions inside the site 20. etcd's client loads its
keys anew for each connection, and took a sixth of the nodes' time. Four services each dial every new leader. One connection for each pair of nodes would end most of this.

**Tests.** `Confirmation.ALargeSiteThatWaits…` and `UncalledStandby.*`. The last two rows have none.
