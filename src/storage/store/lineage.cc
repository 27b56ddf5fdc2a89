#include "store/lineage.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr int kRememberedIncarnations = 4096;
constexpr int kMaxIncarnations = 8192;  // While the journal needs them all.

// The number of incarnations that began before `lsn`.
int count_before(const pb::Lineage& lineage, Lsn lsn) {
  const auto& firsts = lineage.first_lsns();
  return static_cast<int>(std::lower_bound(firsts.begin(), firsts.end(), std::to_underlying(lsn)) -
                          firsts.begin());
}

}  // namespace

std::uint64_t writer_up_to(const pb::Lineage& lineage, Lsn end) {
  const int count = count_before(lineage, end);
  return count == 0 ? 0 : lineage.incarnations(count - 1);
}

std::uint64_t newest_incarnation(const pb::Lineage& lineage) {
  return lineage.incarnations().empty() ? 0 : *lineage.incarnations().rbegin();
}

bool is_in_lineage(const pb::Lineage& lineage, const Record& record, const Header& header) {
  return !rule_holds("record-incarnation") ||
         header.is_sealed_for(writer_up_to(lineage, record.end), record.begin);
}

Status begin_incarnation(pb::Superblock& superblock, Lsn lsn, std::uint64_t random) {
  auto& incarnations = *superblock.mutable_lineage()->mutable_incarnations();
  auto& firsts = *superblock.mutable_lineage()->mutable_first_lsns();
  const int kept = count_before(superblock.lineage(), lsn);
  for (auto& [id, birth] : *superblock.mutable_births()) {
    birth.set_void_until(std::min(birth.void_until(), std::to_underlying(lsn)));
  }
  incarnations.Truncate(kept);
  firsts.Truncate(kept);
  while (firsts.size() >= kRememberedIncarnations && firsts[1] <= superblock.checkpoint().lsn()) {
    incarnations.erase(incarnations.begin());
    firsts.erase(firsts.begin());
  }
  if (firsts.size() >= kMaxIncarnations) {
    return fail("the journal holds unapplied records of {} runs, which is the limit", kept);
  }
  incarnations.Add(random | 1);  // Zero means none.
  firsts.Add(std::to_underlying(lsn));
  superblock.set_durable(std::to_underlying(lsn));
  // New also when an incarnation is resumed, so that no frame of the log counts any more.
  const std::string seed = fmt::format("{} {}", superblock.log_key(), random);
  superblock.set_log_key(std::to_underlying(checksum_of(seed)));
  return {};
}

}  // namespace tidemark::store
