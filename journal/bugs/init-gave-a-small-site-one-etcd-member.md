# `init` gave a site of one or two hosts a single etcd member (U1, K10, U8)

**Who found it.** The audit of the open bugs, by reading.

**How it showed.** In a default site of two hosts, the loss of the first stopped all commits. And that host was its own witness: once its partner was away,
it answered on the receipts of an etcd on its own disk, so a reset to a snapshot lost those writes unnoticed. A site of one machine had no witness at all.

**Cause.** With fewer than three hosts, `init` chose one member and said nothing.

**Fix.** `init` refuses such a site, unless `--source-etcd` or `--standby-etcd` names the members. They need not be nodes. Running groups are unchanged.

**Cost.** A script that makes a small group needs those options.

**Test.** Two cases of `test_init_refuses_a_bad_plan_and_leaves_nothing`.
