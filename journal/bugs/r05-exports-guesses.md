# `exports` guesses the names of a silent node's volumes

**How it showed.** A promise check saw it exit 0 with a URI that was then refused, when the owner was slow to answer.

**Cause.** Only the owner tells a volume's life, and silence passed for "none". A longer wait had made that rarer.

**Fix.** The standby is asked in its place. If it cannot tell, the shard is left out, and the exit code is 1. Plain names on
the home nodes are listed only if no node of the site has even taken the call, as before the first start.

**Test.** `test_exports_guesses_no_name_for_a_silent_owner` in `tests/hosts/test_silent_nodes.py`. It failed before.

**Cost.** With a dead host and no standby, `exports` exits 1 unless `--node` names another.

**Left open.** Just after a restore that lost writes, the standby may still know the earlier name. That one is refused.
