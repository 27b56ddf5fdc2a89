tidemark_subsystem(USES tm_backlog tm_compare tm_cut tm_bandwidth tm_site tm_dedup tm_store tm_wire
                   PkgConfig::zstd OpenSSL::Crypto
                   TESTS_USE tm_fake)
