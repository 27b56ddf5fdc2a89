# K9: the old source answers after a promotion

**How it showed.** With only the link down, it confirmed 100 of 100 FUA writes after `promote` had returned. Once
fenced, it gave outdated reads under the usual names.

**Cause.** Only the other site's nodes told it of the promotion, and a fenced site kept its export names.

**Fix.** `promote` [fences every node that it reaches](../decisions/way-back.md#fencing-from-the-command), and a fenced site
exports only `VOLUME@stale`.

**Test.** `test_fencing.py::test_promote_fences_a_source_that_only_the_command_reaches`. A source that nobody reaches is
[W33](w33-unconfirmed-source.md).
