# N52: a config that etcd would never take

**Who found it.** The tester in the field.

**How it showed.** At 1.7 MB, `--dry-run` passed, and each `reload` said "run this again".

**Cause.** An edition goes to etcd in one request, and etcd takes 1.5 MiB.

**Fix.** `group::check_fits_etcd` refuses by the edition's size, in a dry run too. A new group's leader reports it as a problem.

**Not chosen.** Compressing it, which changes a format for files far larger than 800 volumes need.

**Tests.** `tests/config/test_large_config.py`. The first start has no test.
