#include "simulator/tails.h"

#include "wire/pack.h"

namespace tidemark::simulator {

Tails::Tails(Hosts& hosts) : hosts_(hosts) {
  for (const auto& [name, site] : hosts.config().sites) {
    hosts.world().etcd(name).on_write(lifetime_.guard(
        [this](const std::string& key, const env::Entry& entry) { on_write(key, entry); }));
  }
}

void Tails::on_write(const std::string& key, const env::Entry& entry) {
  if (!key.starts_with(mirror::kKeyPrefix)) return;
  const auto shard_key = wire::unpack<mirror::ShardKey>(entry.value).value_or(mirror::ShardKey{});
  if (!shard_key.tails().empty()) last_with_tails_[key] = shard_key;
  for (const mirror::proto::TailName& tail : shard_key.tails()) {
    if (known_.insert(tail.id()).second)
      newest_named_at_[{key, tail.node()}] = hosts_.world().now();
  }
}

bool Tails::is_lost(const std::string& shard, const std::string& node) const {
  const auto named_at = newest_named_at_.find({mirror::key_of(shard), node});
  return named_at != newest_named_at_.end() &&
         (!hosts_.config().nodes.contains(node) || hosts_.swapped_at(node) >= named_at->second);
}

bool Tails::has_lost_one_of_the_last(const std::string& shard) const {
  const auto last = last_with_tails_.find(mirror::key_of(shard));
  return last != last_with_tails_.end() &&
         std::ranges::any_of(last->second.tails(),
                             [&](const auto& tail) { return is_lost(shard, tail.node()); });
}

}  // namespace tidemark::simulator
