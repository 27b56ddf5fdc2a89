# L10: commands exited 0 without doing what was asked

**Cause.** Both `promote` and `drill start` may be run again, and took any earlier run for their own.

| Command | Before | Now |
|---|---|---|
| `promote --at` another time, once promoted | "Already promoted", at the other cut | Fails. The epoch records the span of times that named its point, as the history that could tell is gone. |
| `promote --image` another image, once promoted | The same | Fails. The epoch records whether it took the newest of two. |
| `drill start` beside a drill that was written to | Listed it | Fails. `drill exports` lists it. |
| `drill start` beside an unwritten drill of an older cut | Listed it | Replaces it, unless the source has written nothing since. |

The other commands were read for the same fault: `switchover`, `rejoin`, `restore`, `salvage`, `verify`, `reload`, `detach`, `attach`, `limit`, `exports`, `init` and `certs`.
Where they exit 0 without acting, the state that was asked for already holds.

**Not chosen.** Refusing every time once the site is promoted: a promotion that ran out of patience is finished by the same command line.
An age such as "10min ago" may have moved on to another point by then. That fails, and names the cut to finish with.

**Tests.** `test_a_second_promotion_fails_unless_it_asks_for_the_same`, `test_a_forgotten_drill_does_not_pass_for_the_present`,
`test_a_drill_is_frozen_writable_repeatable…`.
