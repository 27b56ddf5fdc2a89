# N1: an adopted namesake on a host that missed the removal

**Found by** the tester `break1` (break1-4), 3 of 3. A host was killed, its volume removed, and a file adopted under that name.

## Fixed: the file took the removed volume's writes

The host refused the file. Once the operator vouched for it, as status advised, the journal was replayed into it.

**Cause.** `note_births` voided the old records only if it had seen the volume leave.

**Fix.** c853d0c, made for [another bug](readopted-file-is-zeroed.md), voids them at every later birth. The file needs no mark.

**Test.** `Rebirth.AnAdoptedFileTakesNoRecordThoughTheStoreMissedTheRemoval`, which fails with the `rebirth.cc` of before that commit.

## Fixed: the host served the removed volume

A host that hears of no newer config within a second of its start serves on its own. So does one that was only cut off.
It then refused the new config, and went on serving the removed volume under that name. The tester's script said WRONG in 1 of 18 runs.
A blank namesake had the same fault until its host heard of it.

**Fix.** A host that has heard nothing cannot know, so `reload` refuses to give a removed name again while the source host that is to serve it is silent.
The nodes name that host in their rehearsal, in the list of those that must run. A node that hears of a later birth all the same, as from
a reload that only older nodes checked, ends that volume's clients and takes no new ones, whether or not it can take the config.

**Not chosen.** Recording in the config who acknowledged the removal: it would spare a host that heard of it and then left, but changes a format,
and that host could not serve the new volume anyway.

**Tests.** `MissedRemoval.*`. With the two calls in `host.cc` taken out, three of its four fail. `AdoptedNamesake.ShowsItsOwnContentThoughItsNodeMissedTheRemoval` is back.

**Cost.** That refusal. It spares a host that the same reload adds, which cannot run before it.
