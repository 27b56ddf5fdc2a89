# `promote` of a deposed site that had not heard exited 0, and called the real source fenced

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** `west` was promoted with the link down, and `east` restarted unheard. An operator who reached both ran `promote --site east --yes`.
It said that `east` took writes and that `west` was fenced. Both took writes, and `east` was fenced when the link returned.

**Cause.** The command took a site that calls itself the source for a promotion to finish, and only checked that the other site answered.

**Fix.** It looks at the other site first. If that has a later epoch with an operator's warrant, it hands that epoch to this site, as `status` does, and fails.
Of a standby it says that it is one, not that it is fenced.

**Test.** `test_promote_refuses_a_source_that_has_not_heard_that_it_is_deposed`.

**Cost.** A repeated `promote` waits for the other site's answer, or for its time limit, before it gives its order and not beside that.
