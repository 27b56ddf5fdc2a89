# R4e: a version of a disputed block could go unsaved

**Found** in the redesign's manual, as two limits.

**Cause.** A catch-up between partners replaced adopted blocks unseen. And `before-marks` has one place for each block, so
a version that was mended while a mark for it lay in staging found that place taken.

**Fix.** The first is [part of R1](r01-mark-replaces-good-copy.md). The second version goes to `before-marks.second`.

**Tests.** `Mending.ACatchUpKeepsAnAdoptedVersionThatNoOtherCopyHas`, and
`NamedMarks.ABlockThatIsMendedWhileAMarkForItIsStagedIsKeptToo`.

**Cost.** One more file in `disputed`, rarely.
