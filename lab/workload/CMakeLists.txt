tidemark_subsystem(USES tm_base tm_config tm_os CLI11::CLI11 nlohmann_json::nlohmann_json
                        PkgConfig::libnbd PkgConfig::zstd)
