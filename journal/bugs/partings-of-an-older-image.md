# A promotion skipped the partings of an older image, and called an incomplete database whole

**Found** by reading, and then by the tests below.

| It showed as | Cause | Fix |
|---|---|---|
| After `--image whole` of copies that had fallen behind, a detached host's split database was of two moments, and its kept cut was gone. | `as_of` dropped the record's partings, and the promotion chose none. | It keeps those up to that image. |
| `promote` said "whole at cut N" of a database whose first copy was incomplete then. | It said so of every parting. | Each owner lists what it has whole at that cut. Any other database "may be incomplete". |

**Tests.** `TwoImagesOnTwoNodes.AnOlderImageHasADetachedHostsDatabaseOfOneMoment` and `test_a_parted_database_is_not_called_whole_if_a_first_copy_was_not`.

**Cost.** A run that only finishes a promotion, or meets nodes of an earlier version, calls no database whole.
