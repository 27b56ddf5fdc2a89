tidemark_subsystem(USES fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
