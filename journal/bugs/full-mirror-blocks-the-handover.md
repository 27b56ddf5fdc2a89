# A mirror with a full disk still counted (N55)

**Found by** the tester of guards.

**How it showed.** With the second mirror's disk full, `status` was clean. The owner was then lost, its shard was not handed over, and the whole image stalled.

**Cause.** A takeover fences every tail, and a fence saves it. The keeper looked at its disk only for a tail that had gone to files.

**Fix.** `mirror::FenceRoom` looks each second for room to save the tails, and writes a small file every 5 s. A keeper with no room, or no such write for 15 s,
complains in its answers, to pings too. The owner takes another neighbour, or goes alone and says so.

**Rejected.** A fence in memory alone: a stand-in may ship records that the owner's disk lacks, and the owner must get them back. A reserved file: up to 96 MiB on each
host, and no help with a disk that hangs or is read-only.

**Cost.** One small synced file every 5 s on each source host. In a site of three, one full disk leaves the other hosts' shards unmirrored, as `status` then says.

**Tests.** `UnfitNeighbour.*`.
