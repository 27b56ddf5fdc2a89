# L11: the history was evicted, or gained no points, and status said nothing

**How it showed.** One database was overwritten by more than `history.size`, and no database could go back to before that.
A host 30 ms from its peers gave the site no point in 40 s, against 8.

**Causes.** Eviction by size was not noted as a loss. A copy took the first cut of a turn with a round number, and a far shard has only
patient cuts, whose numbers are any. A point counted only if every shard held it.

**Fix.**

- Eviction is a loss. Each copy reports its reach and its recent points, and `status/history_health` compares those across shards. That also
  names a shard that lacks points for a cause nobody foresaw. It gives the problem, `history_seconds`, two metrics and an alert.
- A copy also makes a point of each turn's first *stop*: a commit of every shard that the next follows by over 2 s, or that became the whole image.
  Every copy learns that before its applier passes the cut. A sound site has no stops, so it pays nothing.
- Points that only some shards hold are listed, and a drill takes them by number.

**Not chosen.** Round numbers for patient cuts: the other shards would still take an earlier round cut of the turn.
Letting a time name a partial point: a backup would lack databases and exit 0. Promoting one: it would withhold the other databases
as they are now, and discard the earlier points that they do have.

**A wrong test.** The first test of a far host passed without the fix, as a host with no requests is part of every cut. With a reader it got 3 points
in five turns of 15 s. Each was a whole image; the whole image itself had stood still for 32 s, which is a fault of [far hosts' cuts](t-bad-paths.md). The test now asks for a point in each turn in which the whole image stops. A turn in which the host returns and stays may have none.

**Limit.** `history_seconds` is the least of any shard, so it also falls when a shard is added. That is no problem in `status`.

**Tests.** `Reach.WithAFarHostEachTurn…`, `…AFloodOfOneShard…`, `…ALostHost…`, `…IsReportedAndASoundHistoryHasNoProblem`, and `alerts_test.yml`.
