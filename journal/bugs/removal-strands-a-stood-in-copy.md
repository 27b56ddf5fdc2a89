# Removing a volume from a stood-in shard left its second copy out of step

**Found** by the tester `core`. It lasted while the host was away, and nothing said why.

**Cause.** Only the owner's hello took a removed volume out of a standby's layout, and a stand-in sends none. The leading copy then greeted its partner with a volume that the config lacks.

**Fix.** A standby's copy takes such volumes out of its layout itself, before it starts.

**Test.** `Reload.BothCopiesFollowTheRemovalOfAVolumeWhoseHostIsStoodInFor`, which failed without it.
