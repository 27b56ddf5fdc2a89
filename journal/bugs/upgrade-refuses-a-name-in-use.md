# The upgrade refuses an export name that clients use (N95)

**Found by** the tester of the fixes to the store and the owners, on 1b93275c.

**How it showed.** A client used the plain name at a site that 0.2.0 had promoted. After the upgrade it could not reconnect, though nothing had moved.

**Cause.** 0.2.0 took the plain name after the first promotion. The fix that ends this also applies where 0.2.0 made that promotion.

**Fix.** The life `2` after a promotion, which only earlier releases stored, also opens under the plain name, as in 0.2.0: on a node with no TCP port, until
the volume moves or goes back. That URI has never led to other data. A promotion by this release has its ballot in the life, and ends the name.

**Rejected.** An upgrade step alone: the manual of 0.2.0 said to take URIs from `exports`, which gave this one.

**Cost.** At such a site, as before the upgrade, the name also opens for a client of the old site that somebody leads to this socket.

**Test.** `test_a_prepared_uri_lasts_only_if_the_old_release_promoted`.
