# Under a cap, two writes stop the recovery point (N75)

**Found by** the tester of the core, on dd823161.

**How it showed.** With a cap of 5 MB/s, one shard wrote 4 MB/s. Another wrote 1 MiB, and 512 bytes half a second later. The lag grew for over 35 s,
with no fault. With 4 KiB in place of the 1 MiB it stayed at 0.06 s.

**Cause.** By reading: `Transmitter::may_start_batch` starts four batches before any is charged, so a shard can owe 1 MiB. `bandwidth::share_out` gives
rates by what waits, and knows nothing of that debt. The shard pays it off at some 20 KB/s, and sends nothing meanwhile.

**Fix.** A shard reports its debt. The leader counts that as waiting data, and does not call a shard stuck that is paying one off.

**Not chosen.** Charging each batch as it starts: its packed size is unknown then, and one large record would still leave a debt. Forgiving the debt would pass the cap.

**Test.** `PacingUnderACap.AQuietShardPaysItsDebtAtTheGroupsRate`.
