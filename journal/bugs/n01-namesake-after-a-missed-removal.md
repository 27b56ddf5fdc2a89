# N1: an adopted namesake on a host that missed the removal (half open)

**Found by** the tester `break1` (break1-4), 3 of 3. A host was killed, its volume removed, and a file adopted under that name.

## Fixed: the file took the removed volume's writes

The host refused the file. Once the operator vouched for it, as status advised, the journal was replayed into it.

**Cause.** `note_births` voided the old records only if it had seen the volume leave.

**Fix.** c853d0c, made for [another bug](readopted-file-is-zeroed.md), voids them at every later birth. The file needs no mark.

**Test.** `Rebirth.AnAdoptedFileTakesNoRecordThoughTheStoreMissedTheRemoval`, which fails with the `rebirth.cc` of before that commit.

## Open: the host serves the removed volume

A host that hears of no newer config within a second of its start serves on its own. So does one that was only cut off.
It then refuses the new config, and status says "volume … is still the removed one here: reload once without it".
Until then a client of that name gets the removed volume, and by reading, its writes go there. The volume is not listed as unprotected.

The tester's script said WRONG in 1 of 18 runs after the fix, on a busy machine, and its log was not kept. With the other members paused
during the host's start, 1 of 3 did, in the way above. The adopted file was untouched.

**Test.** `test_a_removed_volume_is_not_served_for_its_adopted_namesake`.

**No fix was tried**, for lack of time. A host that has heard nothing cannot know. One that has refused the config could close that export.
