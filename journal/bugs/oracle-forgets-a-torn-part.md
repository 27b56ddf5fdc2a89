# The oracle forgot that a part of a cut was half rolled back

**Showed:** seed 9642 `--with moves` ended with "cut 365 gives s3.data a content that the source never had". The volume was amid a rollback at that cut, and no drill or snapshot had offered it.

**Cause:** the oracle's own. It judges a committed cut again when a shard may have joined it, and then adds the contents that it knew before. This time no disk showed the part,
so its blend came back without the note that it was one. The next view of *another* part of that cut then failed.

**Fix:** a part that no disk shows any more stays torn, and lacking. So a drill that shows it, or a status that calls it protected, is still reported.

**Test:** the seed passed with this change alone. Seeds move with the code, so there is no lasting one.
