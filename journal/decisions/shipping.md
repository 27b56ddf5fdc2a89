# Shipping, the backlog's place, and commit

## The problem

The first design had the source apply every durable record at once, keep old cycles in the journal,
and switch *new* cycles to references when the journal filled. The target would drop its tail to
take a merged resend, and its leader would pace the senders and date the cuts. Working the cases
through on paper, before any code, turned up simpler shapes for each. None of the rejected ones was
built, so there are no figures for them.

## Who holds the backlog

| Option | Why not, or why |
|---|---|
| Apply at once; new cycles by reference | Old cycles pin the tail of a ring while new writes need its head, so the journal would have to be segmented. It is also a mode, and modes flap. |
| Apply at once; merge the journal into a reference when it fills | That withdraws every cut between the sender and now. Under skew each shard fills at a different time, and each withdrawal stalls the whole group for about the current lag. |
| **Apply lazily; the oldest records become references** | The volumes stand exactly at the applier's position, so any cycle is by reference from its opening. The chain covers what is before the applier, and the journal what is after. There is no mode. |

The cost is an overlay as large as half the journal.

## The target never takes anything back

A resend of a superset, with newer content, leaves the target right wherever it had got to. So it
keeps what it has, and a late report can never name dropped data. Two things are still needed:

- A batch is atomic. Half of one could hold data newer than a cut that the resend then names.
- Staging folds by extent, which destroys the cuts inside it. So the record has a `floor`, which
  voids reports, and a copy folds only past cuts that its *stored* record has voided.

A copy proves for itself that it holds the committed cut, by its identity, so the record needs no
list of copies that are in step.

## Smaller choices

- **Cuts are journaled only at the target.** A source that restarts loses its pending cuts, which
  joins some cycles and nothing more. It saves a record and a sync on every idle shard.
- **The sender waits at an undecided cut**, a few milliseconds. What follows belongs to the next
  cycle anyway, and the stream stays in order: records, then their cut.
- **The source's leader paces**, since its round trip is local and it knows what waits.
- **Every shard dates cuts** from the stamps on its own acks, so any target node can bound the lag,
  also with no leader.
- **Histories are compared by incarnation and position**, as Raft compares terms. The running hash
  is checked too while the record is in the journal, but a position inside a cycle by reference has
  no hash left to check.
- **A first copy is a comparison** with an image that is all holes.

## What was wrong

| Found by | Fault | Fix |
|---|---|---|
| Chaos, seed 102 | A cut was committed and shown as lag; its node died before storing the record; `promote --without-etcd` then took the cut before. | A promotion takes the newest cut that every shard holds, committed or not. |
| Chaos, seed 2007 | A wrong image. The source went from one copy to the other and back; both had counted batches on from the same number, so the one that lacked part of a cycle looked current. | Any change of target store is a rewind. |
| The simulator | Status called a site promotable while a restarted copy judged itself by an older record. | A copy that is out of touch and behind the reported cut does not count. |
| An outside test | A node's certificate under another file name could promote, since only the nodes checked the role, after the swap in etcd. | The command checks the role first. |
| Chaos | A full disk stopped a shard for good, and failed a promotion. | It retries. |
| The simulator, seed 112 | `switchover --cancel` let the source write again, and the interrupted run's swap then landed. | Calling off moves the record's revision first, and a site that wrote until it was fenced is never rejoined unasked. |
| The audit, seeds 1 and 6 | A wrong image. A stand-in shipped older records over a half-delivered cycle, and the returning node never sent those bytes again. | Such a target is rewound. |
| The simulator, seed 90906 | A wrong image. A comparison went on after a power cut had left the volumes older than its base. | It starts again. |
| The simulator, seed 41566 | A wrong second copy. A comparison that fitted one batch passed for ordinary changes, so the list for the partner was incomplete. | An empty batch opens each round. |
| Reading the plan again | A wrong image. A source whose chain was lost or reset numbered its batches as an earlier channel had. A copy that came from that channel then passed for holding half a cycle. | Each channel has a random name, which the copy keeps. |
| Reading the relay again | A wrong image. A copy that was further in a cycle brought its partner up to date, and so erased the mark that the partner held newer content. It needs an old disk too. | It waits until it reaches as far. |

The last five are pinned in `src/replication/ship/tests/resume_test.cc`, where each scenario gives a wrong cut
without its rule.

A standby that loses its etcd and every disk while the source restarts numbers its cuts afresh. In
seed 220323 an old disk then returned with another cut under the committed number, and commits stopped
for good. Its scenario also showed a mixed image called promotable. The term now breaks the tie. Seed
246794 is open: a watcher that saw the old numbers says "copying" until the new ones pass them. A source
that never reuses a number would cure both.

## One test for going on

The plan had grown seven comparisons, each added after a wrong image. All ask one thing: does this
copy still hold what the chain has subtracted?

| Option | Verdict |
|---|---|
| Nobody ships journal records under a half-delivered cycle | Taken for the source, which now finishes the cycle after a restart, and so no longer sends it twice. Not for a stand-in: it has only records, so the lag would grow until the node returned. |
| Judge by content alone: ask the ledger whether the copy's cursor covers all that it has subtracted | Not built. On paper, marked cycles that end at the base needed a second cursor in the log. |
| Rewind on every new channel | Not built. A resync over a flapping link would never end. |
| **The copy stands exactly where the chain thinks, or the last channel alone moved it on from there** | Chosen. The channel is known by its name, and another writer by the cursor that it drops. |

A model in the same file runs the real outbox, plan and feed against up to three copies that are
strings, at about 30 ms a seed. Its stand-in and relay are imitations. With every kind of trouble in
every seed it noticed few removed rules; with a few kinds for each seed it notices more, but 1,000 seeds
still miss `announce-each-round` and `no-records-under-a-cycle`. Two of its failures were its own: it
committed a cut that the copy lacked, and it allowed 1,000 batches for over 1,000 waiting cuts
(inferred: that seed was not replayed). After that, 20,000 seeds passed.
