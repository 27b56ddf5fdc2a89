# A stall of every standby disk moved a stream to the other copy

**Found by** `StalledStandby.KeepsItsChannelsIfEveryDiskStallsAtOnce`, which is its test, once a change at the source had shifted its timing.

**Cause.** The stall caught the leading copy in a read of what a batch refers to, so it passed nothing on. Its partner owed no answer
and therefore seemed prompt, though its disk hung too. The copy gave way, and the source opened a channel for nothing.

**Fix.** When a read has taken 350 ms, the relay sends an idle partner an empty batch. By the time that the read makes the copy sick, a sound
partner has confirmed it, and a stalled one is no longer prompt.

**Not chosen.** Never counting an idle partner as prompt. A disk that hangs alone in a read would then hold the stream for 2 s.

**Cost.** One sync at the partner for each such read.
