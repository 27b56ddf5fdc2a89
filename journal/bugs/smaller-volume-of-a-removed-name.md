# A smaller adopted volume under a removed one's name stopped both standby copies

**Found** by the tester `clients`, in plain use, 3 runs of 3. The group then had no image.

**Cause.** A store lists a removed volume until it is next opened. It dropped that entry for a new volume in its own folder, but took an adopted file for the old volume, which cannot shrink.

**Fix.** The entry is dropped for a smaller adopted file too.

**Test.** `Rebirth.ASmallerAdoptedFileTakesTheNameOfAVolumeThatIsStillListed`, which failed without it.

## While the journal still has the old volume's records

The first fix gave the file their room, which a device cannot be given. A test of that case then showed worse.

| When the name came back with another adopted file | It was | Now |
|---|---|---|
| At a start, smaller | A device stopped the copy. A file took the old volume's writes. | The superblock makes the old records void, up to a position that a truncation lowers. Staging forgets them. |
| At a serving source, within seconds of the removal | Served from the old volume's file | The change waits until the old records have left the journal. |
| At a serving source that had missed the removal | Served from the old volume's file | The node stays on its config, and says to reload once without the volume. |

**Tests.** `Rebirth.ASmallerDeviceTakes…`, `Rebirth.AnAdoptedFileTakesNoRecord…` and `AdoptedNamesake.*`.

**Cost.** One field in the superblock. For a node that missed the removal, see [N1](n01-namesake-after-a-missed-removal.md).
