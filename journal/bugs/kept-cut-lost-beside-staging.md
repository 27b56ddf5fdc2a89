# A restart just after a host was left behind could drop the whole image

**Found** by the simulator's sweeps, in the fixers' runs of seeds 93 and 473: "no disk has kept cut". Seed 5014 with `leave-behind`, `crash-in-disk-operation` and `cut-power` repeated it.

**Cause.** At a start, a copy checks that its kept cut's file covers all that was applied, and took the journal's tail for that. But the tail also passes records that have
only gone to staging, as they do in the 5 s before a host is left behind. Until the next checkpoint, the sound copy then gave its whole image up.

**Fix.** It goes by where the volumes stand.

**Test.** `TwoImages.TheWholeImageOutlastsAKillJustAfterItWasFirstKeptBesideStaging`, which failed without it. Seeds 93 and 473 no longer showed the fault on the commit before this fix,
so that this was their cause is an inference.
