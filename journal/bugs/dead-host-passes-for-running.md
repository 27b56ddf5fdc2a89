# A reload took a host that had just died for running (N132)

**Found by** the case of a replaced host, which gives its node a new address at once, as the manual says. `reload` asked for `--yes` to "cut off east-1, which runs". 0.2.0 did not.

**Cause.** The leader counts a node as running until it has been silent for 3 s.

**Fix.** Without `--yes`, the command rehearses again while its plan has that line, for up to 5 s.

**Cost.** The refusal for a node that does run, and such a dry run, come 5 s later.

**Left.** The *removal* of a node is still refused in those 3 s. Running it again mends that.

**Test.** `ReplacedHost.ThatHasOnlyJustDiedGetsANewAddressUnasked`.
