# W28: a listed point could not be promoted, or another was served

One copy of each shard was already enough. Four ways were left.

| Then | Cause | Fix |
|---|---|---|
| The only holder was behind | The promotion refused at once, and the dry run passed | The check waits for it, and so does the choice of owners |
| The only holder was silent | The point before was taken | A time in a gap is refused while any copy is silent |
| A shard was added | Every point was wanted of every shard | A point records its cut's shards. Others are promoted as if detached. |
| A copy was replaced | Its `whole_since_cut` withheld an added volume that the other copy had | The layout at the point decides, unless the volume was restored. Comparing with the copy's oldest point was not enough. |

We thought of withholding any shard that lacks the point. A shard that had lost its history would then pass for a new one.
Points that 0.1.0 stored, and those of groups with over 400 shards, still need every shard.

**Tests.** `Points.*` in `history`. Each row's failed without its fix.

**Cost.** 8 bytes for each shard in a layer's header. With a node away, an operator may have to name the time again.
