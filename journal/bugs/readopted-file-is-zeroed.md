# A shard that was removed and added again zeroed blocks of its adopted file

**Found by** the tester `operator` (operator-7), in plain use, 7 of 7. Each block that had changed while the file was out of the group was
served and overwritten as zeroes. The standby never protected the volume, while the source said that it did.

**Cause.** Removing a whole shard never takes its volumes out of its store or layout. `note_births` saw the later birth, but for an adopted
file kept the listing, so the old checksums, and cleared `reborn_as`, so the layout kept the old entry and made no first copy.
The changed blocks failed their checksums and were mended, presumably from the standby's blank file.

**Fix.** Every rebirth sets `reborn_as`, so the old layout entry has left. Only a file that the store made is zeroed for it. An adopted file
loses its listing, even if it is the same file, unless the running store never let go of it. The old volume's records are void as a store
opens; a running store waits until they are applied.

**Not chosen.** Refusing the shard's name (built by `images`, not landed): a node that slept through the removal would have stopped.
Replaying the old records into the same file: they would overwrite what was written to it outside the group.

**Test.** `Readoption.*` in `src/cluster/node/tests/rebirth_test.cc`. The tester's scripts say RIGHT.

**Cost.** What a removed shard had not yet applied to the file does not come back with its name, as it never did under another name.
A volume that is added again right after its removal waits for a checkpoint. A standby's adopted file needs consent to be overwritten again.
No format changes.
