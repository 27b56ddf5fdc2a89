# A smaller adopted volume under a removed one's name stopped both standby copies

**Found** by the tester `clients`, in plain use, 3 runs of 3. The group then had no image.

**Cause.** A store lists a removed volume until it is next opened. It dropped that entry for a new volume in its own folder, but took an adopted file for the old volume, which cannot shrink.

**Fix.** The entry is dropped for a smaller adopted file too. If the journal still has the old volume's records, the file is given their room, as one in the folder is.

**Test.** `Rebirth.ASmallerAdoptedFileTakesTheNameOfAVolumeThatIsStillListed`, which failed without it.

**Left.** Read, not run: a device cannot be given that room. So the manual's minute between removing a volume and reusing it matters there.
