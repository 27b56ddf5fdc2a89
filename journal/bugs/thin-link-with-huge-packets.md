# A test's thin link starved sound hosts

**How it showed.** Both `thin` cases of `test_it_takes_no_longer_without_the_standby` failed in one run of CI: a shard was left behind. Once it was that of a host that was never lost.

**Cause.** The test cut the link to 400 kB/s and kept [the lab's packets](../decisions/lab-link.md) of 64 kB. The queue, of 145 kB, then holds two of them. By `ss` and `tc`, a stream with
full packets got none in for seconds, while small ones passed. Channels closed after 3 s, and after 5 s the standby rightly went on without such a shard.
[Races of thin routes](t-bad-paths.md) add to it: about 3 s after the link narrows, all four shards probe four ways each.

The same load with no host lost, for 10 to 13 s, on a busy machine:

| Packets | A race's probes | Runs | Seen |
|---|---|---|---|
| 64 kB | As they are | 3 | Hundreds of drops, and closed channels in each. A shard sent nothing for up to 6.5 s |
| 64 kB | 4 KiB on a full link | 3 | Up to 3.0 s. But `ThinRouteOf.IsNamedUntilItIsMended/west` fails: a lone writer's thin route looks like a full link |
| 64 kB | One step of the shard's share on a full link | 3 | Up to 4.6 s, and a shard was left behind once |
| 1,500 bytes | As they are | 5 | No drop in the two that were looked at. In the other three, a shard waited at most 2.1 s for an acknowledgement |
| 1,500 bytes | One step | 3 | At most 1.6 s |

**Fix.** The test's thin link has packets of 1,500 bytes. Its rate, load, times and assertions are the same. It then showed [a bug of the product's](stand-ins-batch-outlasts-the-patience.md).

**Left.** On a link this slow, the races still take most of it for about 3 s. `experiments/small-probes/a-step-on-a-full-link.patch` shortens that.
It passed `ThinRoute*`, but gains little and has not been through the other suites.
