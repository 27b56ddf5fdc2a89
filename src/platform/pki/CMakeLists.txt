tidemark_subsystem(USES tm_base OpenSSL::Crypto)
