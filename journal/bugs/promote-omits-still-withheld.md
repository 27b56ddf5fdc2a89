# `promote` did not name a database that was still withheld

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** A database stayed withheld through a rejoin. The next `promote` spoke of "every volume", and that database refused its clients.

**Cause.** The plan named only what this promotion would withhold.

**Fix.** It also names what is withheld already.

**Test.** `test_the_next_promotion_names_a_database_that_is_still_withheld`.
