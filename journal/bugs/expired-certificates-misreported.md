# Expired certificates gave two false reports (N128)

**Found by** a tester of operations, on real processes.

**How it showed.** With a source node's certificate expired, `status` called its database unserved, though it took writes. And once an etcd member's had expired,
`CertificatesExpire` cleared.

**Cause.** At the source, every silent node counted as down. A certificate's time was taken only from a holder that answered, and an expired one cannot.

**Fix.** A silent node's databases are unconfirmed if nobody stands in for it, and either TLS got as far as a certificate or the standby hears from it. The second is the same fault
by another route: a node that only the command cannot reach. A certificate that is refused as expired counts as having no time left, a node's too. It is no obstacle by itself, as its holder
already counts as silent.

**Cost.** In that state `serving` and `unserved_databases` are null, `site_unserved_databases` is absent, and `--check` says UNKNOWN in place of CRITICAL.

**Left.** With `--local`, or with the standby silent too, a node that does not answer at all still counts as down: nothing tells it from a dead one.

**Tests.** `Outlook.AHostThatOnlyTheCommandCannotReach…`, `Outlook.AHostWithAnExpiredCertificate…`, `Fitness.AnEtcdMemberThatIsRefused…` and `EtcdClient.ACheckupCountsACertificate…`.
