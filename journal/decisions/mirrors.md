# Mirrors that fit the 1 ms, and outlast an outage

## One account for holds and mirrors

In 0.1.0 cuts could hold 0.8% of replies for over 1 ms, which is nearly the whole p99. Mirrors had a rule of
their own: a tenth of the waits could pass 1 ms for 3 s, and they were tried again each minute. That is a p90
rule for a p99 promise, and each try spent 3 s of it. It also timed exchanges, not writes, and counted time
that a write would have spent waiting for its own disk anyway.

Now each write is timed from its own sync to a neighbour's answer, and `cut::Budget` keeps one account.

| Way to find out whether mirrors fit | Why not |
|---|---|
| Idle round trips alone | Busy nodes answer late, and idle ones do not show it. They remain as a first sieve. |
| Rely on mirrors and watch | Spends the budget on every try. |
| **Send the records, and let no write wait** | Chosen. It costs the processor time of mirrors for up to 3 s, so it ends early when it is failing, and nodes rehearse at different times. |

Our first rule for leaving was a share over the last 20 s, with a floor of 50 writes against hiccups. A host with
ten writes a second would never have reached that floor, however many of them were slow. The account now runs in
writes, not time: each slow write is a debt, and each write pays off a two-hundredth of one.

An idle node passes its rehearsal with no writes. When the load then comes and mirrors do not fit, it spends about
80 slow writes at 2,500 a second before it leaves. In `src/replication/cut/tests/budget_test.cc`, no steady share of slow
writes from 0.1 to 1.2% changes the mode more than four times in an hour.

## Fewer messages

The second neighbour got the records every 8 ms, by a timer that fired whether or not the first had answered. At
330 writes a second that timer and its two messages came for every third write. The timer now runs only while the
first owes an answer, and is cancelled by it. So it can be short: four times the usual exchange, which also keeps it
from doubling the messages of an overloaded site. Otherwise the second gets the records every 100 ms.

In the simulator 1,000 writes, 3 ms apart, now cost 2,073 messages, and a neighbour that hangs costs a write under
3 ms, not 8 (`src/cluster/takeover/tests/messages_test.cc`). At first the second neighbour fell behind a small journal, which
frees committed records within 100 ms. It now also gets whatever the applier has taken.

A cut still costs a node four messages, and one timer where it had two. Two messages would do if a node vouched
before its check and dropped the cut when that failed. On a slow network that is 7% of cuts, and they would have
numbers, so backlogs would not thin alike. Not built.

## Tails through an outage

A tail lived in memory and was bounded at 24 MiB, which a mean host writes in under 4 s. After that the shard was
alone, and its death stalled every database. A neighbour's restart had the same effect for as long as the key
named its lost tail.

The plan was a mapped, unsynced file, acknowledged once it is in the page cache. We did not build that. A store
to a mapped page waits for the file system's journal and for a hung disk, on the thread that serves the keeper's
own writes. And it covers a restart of the process, but not a reboot or a replacement.

| Need | What does it |
|---|---|
| Size | Older runs go to unsynced files on a worker. Acks still come from memory. |
| The host dies just after a neighbour did | The shard strikes the lost tail from its key at once, and the other one is then enough. |
| Both neighbours restart in turn | The shard copies the tail from the other neighbour to the new one. |

One case remains that the mapped file would have covered: a host and one neighbour are killed in the same few
milliseconds, and only the neighbour returns. The recovery point then stalls, as before.

## Mirrors again after being alone

`AnswersAloneThenMirrors` failed on one seed, and we blamed the group's first config and made the tests wait for it.
That was wrong: the wait only moved the random load. A shard was cut off and went alone, and a large write
pushed what the standby lacked out of the journal. A tail must begin there and no neighbour had one to copy, so
the shard stayed alone for the whole outage, and its status blamed a neighbour.

| Option | Verdict |
|---|---|
| Rebuild the records from the spool | It holds folded spans, not records. |
| Keep them in the shard's memory | A second store of records, bounded by memory. Not built. |
| Keep a tail on the shard's own node while no neighbour has one | Chosen. The keeper's files and the copying exist already. Its cost is not measured. |

That tail opens once the neighbours are known to have failed. What left the journal before then is not in it.

`SeldomAwake` failed beside it with a copy that "differs from the source". The copy was only late. The test's probe
writes every 20 ms and never stopped, so a committed cut equalled the source only by luck. With the probe stopped
as a trial, the sites were equal in 16 ms. It now ends with the rest of the load.

## Noticing a silent host

A starved host may run only twice a second, and a dead one must be stood in for within a second. The standby's
handshake takes about 150 ms of that, so the silence limit is 560 ms. Channels used to close at 1 to 1.25 times
their limit; the last check now comes on time.

On a machine with no free core, a process that may run for 2 ms in 200 sometimes gets none of it, and is taken
over. It then unsealed at once, which ended the stand-in, and needed 7 s for its handshakes with the standby.
A starved node now stays sealed. It also took its own pauses for silence of its neighbours, and dropped its
channel to the standby; those waits are now counted on a clock that stands while the process does.
