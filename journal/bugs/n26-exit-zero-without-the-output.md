# N26: exit 0 with wrong or lost output

**Who found it.** The tester of clients, and the design review.

**How it showed.** With a site down, `exports` listed names from before a rollback. `config >/dev/full` exited 0. `promote --json 2>/dev/full` printed nothing.

**Cause.** `exports` took a site that is down for a new one. `finish` checked only the JSON document's write. And `fmt::print` throws when a write fails.

**Fix.** `exports` lists nothing for a site where no node answers, and exits 1. `cli/streams` replaces `stdout` and `stderr` with streams
that never fail and remember a loss, so no print can stop a command. `finish` turns exit 0 into 1 if standard output was lost.

**Not chosen.** Asking the standby for a whole site's names: it may have missed a handover. Wrapping each print: the next one would forget to.

**Cost.** `exports` no longer works before a group's first start. The test of `init` counted 800 volumes so, and now has `doctor` count them.

**Tests.** `tests/operate/test_lost_output.py` and `test_exports_lists_no_wrong_uri_while_the_site_is_down`.

**What I missed.** The tester of this fix found that a closed pipe still killed a command that had opened no session, as only that ignored `SIGPIPE`:
`test_a_closed_pipe_kills_no_command`.
