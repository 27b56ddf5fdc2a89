# A refused `promote --image before-rejoin` had rejoined the site

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** With one node of the deposed site away, the command exited 1, but the site was a standby from then on. When the promoted site
returned, it overwrote that site with no order from anybody. `salvage` exited 1, and nothing was carried back. The writes were only in the set-aside folders.

**Cause.** The command ordered the rejoin first, and looked for a whole image afterwards.

**Fix.** It first demands a fenced node with a sound disk for each shard of the promoted cut, and waits up to 30 s for nodes that are still fencing.

**Tests.** `Rejoin.APromotionOfTheOldImageThatLacksANodeRejoinsNothing`, and one more check in `Rejoin.AnOldDiskIsNoPartOfTheOldImage`.

**Left.** A run that is interrupted between its two steps, or whose node fails there, leaves a rejoin that the operator did order. Running it again promotes.
