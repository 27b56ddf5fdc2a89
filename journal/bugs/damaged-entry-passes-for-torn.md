# N150: after a power cut, one damaged entry made a snapshot show later bytes

**Found by** reading. The page of the format admitted it.

**How it showed.** The power failed after an entry was synced and the volume overwritten. One bit of that entry then flipped. The start cut it off as torn, and the snapshot showed the new bytes, with no error.

**Cause.** The seal that covered the entry was written, but not synced until the next entry or checkpoint.

**Fix.** `Layer::sync` also syncs the seal, so before the applier overwrites. The damage is then found when it is read, and the other copy is asked. Kept cuts use the same call, and had the same fault.

**Not chosen.** One sync for the entry and its seal: a plain power cut could then keep only the seal, and would pass for damage. Comparing the volume with the entry's checksums: the damage may be in those.

**Cost.** A second flush for each batch of old content, which has up to 16 MiB. Its effect on the lag was not measured.

**Test.** `Recorder.AnEntryThatIsDamagedAfterAPowerCutIsNotTakenForATornOne`.
