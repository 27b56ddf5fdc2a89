# K3: a rejoin overwrites the only copy

**How it showed.** After a disaster during the first copy of an adopted volume, `salvage` and `rejoin --yes` reported
success, and 48 of its 64 MiB existed nowhere.

**Cause.** The salvage listed only what had been in the journal, and the rejoin put the partial volume over the whole
one.

**Fix.** A withheld database is carried back first, and each node [sets aside](../decisions/way-back.md) what the promoted site
lacks.

**Test.** `test_return_trip.py::test_a_disaster_during_the_first_copy_of_an_adopted_volume_loses_none_of_it`.
