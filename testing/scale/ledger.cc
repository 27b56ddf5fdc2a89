#include "scale/ledger.h"

#include <algorithm>

namespace tidemark::scale {

void Ledger::note_batch(int shard, const ship::proto::Batch& batch, Nanos now) {
  Shard& sender = shards_[shard];
  for (const std::uint64_t offset : batch.pieces().offsets()) {
    sender.is_counted &= offset == sender.shipped++ % kPlaces * kPlaceBytes;
  }
  if (!batch.after().has_cut()) return;
  ShippedCut& cut = cuts_[batch.after().cut().name().time_ns()];
  if (cut.shards++ == 0) cut.first_shipped = now;
  if (!sender.is_counted) return;
  // A new stream goes back to where its copy is, and may name an old cut before it repeats a write.
  sender.is_counted = cut.inside.try_emplace(shard, sender.shipped).first->second == sender.shipped;
}

Ledger::Verdict Ledger::judge(Nanos from, Nanos to) const {
  std::vector<std::vector<Nanos>> first_answer_from;
  for (const Shard& shard : shards_) {
    auto& firsts = first_answer_from.emplace_back(shard.writes.size() + 1, Nanos::max());
    for (std::size_t at = shard.writes.size(); at-- > 0;) {
      firsts[at] = std::min(firsts[at + 1], shard.writes[at].answered);
    }
  }
  Verdict verdict;
  std::map<std::int64_t, Nanos> first_outside;
  for (const auto& [time, cut] : cuts_) {
    Nanos last_inside = Nanos::min();
    Nanos& outside = first_outside[time] = Nanos::max();
    for (const auto& [shard, inside] : cut.inside) {
      if (inside > 0) {
        last_inside = std::max(last_inside, shards_[shard].writes[inside - 1].submitted);
      }
      outside = std::min(outside, first_answer_from[shard][inside]);
    }
    if (last_inside > outside) ++verdict.out_of_order;
    if (cut.first_shipped < from || cut.first_shipped >= to) continue;
    ++verdict.cuts;
    if (cut.shards >= shards_.size()) ++verdict.whole;
    if (cut.inside.size() == shards_.size()) ++verdict.checked;
  }
  for (const Reading& reading : readings_) {
    const auto outside = first_outside.find(reading.committed);
    if (outside == first_outside.end() || outside->second < reading.safe_until) {
      ++verdict.understated;
    }
  }
  return verdict;
}

}  // namespace tidemark::scale
