# W1: commands trust an old copy of the config

**How it showed.** With a file from before a reload, `restore` zeroed a grown part, `switchover` lost a host's writes, and
`salvage`, `verify`, `promote` and `exports` skipped it. `certs renew` put an old copy over the operator's.

**Cause.** Each command took the group's shape from its own file.

**Fix.** Since the group holds its config, `Session::open` takes it from the site's nodes. These gaps were left:

- Until the group had accepted a config, as during an upgrade, the file was used. Now the nodes' common file is. If
  theirs differ, a file that lacks a volume of theirs is refused.
- Only the nodes that the file names were asked, and the first answer got 50 ms of rivals. Now the nodes that the answer
  names are asked too, and rivals get 250 ms.
- The sites can hold different configs, and a reload can come during a long command. `verify` and `salvage` now ask
  again before they speak for every volume. `switchover` refuses while either site's cuts cover a shard that it lacks.
- `certs renew` copies no config over an operator's file that was edited, and exits 1.

**Tests.** `tests/config/test_older_files.py`. The tests of the nodes' file and of the renewal failed before. That of the
switchover holds what was already mended. The third gap has no test.

**Not built.** Every status answer could name its node's config, and a survey refuse all answers while a node contradicts
the command. That would also cover a reload during `restore`, `promote` or a drill, and a site whose nodes all begin to
answer only after the command has asked for the config.

**Cost.** A command waits 200 ms longer for a silent node.
