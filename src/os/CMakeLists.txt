tidemark_subsystem(USES tm_env tm_config tm_pki Boost::headers OpenSSL::SSL)
