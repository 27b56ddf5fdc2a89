# S15: one unreadable sector kept a shard down

**How it showed.** On 0.1.0, a bad sector in either superblock slot failed the start, though the other slot was sound
(`store.md` 10). So did one in a volume, and in a backlog it stalled the group (`field.md` 8).

**Cause.** Both slots were fetched in one read. The redesign had already made an unreadable block of a volume a bad block.

**Fix.** Each slot is read by itself, without its padding, and written in whole sectors, so that the kernel need not read
the bad one first. The sample that tells a volume by its content skips what cannot be read.

**Test.** `ReadErrors.OneUnreadableSlotOfTheSuperblockCostsNothing`.

**Cost.** None.
