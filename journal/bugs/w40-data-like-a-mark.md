# W40: data that looks like a mark (narrowed, still open)

**Found by** a tester, on 1c67802. A write with 12 bytes that follow from the volume's name and the block's number was answered. The whole
block then read as an error in both sites.

**Cause.** A mark is ordinary content, with a public key.

**Done.** A client's write that holds a cell of a mark fails with `EINVAL`, and changes nothing. So no answered write is lost that way, but
such data still cannot be stored. `Mending.AClientCannotWriteAMarkOverABlock` failed without that. It costs one more pass over each
write, on the loop, which was not timed.

**Why no more.** These were thought through, and none was built.

| Way | Against it |
|---|---|
| An escape, or a stricter form of mark | A block has no spare bit. Every content is some client's, so another would be unstorable, and the code tells which. |
| A secret key | Every copy must have it before it meets a mark, across upgrades, restores and rejoins. Where one lacks it, a mark is served as data: a wrong answer for anyone, in place of an error for crafted bytes. The marks that are stored already would have to stay marks. |
| Marks beside the data | It is the real fix. It changes the journal, staging, the backlog, the link, the history and salvage, each with a migration. |

**Test** of what is open: `AWriteThatLooksLikeAMarkCanBeRead` in `tests/known_bugs`.
