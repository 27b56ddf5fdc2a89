#include "setup/own_journals.h"

#include <fmt/format.h>

#include <tuple>

namespace tidemark::setup {

// A shard reports its own faults, and must open on a full disk too.
void own_journals(env::Disk& disk, const std::string& data_dir) {
  const auto shards = disk.list(data_dir + "/shards");
  if (!shards) return;
  for (const std::string& shard : *shards) {
    const auto journal =
        disk.open(fmt::format("{}/shards/{}/journal", data_dir, shard), env::OpenMode::kExisting);
    if (journal) std::ignore = (*journal)->allocate({0, (*journal)->size().value_or(0)});
  }
}

}  // namespace tidemark::setup
