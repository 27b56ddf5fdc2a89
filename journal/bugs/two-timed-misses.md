# N266 and N267: two promised times that a busy machine misses

Both showed in CI's timed labs, while the machine's host took about a tenth of its processor time. Neither is fixed. In each test the assertion of the time alone may fail, and the other checks hold.

**N266.** With its leader paused, a site's mail was back after 7.04 and 7.16 s in two runs of CI. In calm such outages took [5.3 to 6.0 s](tests-that-fail-now-and-then.md), and on starved cores one took 9.3.
In the second run the shard was handed over 4.7 s after the takeover began, and its clients came 1.3 s after that. By reading, `exports` waits up to 1 s for the silent node in each round.
To try: let it answer as soon as every shard has a node that serves it. The tests still fail at 14 s, and the simulator holds the promised time.

**N267.** A host that wrote a third of 18 MB/s was parted from its two peers. Its shard was left behind and caught up twice. The third time it stayed behind for over 26 s, and the lag passed 30 s.
The leader kept saying that no cut had completed for long, and late in the run a standby node called its disk slow. The cause is not traced. The run of CI before had passed this test.
