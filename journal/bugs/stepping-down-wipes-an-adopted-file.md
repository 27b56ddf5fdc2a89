# An old owner that stepped down zeroed an adopted file

**Found by** the tester of handovers.

**How it showed.** A volume was adopted while its host was down. The host started, failed again before it served, and its shard was handed over.
When it returned, the file held only zeroes, and nothing was set aside.

**Cause.** A shard lists a new volume before it is cleared to serve. `SteppingDown` kept that list, so `Receiving::take_new_files` took the file
for a copy of the heir's, which the heir had [added blank](adopted-volume-of-a-moved-shard.md).

**Fix.** The heir no longer adds it. And an owner that steps down forgets each adopted volume that it listed after the seal, or whose first copy had not
ended. Its file is then found data again, which only `overwrite-VOLUME` gives up. That also holds against an heir that runs 0.2.0.

**Cost.** An old disk from the time of a volume's first copy needs that word too.

**Test.** `Adoption.SurvivesAnOwnerThatListed…`, `Adoption.AnOldOwnerKeepsItsFile…`.
