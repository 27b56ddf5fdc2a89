#include "store/unplaced.h"

#include <sstream>

#include "env/faults.h"
#include "env/whole_file.h"

namespace tidemark::store {

Result<Unplaced> Unplaced::open(env::Disk& disk, std::string folder) {
  const auto files = disk.list(folder);
  if (!files && files.error().code != ENOENT) TRY(files);
  Unplaced unplaced(disk, std::move(folder));
  for (const std::string& file : files.value_or(std::vector<std::string>())) {
    std::uint64_t block = 0;
    std::uint64_t sum = 0;
    char dot = 0;
    if (std::istringstream(file) >> block >> dot >> std::hex >> sum) {
      unplaced.names_.emplace(block, BlockSum{sum});
    }
  }
  return unplaced;
}

std::string Unplaced::path_of(const Name& name) const {
  return fmt::format("{}/{}.{:016x}", folder_, name.first, std::to_underlying(name.second));
}

Result<std::optional<Bytes>> Unplaced::read(std::uint64_t block, BlockSum sum) const {
  if (!names_.contains({block, sum})) return std::nullopt;
  auto content = env::read_file(disk_, path_of({block, sum}), kBlockBytes);
  if (!content && content.error().code != ENOENT && !env::is_unreadable_place(content.error())) {
    TRY(content);
  }
  if (!content || block_sum(*content) != sum) return std::nullopt;
  content->resize(kBlockBytes);
  return std::move(*content);
}

Status Unplaced::keep(std::uint64_t block, ByteView content) {
  const Name name{block, block_sum(content)};
  TRY(env::replace_file(disk_, path_of(name), content));
  names_.insert(name);
  return {};
}

// One that stays does no harm.
void Unplaced::forget(std::uint64_t first, std::uint64_t end, std::optional<BlockSum> except) {
  for (auto name = names_.lower_bound({first, {}}); name != names_.end() && name->first < end;) {
    const bool is_gone = name->second != except && disk_.remove(path_of(*name));
    name = is_gone ? names_.erase(name) : std::next(name);
  }
}

}  // namespace tidemark::store
