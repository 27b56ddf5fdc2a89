tidemark_subsystem(USES tm_access tm_admin tm_etcd tm_devices tm_node tm_os tm_setup tm_monitor CLI11::CLI11 nlohmann_json::nlohmann_json Boost::headers)
tidemark_program(tidemark)
tidemark_link_for_speed(tidemark)
target_compile_definitions(tm_cli PUBLIC TIDEMARK_VERSION="${TIDEMARK_VERSION}")
