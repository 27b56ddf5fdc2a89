# Who gives the site-wide answer

"Can I fail over?" needs every node's status, and a monitor must get it without the operator's key.

| Option | Verdict |
|---|---|
| Every node polls every node | 3,540 channels at 60 hosts. Not built. |
| The leader polls | No answer while etcd is down or the leader has no `http_address`, and the page's history would move with each election. Not built. |
| PromQL over per-shard series | Repeats `status/site_status.cc` in a second language, and gives the page nothing. Not built. |
| Two fixed lookouts a site; others only while their page is open | Chosen. |

CPU in percent of a core, at 60 + 8 nodes and 3 MB/s of writes, on tmpfs, with 32 cores that other
work kept busy (load average 35 to 40). Three alternating spells of 6 s each. Eight clients scraped
one lookout as fast as they could, and got 97 to 99 answers a second.

| Thread | Not scraped | Scraped |
|---|---|---|
| That lookout's loop | 5.43, 5.35, 5.30 | 6.17, 5.73, 5.87 |
| Its HTTP thread | 0 | 6.53, 6.83, 6.35 |
| The loop of a node that is no lookout | 5.09, 5.23, 5.13 | 4.84, 5.22, 5.00 |

The effect on write latency was not measured: the machine was too noisy for that.

## A cached lag is a wrong lag

Serving the last 2 s sample as it is would understate the lag in a stall. Adding its age is true, but
turns 80 ms into anything up to 2 s. So a scrape asks the loop for a new look, at most twice a
second, waits up to 500 ms for it, and adds whatever age is left.

## The time left

Backlog over link rate is wrong whenever writes go on: with 84 MB, 8 MB/s of link and 4 MB/s of
writes it gives 10.5 s. The net drain over one second gave 17.7 s, and the state was `streaming`
19.0 s later. Only shards that are in both samples count, or a node that dies would look like progress.

## Quiet logs

A start and a clean rolling restart of 12 + 4 nodes logged 25 warnings and 22 all-clears, about
breaks in shipping that needed nobody. With 5 s of grace the same run logs none. Grace alone would
hide a stream that fails every second, so the fifth break in a row is logged at once. Idle and steady
load logged nothing to begin with.

## What the screenshot showed

The browser test passed on a page that sorted `east-10` before `east-2`, drew a host green while the
banner named it as exposed, and called a standby node the slowest though it only waited for the source.

## A watcher that knew too much

A survey keeps the highest record that it has seen, which a promotion needs. After the standby lost
etcd and every disk, a watcher still asked for cut 805, and said "copying" of a site that was streaming
under lower numbers. Now it starts a new survey whenever it knows more than all the nodes that answer.
That costs a round of handshakes, and also covers an epoch or a rejoin that the site has forgotten.
