tidemark_subsystem(USES tm_base tomlplusplus::tomlplusplus absl::strings)
