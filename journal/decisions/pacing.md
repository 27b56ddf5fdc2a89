# Pacing: a busy link, a short queue, the oldest cycle first

## The problem

In a burst at 4/3 of the link, for a time D, the lag cannot end below 0.25 D. To get near that, the
link must never idle, nothing may cross twice, and every shard must be equally late.

All runs are `tidemark-lab bench burst`: 12 hosts, 30 MB/s, 35 ms, random data, tmpfs, BBR, 32 cores.

## The window: first by rate, then by queue

The first pacer (commit ea6815b) allowed 2.5 round trips of the highest rate seen in any 100 ms. It
gave that window to shards strictly in order of age, and 2 MiB to each whenever some was left over.

| Pacer | Run | Lag | Link busy | Bytes carried for each byte sent |
|---|---|---|---|---|
| By rate, 8 MiB journals | 40 s | 0.84 D | 99.0% | 0.41: the rest died with its channel |
| By rate, 256 MiB journals | 40 s | 0.82 D | 99.3% | 0.61 |
| By queue, 8 MiB journals | 30 s | 0.267 D | 99.5% | 1.006 |
| By queue, 256 MiB journals | 30 s | 0.263 D | 99.6% | 1.009 |

One run each, at a load average of 30 to 137. A busy link had hidden a collapse: in another run its
queue dropped a quarter of all packets, and channels closed 160 times in about 90 s. Our reading is
that acknowledgements come in a burst after a loss, so a sample can hold a whole window. With a gain
of 2.5 round trips over a sample of 100 ms, the estimate then feeds itself. Blocked sockets also
widen each channel to eight connections, which adds to the loss.

The window now follows the shortest round trip of any shard in each 100 ms. It shrinks by a tenth
while that shows a queue, and grows otherwise. A pure delay rule would yield the link to anyone who
keeps its queue full, so a delay that outlasts twelve cuts of the window becomes the new base. That
is tested against a modelled link only, not against real competing traffic.

After an outage the link took 1.3 s to fill. The first two samples of a new channel had round trips of
72 and 96 ms, because TCP's own window was still small, and the pacer cut its 4 MiB to 0.6. A late sample
no longer counts while the rate is a quarter above any recent one. The link is then full after 0.5 s.

## Who gets the window

Strict order switches each connection on and off, and TCP starts slowly. Shares are now in
proportion to backlog, which by Little's law gives every shard the same delay, and halve for every
eight cuts that a shard is ahead. Both changes went in together, so their gains are not told apart.

| Shares, D = 120 s, 8 MiB journals | Lag, two runs |
|---|---|
| Oldest first (chosen) | 0.272 D, 0.265 D |
| Equal (`experiments/backlog/equal-shares.patch`) | 0.291 D, 0.289 D |

We expected equal shares to be far worse. The likely reason that they are not: a target takes no
more than a journal beyond the oldest cut that it has reported, so small journals hold the quiet
shards back by themselves. Equal shares were not measured with large journals.

## The cap

Rates first followed the windows. But a shard under a cap cannot fill its window, and is granted
only twice what it has in flight, so the oldest shard's part decayed. In the unit test a quiet shard
ran 8,700 cuts ahead. Rates now divide what is in flight, by the same weights.

That failed behind a slow standby, and [they now go by use](unused-shares.md).
