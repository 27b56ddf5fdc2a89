# The system tests under slow syncs

## On f0cbeae

Both settings ran side by side, with 8 labs each and a higher priority than other work. That work still held the load average at 230 to 800.
No run showed a wrong image. **The first setting did not pass.**

| Setting | Passed | Failed | Not run |
|---|---|---|---|
| `0.1 0.01 0.04` | 315 | 12 | 180: it was ended after 43 minutes |
| `1.2 0.7 2.5` | 492 | 15 | |

| Cause | First | Second | What was done |
|---|---|---|---|
| A reopening copy denied the image | 1 | | [Fixed](../bugs/reopening-copy-denies-the-image.md) |
| `reload` returned before its volume served | 1 | | [Fixed](../bugs/reload-returns-before-a-volume-serves.md) |
| The resync test's load wrote a quarter of what its bound assumes | 1 | | [Replaced](../reviews/changed-tests.md) |
| The disk is rightly called slow, and the test waits for no problem | 1 | 5, and probably 4 whose message does not say | Nothing: status is true. |
| etcd lost the answer to a write, and `reload` said to run it again | 1 | | Nothing |
| The source's own disk held a write for 1.28 s, and the limit is 1 s | | 1 | Nothing: a write waits for its own disk. |
| The shared disk of 18 GB was full | | 1 | Nothing |
| A wait ran out. Two were still making progress: a backlog, and a scrub. | 7 | 2 | Not traced |
| A leader on a slow network kept the lead for 60 s; `slowest_shard` was null in one sample | | 2 | Not traced |

Neither setting was run again after these fixes.

## On 5fa821a

Both settings of `with-slow-syncs` ran on 5fa821a, side by side, with 8 labs each. The machine was quiet for the first 15 minutes only. After that,
other work held it at a load average of 400 to 700, which also delays the thaw of the frozen disk. So late failures show little.

| Setting | Passed | Failed | Not run |
|---|---|---|---|
| `0.1 0.01 0.04` | 273 | 13, of which 3 while it was quiet | The rest: it was ended after 37 minutes |
| `1.2 0.7 2.5` | 438 | 36, of which 13 before the load rose and its disk of 18 GB filled | |

No run showed a wrong image.

| Cause | Tests | What was done |
|---|---|---|
| `reload` gave up on etcd after 2 s | 2 in the first; 2 or 3 in the second | [Fixed](../bugs/reload-gives-up-on-etcd.md) |
| A standby's disk counted as slow after 200 ms, though a sync now takes two flushes. Tests that wait for no problem at all then never end. | `test_a_host_is_removed_and_added_again` and 1 more in the first, and probably 2 whose message does not say | The limit is 400 ms. |
| The same, probably: copies gave their streams away, and 1.53 times the bytes crossed | `test_resync_keeps_its_progress_while_the_link_flaps`, in the first | The same. Not traced. |
| "still connected" was left out at a lag over 1 s | `test_fenced_site_stays_fenced…`, in the first | Fixed |
| A test indexed a history that had no point yet, or took "0 B moved" for progress | `test_old_points_expire…`, `test_a_half_restored_partner…`, `test_drill_start_does_not_end…` | [Replaced](../reviews/changed-tests.md) |
| A disk that stalls for 1.2 s every 3 s is rightly called slow, or its etcd silent, and the test waits for no problem | 7 in the second, and probably 3 whose message does not say | Nothing: status is true. |
| The source's own disk held a write for 1.29 s, and the limit is 1 s | Chaos seed 13, in the second | Nothing: a write waits for its own disk. |
| A leader on a slow network kept the lead for 60 s; `slowest_shard` was null in one sample | One each, in the second | Not traced |
| Time limits at a load over 400, or a full disk | The rest | Not traced one by one |
