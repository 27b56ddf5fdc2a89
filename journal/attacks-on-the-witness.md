# Attacks on the witness

By someone who wrote none of it. The aim was to make both sites serve, or to cause a needless stop
or promotion. Times are from a shared machine.

## The simulator

`--with witness` and `--with automatic-promotion` add `testing/simulator/third_place.cc` to a run's
other faults and commands. So does one in ten of the seeds above 200, by a generator of its own.

- The witness is down, slow, flaky, stale, emptied or put back. Any of the six ways between the
  three places is cut. The source loses power, hangs or is suspended. Boot clocks drift by 124 ppm.
- Operators promote with and without the witness, and set and unset `promote_after`.
- A refusal, an announcement or a new epoch at the witness is often followed by another strike.

`referee.cc` checks that no request succeeds in an epoch once one has in a later epoch, and that a
node which reaches the witness is fenced within 5 s. A wait is excused only if both the witness and
the standby were lost, or a promotion had a reason. Runs also check the recovery point, the bound on
the lag, and that a lost site is replaced within `promote_after` + 10 s.

Two things excuse a double answer: `--without-witness`, and a witness that is put back to before a
promotion while no promoted node reaches it.

| Rule removed | Noticed, among seeds 1 to 30 |
|---|---|
| `answer-under-the-sites-lease` | Seed 1: both sites answer |
| `the-witness-fences` | Seed 1: not fenced after 5 s |
| `outwait-the-sites-lease` | Seed 1, but as a stalled request |
| `self-promotion-bounds-the-lag` | No |

The other rules of `src/witness` were not removed under random runs.

## Real processes

| Attack, with `promote_after` at 3 s | Outcome |
|---|---|
| Link down, and each member of the witness paused for 11 s | No write waited over 0.03 s |
| Witness paused, and also a standby node or etcd member | The same |
| Source paused, and woken with no link and no witness | Promoted after 7.95 s; the old source answered nothing |
| Then the witness put back, and the old source let through to it | That was fenced, and answered nothing. The promoted site stopped, having neither a standby nor a witness that counts. |

## Found

- **A reload that added a standby node during an automatic promotion left both sites down.** The
  epoch had one consent, and the new config asked for two. Found by a seed.
- **A pause of the witness for 5 s, after the source had died, barred the promotion for good.** The
  silence was counted afresh, so the image seemed too old. Found by reading, and seen on real processes.
- **Open: a source whose clocks stand still, as in a frozen virtual machine, uses up its lease when
  it wakes.** Cut off, it answers beside the promoted site for under 4 s. Only a round trip for each
  write could prevent that. `CutOffSource.UsesUpItsLeaseIfItsClocksStoodStill` shows it, and random
  runs leave such freezes out.

## Wrong guesses

Of the first 120 seeds 31 failed. Those that were traced were the test's fault: its operator
restarted the site that was to stay dead, and it excused neither the wait that an operator's
promotion causes nor that of a promoted site for its first lease, which took over 1 s with a
witness 60 ms away. And after `--without-witness` it did not reload, as the status asks.
