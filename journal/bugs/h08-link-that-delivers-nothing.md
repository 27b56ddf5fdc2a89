# H8: a path that dropped large packets showed no problem

**How it showed.** The case `mtu-black-hole`. Each channel connected, carried nothing, fell silent and was dialled again.

**Cause.** While it was connected, a shard with a backlog passed for catching up.

**Fix.** A sender says for how long nothing that it sent has arrived, across channels that delivered nothing. If that is 5 s for every shard
with a backlog, the stall's cause is the link. The standby alone cannot tell this.

**Test.** `SourceStatus.BlamesALinkThatConnectsAndDeliversNothing`, which failed with the fix taken out.

**Cost.** A link so slow that one batch takes over 5 s gets the same line.
