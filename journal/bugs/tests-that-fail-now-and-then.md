# A search for system tests that fail now and then (N252)

CI had refused two runs in a row, each for one new test. So every system test that was added or changed since 32d0a8a7 was read for races, and run again and again.
The runs had about 8 labs on 6 cores, or 3 for tests with cores of their own. A third polled every 20 ms, and a third paused at random before commands. Each wait noted how much of its limit it used.

| Seen | Cause | Done |
|---|---|---|
| `test_a_revocation_outlasts…`: CI, and 1 run of 4 | [A starting node refused named keys](a-starting-node-refused-named-keys.md) | Fixed in the product |
| The `thin` handovers: 2 runs of 6 | [`exports` was late to name an heir](exports-was-late-to-name-an-heir.md) | Fixed in the product |
| By reading: waits that `glob` a folder while a node deletes it | Python 3.11 then raises `FileNotFoundError`: 17 of 6,614 globs in a trial. Likewise a status lacks the key of a node that is late | `wait_until` counts both as "not yet" |
| Six tests with cores of their own, in a rehearsal of CI | Six labs had outlived their pytest, and used 4.5 cores. All six failures were on the two workers that shared those cores, and none on the third | The labs were taken down. CI starts with none |
| Three handovers of 7.4 to 7.7 s, and a sick node whose image stood still, on four cores of their own | The host took 5 to 12 of the 32 cores as steal, for minutes. In the hour before, it had taken 2% | In CI such a test waits to begin while over 5% is stolen, for 20 minutes in all (`STEAL_PATIENCE`) |

The wait for steal changes no limit and repeats no test. It cannot help a test that is running when the stealing begins.

## What has the least to spare

| Test | Limit | Seen |
|---|---|---|
| The outages of `test_handover_time.py` | 7 s | 5.3 to 6.0 s on four calm cores. They fail on two busy ones |
| `test_the_stream_leaves_before_its_channel_closes` | 2 s | Up to 1.3 s on two cores |
| `test_commits_go_on_with_the_timers_of_init` | 10 s | Up to 3.2 s |
| `test_mail_follows_a_move_and_the_loss_of_a_host` | 600 s | Up to 464 s, with four of them and four other labs on six cores |

## Runs

| Tests | Cases | Runs | Of a case: fewest, median, most | Failed |
|---|---|---|---|---|
| New, sharing cores | 36 | 228 | 4, 5, 26 | 2: N250, and its new test on the old programs |
| New, with cores of their own | 22 | 147 | 3, 4, 17 | 13: all outages of `test_handover_time.py`, by N251, on two cores, or under steal |
| Known bugs | 32 | 109 | 3, 3, 5 | 0 |

So few runs show a race of one in five, and not one of one in fifty. `test_a_store_that_its_superblock_stopped_opens_whole` ran only in the rehearsal.

To tell steal from a regression, the programs from before and after the takeover leader's changes ran alternately on four cores, while 6 to 12% was stolen. The outage after a paused leader was
6.2, 5.9 and 6.8 s before, and 6.1, 6.4 and 7.0 s after. All passed, the last by 36 ms. That is why the wait begins at 5%, and not at the 15% that was first chosen.
