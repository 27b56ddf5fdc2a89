tidemark_subsystem(USES tm_admin tm_config tm_etcd tm_os tm_pki tm_store TESTS_USE tm_fake)
