# On sixty source machines

The figures are in [the performance page](../docs/performance.md). The peak and the burst ran on
`d639163` with the relay's mid-cycle fix; the power cut ran on `2eb27f6`. Each ran once.

- **A rehearsal** on 6 source machines at a tenth of the rate gave a lag of 97 ms at the median and
  272 ms at p99, with every cut complete. At 60 machines 93% completed at the peak, and 74% over the burst.
- **The run without replication** was 20 s long and came first; its image was not checked.
- **Checking the burst** first timed out: twenty machines fetched the 7 GB record across the shaped
  link. With the shaping off it passed: all 227,710,387 writes, on 800 volumes.
- **In the power-cut run** the shaping was taken off by mistake about 5 s before the link was dropped.
  The lag figures are from before that. The load for the machine that lost power ran on another one,
  over TCP, so that its record survived.
- Lag was sampled apart from the load, so the checker did not audit it in these runs.
