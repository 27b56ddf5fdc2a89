#include "site/stragglers.h"

#include "base/rules.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

constexpr Nanos kLongestStill = 5s;
// The source makes cuts without a shard only after 2 s, and after an outage some reconnect sooner.
constexpr Nanos kLongestAwaited = 3s;
constexpr Nanos kLongestCutGap = 1s;
// A starved host may go on bringing cuts that no other has, such as those of its own old lead.
constexpr Nanos kLongestInVain = 10s;
// A host on a slow network is part of one cut in many seconds, and must not cost a stall each time.
constexpr Nanos kProbation = 30s;
constexpr Nanos kLongestAwaitedOnProbation = 300ms;
constexpr Nanos kGatheringInterval = 17s;  // A patient cut comes sooner.
constexpr Nanos kLongestGathering = 3s;

}  // namespace

void Stragglers::note_rejoined(wire::ShardId shard, Nanos now) {
  const bool was_gathered = now >= gathers_from_.value_or(Nanos::max());
  shards_[shard].rejoined_at = was_gathered ? Nanos::min() : now;
  gathers_from_.reset();
}

std::vector<wire::ShardId> Stragglers::to_gather(const wire::SiteRecord& record,
                                                 const Offers& offers, Nanos now) {
  if (!record.members().has_whole() || !rule_holds("wait-now-and-then-for-a-late-shard")) {
    gathers_from_.reset();
    return {};
  }
  if (!gathers_from_ || now >= *gathers_from_ + kLongestGathering) {
    gathers_from_ = now + kGatheringInterval;
  }
  std::vector<wire::ShardId> shipping;
  for (const std::uint64_t behind : record.members().whole().left_behind()) {
    const auto offer = offers.find(wire::ShardId{behind});
    if (offer == offers.end()) continue;
    Shard& shard = shards_[offer->first];
    const std::uint64_t next_cut = offer->second->next_cut();
    if (std::exchange(shard.next_cut, next_cut) != next_cut) shard.shipped_at = now;
    if (now >= *gathers_from_ && shard.shipped_at > *gathers_from_ - kLongestGathering) {
      shipping.push_back(offer->first);
    }
  }
  return shipping;
}

std::vector<wire::ShardId> Stragglers::find(const wire::SiteRecord& record, const Offers& offers,
                                            Nanos now) {
  const std::uint64_t lowest = wire::lowest_live_number(record);
  const std::uint64_t committed = record.committed().number();
  const bool has_committed = std::exchange(committed_, committed) != committed;
  // No offer comes while the link is down, so nothing has ended the waits that began before.
  const auto is_still = [now](const auto& entry) {
    return entry.second.progressed_at < now - kLongestStill;
  };
  if (std::ranges::all_of(shards_, is_still) &&
      std::ranges::none_of(offers, [](const auto& entry) { return entry.second->is_full(); })) {
    for (auto& [id, shard] : shards_) shard.awaited_since = shard.in_vain_since = std::nullopt;
  }
  std::vector<std::pair<wire::ShardId, Shard*>> lacking;
  bool do_others_go_on = !rule_holds("leave-behind-only-while-others-go-on");
  for (const std::uint64_t member : record.members().shards()) {
    const wire::ShardId id{member};
    Shard& shard = shards_[id];
    const auto found = offers.find(id);
    const proto::Offer* offer = found == offers.end() ? nullptr : found->second;
    const auto progress =
        offer != nullptr ? std::pair(offer->last_cut(), offer->work()) : shard.progress;
    if (has_committed || progress.second != shard.progress.second) shard.in_vain_since.reset();
    if (std::exchange(shard.progress, progress) != progress || !shard.progressed_at) {
      shard.progressed_at = now;
      shard.awaited_since.reset();
    }
    if (offer == nullptr || offer->cuts().empty() || offer->cuts().rbegin()->number() < lowest) {
      lacking.emplace_back(id, &shard);
      continue;
    }
    shard.awaited_since.reset();
    do_others_go_on |= !offer->is_falling_behind() &&
                       (offer->is_full() || now - *shard.progressed_at < kLongestCutGap);
  }
  std::vector<wire::ShardId> stragglers;
  for (const auto& [id, shard] : lacking) {
    for (std::optional<Nanos>* since : {&shard->awaited_since, &shard->in_vain_since}) {
      *since = do_others_go_on ? std::optional(since->value_or(now)) : std::nullopt;
    }
    const bool is_in_vain = now - shard->in_vain_since.value_or(now) >= kLongestInVain;
    const Nanos awaited = now - shard->awaited_since.value_or(now);
    const bool is_due =
        shard->rejoined_at > now - kProbation
            ? awaited >= kLongestAwaitedOnProbation
            : awaited >= kLongestAwaited && now - *shard->progressed_at >= kLongestStill;
    const bool loses_ground = offers.contains(id) && offers.at(id)->is_falling_behind();
    if (is_due || is_in_vain || (loses_ground && do_others_go_on)) stragglers.push_back(id);
  }
  return stragglers;
}

}  // namespace tidemark::site
