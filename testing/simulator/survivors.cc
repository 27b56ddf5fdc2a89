#include "simulator/survivors.h"

#include "group/placement.h"
#include "simulator/held_copy.h"
#include "simulator/shape.h"
#include "site/coordinator.h"
#include "wire/record.h"

namespace tidemark::simulator {

Survivors::Survivors(Hosts& hosts) : hosts_(hosts) {
  for (const auto& [site, unused] : hosts.config().sites) {
    auto look = [this, site](const std::string& key, const env::Entry& entry) {
      if (key != site::kRecordKey) return;
      if (const auto record = wire::parse_record(entry.value)) on_record(site, *record);
    };
    hosts.world().etcd(site).on_write(lifetime_.guard(look));
  }
}

void Survivors::on_record(const std::string& site, const wire::SiteRecord& record) {
  const wire::Epoch& epoch = record.epoch();
  const bool is_source = epoch.source_site() == site;
  const bool is_just_promoted = is_source && record.committed().number() == 0;
  if (is_just_promoted && epoch.has_back_to()) return;
  const wire::CutName& cut = is_just_promoted ? epoch.parent_cut() : record.committed();
  if (cut.number() == 0) return;
  // With the standby's commits the source's second copies become local copies, which hold no cut.
  if (!is_source && hosts_.config().source_copies > 1) {
    std::erase_if(seen_, [&](const auto& one) {
      return one.second.epoch == epoch.number() && hosts_.machine(one.first.second).site() != site;
    });
  }
  for (const auto& [name, part] : hosts_.parts()) {
    const config::Shard& shard = hosts_.config().shards.at(part.shard);
    for (const std::string& node : hosts_.config().copies_of(shard, site)) {
      if (is_source && node == group::Placement(hosts_.config(), epoch, shard).owner()) continue;
      if (still_holds(shard.name, node, epoch.number()) || hosts_.is_damaged(node)) continue;
      const auto image =
          read_held_cut(hosts_.machine(node).disk(), folder_of(shard.name), part, cut);
      if (!image || image->empty()) continue;
      Seen& seen = seen_[{shard.name, node}];
      if (seen.epoch <= epoch.number()) seen = {epoch.number(), hosts_.world().now()};
    }
  }
}

bool Survivors::still_holds(const std::string& shard, const std::string& node,
                            std::uint64_t epoch) const {
  const auto seen = seen_.find({shard, node});
  return seen != seen_.end() && seen->second.epoch == epoch &&
         hosts_.swapped_at(node) < seen->second.at && !hosts_.is_damaged(node);
}

bool Survivors::has_image(const std::string& shard, std::uint64_t epoch) const {
  const config::Config& config = hosts_.config();
  if (!config.shards.contains(shard)) return false;
  return std::ranges::any_of(config.sites, [&](const auto& site) {
    return std::ranges::any_of(config.copies_of(config.shards.at(shard), site.first),
                               [&](const auto& node) { return still_holds(shard, node, epoch); });
  });
}

}  // namespace tidemark::simulator
