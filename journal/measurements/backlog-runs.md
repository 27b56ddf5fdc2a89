# Measuring bursts and outages

[Another page](figures-of-earlier-builds.md#bursts-and-outages) has the figures. This is how they came about, and what they do not show.

- The first run of `bench burst` showed a link that was 99% busy and a lag of 0.84 of the burst.
  Link use alone proves nothing; the report now puts bytes carried beside bytes sent. See pacing.md.
- The lag is the highest that the standby reported, sampled every 10 ms, and each run ends with a
  failover. The checker's own figure for the loss was within 0.7 s of it in every 120 s burst.
- The bursts, the variants and the latency runs are of commit cae66e0, with up to six labs at once
  (one for latency), before mirrors existed. The 120 s bursts have two runs and not three: the third
  shared a time limit with a longer scenario and was cut off.
- Repeating it on a machine with a load average of 46 to 81 gave lags of 0.18 and 0.19, below the
  floor. The writers had fallen up to 56 s behind and offered 32 to 34 MB/s, so those runs are void.
- The strict resync and the late promotion ran once each on that busy machine, where writes took
  1.5 s at p99. They held their rate. The kill left 20 writes unanswered and 174 unsent, and stopped
  the recovery point until the restarted node's merged cycle had crossed.
- Repeated work is all bytes sent, before compression, less all bytes written. The killed node's
  counter is read just before, and all that the link carried meanwhile is added, so it errs upwards.
- Each promotion ends its lab, so early, midway and late are three runs. That an image is never
  older than one reported before is checked by the audit of every lag sample in its own run.
- With 512 MiB journals the backlog fits, but it goes by reference anyway once 64 cuts behind. Kept
  in the journal (the `fold-late` variant, 30 s) the lag was 0.263 to 0.265.
- With two copies at the standby (35a571d), `resync --kill-at 0.5 --journals 10` ran
  once, at half the usual outage and a load average of 21 to 55: 1.01 GB drained in 484 s, the link
  was 97.4% busy, and the kills repeated at most 15.5 MB, or 1.5%. The checker passed.

## Open

The added latency on a disk misses 1 ms. Suspects, none tested: the standby on the same disk; the
chain's log sync, at the first read of each cycle and at each checkpoint; holds for cuts. The next
step is the same run with the standby on another disk.

With two copies at the standby, the test of a flapping link with no save space fails in about one
run in five, having sent 71 to 84 MB where 39 is usual. In the failing run whose logs we read, the
source came back to the other copy after each flap. That rewinds the chain to the copy's last whole
cycle, so the progress inside one large merged cycle is lost. The image stays right.
