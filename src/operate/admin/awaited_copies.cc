#include "admin/awaited_copies.h"

#include <algorithm>

#include "wire/images.h"

namespace tidemark::admin {
namespace {

// None if it has not said: it is away, stopped or starting.
std::optional<std::uint64_t> image_cut_on(const std::string& node, const std::string& shard,
                                          const status::Answers& answers) {
  if (!answers.nodes.contains(node)) return std::nullopt;
  if (!is_in_epoch(answers.nodes.at(node), answers)) return 0;
  for (const proto::ShardStatus& copy : answers.nodes.at(node).shards()) {
    if (copy.name() != shard) continue;
    return status::receives(copy) ? std::optional(copy.image_cut()) : std::nullopt;
  }
  return 0;
}

}  // namespace

std::map<std::string, std::string> awaited_copies(const config::Config& config,
                                                  const wire::Epoch& epoch,
                                                  const wire::SiteRecord& record,
                                                  const status::Answers& answers,
                                                  const std::set<std::string>& gone) {
  std::map<std::string, std::string> awaited;
  for (const auto& [name, shard] : config.shards) {
    if (wire::began_with(epoch, name)) continue;
    std::uint64_t best = 0;
    std::string silent;
    for (const std::string& node : config.copies_of(shard, epoch.source_site())) {
      const auto image = image_cut_on(node, name, answers);
      best = std::max(best, image.value_or(0));
      const bool comes_first =
          silent.empty() || node == config::home_of(shard, epoch.source_site());
      if (!image && !gone.contains(node) && comes_first) silent = node;
    }
    const std::uint64_t last = wire::last_commit_with(record, name);  // 0.2.0 noted none.
    if (!silent.empty() && (last == 0 || best < last)) awaited[name] = silent;
  }
  return awaited;
}

}  // namespace tidemark::admin
