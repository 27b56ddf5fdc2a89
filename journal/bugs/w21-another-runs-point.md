# W21: a promotion took the point that an earlier run had named

**How it showed.** `promote --at` failed after the votes. A plain `promote` then printed the newest cut, and went back. The other order did not go back.

**Cause.** The accepted proposal was adopted whole, after the prompt. The same held for `--image`, and for a switchover.

**Fix.** An accepted proposal is repeated only if it goes back to the same cut, is no older than what was shown, and withholds no more.
Otherwise the key's revision is moved, so that the earlier swap cannot land, and the run proposes its own. If either run is without
etcd, the command refuses and names the earlier plan. That alone could block a site for good once the point had expired, so
`--without-history` overrules it. A run that finds the site promoted at another point than its own fails.

**What failed.** Seed 700 of the simulator then blocked a site for good: volumes changed between two like runs without etcd, so the second
withheld less, and no option could bring the first one's list back. A proposal that cannot be called off now stands if it has the same
point and every shard.

**Tests.** `Plan.*` in `history`. The first five failed with the fix taken out.

**Cost.** One more write to etcd after an interrupted run.
