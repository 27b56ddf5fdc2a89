#include "repair/copy.h"

#include <algorithm>

#include "base/rules.h"
#include "base/zeroes.h"
#include "ship/layout.h"

namespace tidemark::repair {

std::uint64_t Copy::whole_size(VolumeId volume) const {
  const ship::proto::Layout* layout = standing().serving;
  if (layout == nullptr) return 0;
  for (const ship::proto::Volume& listed : layout->volumes()) {
    if (volume_id(listed.name()) != volume || !listed.has_whole_from()) continue;
    return std::min(ship::size_of(listed), store.volume_size(volume).value_or(0));
  }
  return 0;
}

std::optional<Lsn> Copy::received(std::uint64_t epoch) const {
  const ship::proto::Progress* progress = standing().received;
  if (progress == nullptr || progress->epoch() != epoch || !ship::is_exact(*progress)) return {};
  return Lsn{progress->exact().lsn()};
}

bool Copy::is_of_this_history(const proto::Reply& reply, Lsn since) const {
  auto is_ours = [&](const wire::Position& held) {
    return Lsn{held.lsn()} >= since && store.has_in_history(ship::from_wire(held));
  };
  return !reply.held().empty() && std::ranges::all_of(reply.held(), is_ours);
}

void Copy::drop_changed(const Extent& range, Row& row, Lsn since) const {
  if (!rule_holds("mend-around-new-writes")) return;
  for (const Extent& changed : store.changed_since(range, since)) {
    const std::uint64_t end = changed.end() - range.offset;
    for (std::size_t i = (changed.offset - range.offset) / store::kBlockBytes;
         i * store::kBlockBytes < end; ++i) {
      row[i].clear();
    }
  }
}

// Clients have the journal's room first.
bool Copy::is_adopted(VolumeId volume) const {
  const auto found = config.shards.find(shard);
  return found != config.shards.end() &&
         std::ranges::any_of(found->second.volumes, [&](const config::Volume& one) {
           return volume_id(one.name) == volume && one.paths.contains(node);
         });
}

bool Copy::has_room_for(std::uint64_t bytes) const {
  return store.has_room(store.capacity() / 8 + bytes, 1);
}

bool Copy::rewrite(const Extent& range, Row row, Lsn since) const {
  drop_changed(range, row, since);
  const std::uint64_t size = whole_size(range.volume);
  const Lsn before = store.head();
  for (std::size_t first = 0, end = 0; first < row.size(); first = std::max(end, first + 1)) {
    const bool is_zero = is_zeroes(row[first]);
    Bytes run;
    for (end = first; end < row.size() && !row[end].empty() && is_zeroes(row[end]) == is_zero &&
                      run.size() + row[end].size() <= store::kMaxRecordPayload;
         ++end) {
      run += row[end];
    }
    const std::uint64_t offset = block_of(range, first).offset;
    if (offset >= size || !has_room_for(run.size())) break;
    run.resize(std::min(run.size(), size - offset));
    if (run.empty()) continue;
    is_zero ? store.append_zero({range.volume, offset, run.size()})
            : store.append_write(range.volume, offset, run);
  }
  return store.head() > before;
}

}  // namespace tidemark::repair
