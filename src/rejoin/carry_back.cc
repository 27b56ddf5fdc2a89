#include "rejoin/carry_back.h"

#include <algorithm>

#include "restore/pull.h"

namespace tidemark::rejoin {
namespace {

using admin::proto::ShardStatus;

constexpr Nanos kPinPatience = 20s;

std::set<std::string> returnable_volumes(const admin::Answers& answers, ShardStatus::Phase phase) {
  std::set<std::string> volumes;
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    for (const ShardStatus& shard : answer.shards()) {
      if (shard.phase() != phase) continue;
      volumes.insert(shard.returnable_volumes().begin(), shard.returnable_volumes().end());
    }
  }
  return volumes;
}

template <typename Start>
Status wait_for(const admin::Desk::Await& await, Start start) {
  Status outcome;
  await([&](const std::function<void()>& done) {
    start([&outcome, done](const auto& result) {
      if (!result) outcome = std::unexpected(result.error());
      done();
    });
  });
  return outcome;
}

}  // namespace

std::vector<std::string> databases_to_carry_back(const config::Config& config,
                                                 const admin::Answers& deposed,
                                                 const admin::Answers& promoted) {
  const wire::Epoch& epoch = promoted.highest.epoch();
  // After going back in time, the deposed site's later content is what was not wanted.
  if (epoch.number() != deposed.highest.epoch().number() || epoch.has_back_to()) return {};
  const std::set<std::string> whole = returnable_volumes(deposed, ShardStatus::FENCED);
  const std::set<std::string> withheld = returnable_volumes(promoted, ShardStatus::SERVING);
  std::set<std::string> others;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!whole.contains(volume.name) || !withheld.contains(volume.name)) {
        others.insert(volume.name);
      }
    }
  }
  std::vector<std::string> databases;
  std::ranges::set_difference(admin::databases_with(config, withheld),
                              admin::databases_with(config, others), std::back_inserter(databases));
  return databases;
}

Status carry_back(env::Env env, const admin::Desk::Await& await, const config::Config& config,
                  const admin::SiteStatus& deposed, const admin::SiteStatus& promoted,
                  const std::vector<std::string>& databases, std::uint64_t rate) {
  restore::Meter meter{.rate = rate};
  for (const auto& [name, shard] : config.shards) {
    std::vector<config::Volume> volumes = shard.volumes;
    std::erase_if(volumes, [&](const config::Volume& volume) {
      return std::ranges::count(databases, volume.database) == 0;
    });
    if (volumes.empty()) continue;
    if (!promoted.node_of_shard.contains(name) || !deposed.node_of_shard.contains(name)) {
      return fail("shard {} is not ready in both sites: run this again", name);
    }
    restore::SourceLine line(env, name, promoted.node_of_shard.at(name));
    restore::Pull pull(env, line, deposed.node_of_shard.at(name), volumes, meter);
    history::proto::Request pin;
    pin.mutable_pin()->set_as_applied(true);
    TRY(wait_for(await, [&](const auto& done) {
      history::ask_all(pull.lines(), pin, kPinPatience,
                       [done](const auto& answers) { done(history::check_all(answers)); });
    }));
    restore::proto::Request order;
    order.mutable_begin()->set_epoch(promoted.epoch.number());
    pull.announce_in(*order.mutable_begin());
    for (const config::Volume& volume : volumes) order.mutable_begin()->add_volumes(volume.name);
    TRY(wait_for(await, [&](const auto& done) { line.ask(order, {}, done); }));
    TRY(wait_for(await, [&](const auto& done) { pull.run(done); }));
    order.mutable_finish();
    TRY(wait_for(await, [&](const auto& done) { line.ask(order, {}, done); }));
  }
  return {};
}

}  // namespace tidemark::rejoin
