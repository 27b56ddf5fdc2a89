# The upgrade refuses an export name that clients use (N95)

**Found by** the tester of the fixes to the store and the owners, on 1b93275c.

**How it showed.** A client used the plain name at a site that 0.2.0 had promoted. After the upgrade it could not reconnect, though nothing had moved.

**Cause.** 0.2.0 took the plain name after the first promotion. The fix that ends this also applies where 0.2.0 made that promotion.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_an_upgrade_keeps_the_name_that_a_client_uses`, expected to fail.
