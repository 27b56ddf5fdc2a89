# Folding, and cycles by reference

## When to fold, and how wide

A range written twice need cross only once, if no cut between the two writes is kept. At first
nothing folded until a journal was half full. Folding inside the journal would need a second index
of extents, so it was not built: a shard that is 64 cuts behind hands its records to the chain.

`tidemark-lab bench burst --overwrite --journal-size 256MiB --duration 30s`: random data at 4/3 of a
30 MB/s link, with 30% of page writes on hot pages. Three runs, five labs at a time on 32 cores. The
patches are in `experiments/backlog/`.

| Variant | Highest lag, s | Backlog at the end, MB |
|---|---|---|
| `fold-late`: only when the journal is half full | 7.97, 7.94, 7.91 | 318 to 320 |
| `fold-8`: cycles of 8 cuts, from 16 behind | 5.52, 5.47, 5.54 | 188 to 191 |
| 32 cuts (0.8 s), from 64 behind (chosen) | 4.94, 5.13, 4.80 | 130 to 142 |
| `fold-256`: 256 cuts, from 512 behind | 7.95, 7.90, 7.92 | 317 to 319 |

The widest never began to fold in 30 s. A longer burst would favour it somewhat, since cycles fold
further anyway once there are 128. The cost of a width is that the image moves in steps of it.

## A chain against a single bitmap

`tidemark-lab bench burst`: 120 s, never overwritten, 8 MiB journals, two runs.

| Variant | Highest lag | Cuts committed up to |
|---|---|---|
| A chain of cycles (chosen) | 32.7 s, 31.8 s | 3,520, 3,552 |
| `single-bitmap` | 119 s, 119 s | 74, 95 |

Both keep the link busy and end with the same backlog. With one set, the image stays where it was
when the journals filled.

## Merges faster than a round trip

With no room to save old content, each overwrite merges the cycles. The next read voided the cursors
of what was in flight, so the acknowledgements counted for nothing and it was sent again. That read
now waits for them. `bench resync --journals 2 --overwrite --save-size 0B`, one run each, at a load
average of 80 to 100:

| | Resync | Sent, against what was written |
|---|---|---|
| Reading at once | 194 s | 322 MB more |
| Waiting | 23 s | 121 MB less |
