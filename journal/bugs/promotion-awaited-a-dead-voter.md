# N265: a promotion waited for a vote of the dead site

**How it showed.** With `source_copies = 2` and two standby nodes, `promote` exited 1 after 40 s whenever the promoted cut lacked a shard, because it was left behind or detached.
That shard said that it "waits for east-0 to vote on who owns it". With three standby nodes it did so if one was down. Nothing was lost. The promise check found it on real processes, and 0.2.1 does not have it.

**Cause.** An owner that may have an heir must win a vote before it answers. A shard that was just promoted is excused, since nobody has served it in that epoch.
But a shard that the cut lacks takes on its configured volumes first, and then started like any other. Its voters were blank in the new epoch, so it needed all three, and in a site of two the third is in the other site.

**Fix.** The process that promotes a shard notes that the epoch names it as the first owner, and the shard's first start uses that note up, by either route. The check for an old disk is unchanged.

**Test.** `Detach.APromotionAwaitsNoVoteOfTheDeadSite`.
