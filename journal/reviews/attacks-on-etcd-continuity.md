# Attacks on the doubt of etcd's keys

[That mechanism](../decisions/etcd-continuity.md) was tried on real processes, at commit 0d6faa98, where it meets [the upgrade](../decisions/formats.md).
Each attack ran once, with three nodes and three etcd members a site. None found a fault.

| Attack | Result |
|---|---|
| Upgrade from 0.2.1 node by node. Kill a source host with its etcd member. Then lose the source and one standby host. | The shard was handed over, and `promote` needed no override. |
| Upgrade, write, and put both sites' etcd back to their files from under 0.2.1. Then kill a source node. | Both keys returned to format 2, the shard was handed over, and the writes were there. |
| Kill everything under 0.2.0. Start only the upgraded standby, and its etcd 4 s later. | It was promoted whole. |
| Start the upgraded standby without its etcd, beside a source of 0.2.1, and lose that. | `promote --without-etcd` gave the data. |
| Kill the last owner that runs 0.2.1, under an upgraded leader. | It was stood in for and handed over, with no `confirm`. |

Not tried: a member whose clock steps, members that change their addresses, and etcd 3.5.

## The tests that it changed

These were read, not run.

| Test | Verdict |
|---|---|
| The three heirs that confirm with `--trust-etcd` | As strict. They give the stronger word, and still expect no loss. |
| `HandsOverNoIdleShardThatWentAlone`, `Lossless.APlanNamesTheWord…`, `Judge.ASeal…` | As strict. |
| `EtcdGoesBack` | The stall is checked as before. Its reason need only say "etcd", which "etcd failed" does too. |
| The simulator's disaster | Looser. After a restart of the standby's etcd, a run with a node that cannot start no longer demands an image. It could demand one with `--without-node`. |
