#include "restore/ended_names.h"

#include <sstream>

#include "status/coverage.h"

namespace tidemark::restore {
namespace {

constexpr const char* kKeyPrefix = "ended-names/";

// One a line.
std::string names_ended_by(const ShardPlan& plan) {
  const bool loses_nothing = plan.is_lost && plan.loses_because.empty();
  std::string names;
  for (const config::Volume& volume : plan.volumes) {
    const auto life = plan.described.lives().find(volume.name);
    if (life == plan.described.lives().end()) continue;
    if (loses_nothing && plan.lives.contains(volume.name)) continue;
    names += status::export_name(volume.name, life->second) + "\n";
  }
  return names;
}

}  // namespace

void note_ended_names(env::Etcd& etcd, const ShardPlan& plan, Callback<Status> done) {
  const std::string names = names_ended_by(plan);
  if (names.empty()) return done({});
  const std::string key = kKeyPrefix + plan.shard;
  etcd.get_latest(
      key, [&etcd, key, names, done = std::move(done)](const Result<env::Entry>& entry) mutable {
        if (!entry) return done(std::unexpected(entry.error()));
        auto on_swapped = [key, done = std::move(done)](const auto& swapped) mutable {
          if (!swapped) return done(std::unexpected(swapped.error()));
          done(*swapped ? Status{} : fail("another restore has changed {}", key));
        };
        etcd.compare_and_swap(key, entry->revision, names, std::move(on_swapped));
      });
}

void read_ended_names(env::Etcd& etcd, Callback<Result<std::set<std::string>>> done) {
  etcd.get_prefix(kKeyPrefix, [done = std::move(done)](const auto& entries) mutable {
    if (!entries) return done(std::unexpected(entries.error()));
    std::set<std::string> names;
    for (const auto& [key, entry] : *entries) {
      std::istringstream lines(entry.value);
      for (std::string name; std::getline(lines, name);) names.insert(name);
    }
    done(std::move(names));
  });
}

}  // namespace tidemark::restore
