pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(nfqueue REQUIRED IMPORTED_TARGET libnetfilter_queue)
tidemark_subsystem(USES tm_base tm_config tm_pki tm_workload CLI11::CLI11 PkgConfig::libnbd
                        nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus
                        PkgConfig::fuse PkgConfig::nfqueue)
tidemark_program(tidemark-lab)
target_link_libraries(tidemark-lab tm_bench)
