#include "rejoin/carry_back.h"

#include <algorithm>
#include <deque>

#include "restore/pull.h"

namespace tidemark::rejoin {
namespace {

using admin::proto::ShardStatus;

constexpr Nanos kPinPatience = 20s;

// The volumes of one shard that are carried back.
struct Part {
  Part(env::Env env, const std::string& shard, const std::string& to, const std::string& from,
       std::vector<config::Volume> carried, restore::Meter& meter)
      : volumes(std::move(carried)), line(env, shard, to), pull(env, line, from, volumes, meter) {}

  std::vector<config::Volume> volumes;
  restore::SourceLine line;
  restore::Pull pull;
};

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
  std::deque<Part> parts;
  for (const auto& [name, shard] : config.shards) {
    std::vector<config::Volume> volumes = shard.volumes;
    std::erase_if(volumes, [&](const config::Volume& volume) {
      return std::ranges::count(databases, volume.database) == 0;
    });
    if (volumes.empty()) continue;
    if (!promoted.node_of_shard.contains(name) || !deposed.node_of_shard.contains(name)) {
      return fail("shard {} is not ready in both sites: run this again", name);
    }
    Part& part = parts.emplace_back(env, name, promoted.node_of_shard.at(name),
                                    deposed.node_of_shard.at(name), volumes, meter);
    history::proto::Request pin;
    pin.mutable_pin()->set_as_applied(true);
    TRY(wait_for(await, [&](const auto& done) {
      history::ask_all(part.pull.lines(), pin, kPinPatience,
                       [done](const auto& answers) { done(history::check_all(answers)); });
    }));
  }
  // All are held before any changes, so `attach` finds no database half carried back.
  for (Part& part : parts) {
    restore::proto::Request order;
    restore::proto::Begin& begin = *order.mutable_begin();
    begin.set_epoch(promoted.epoch.number());
    begin.set_only_if_unattached(true);
    part.pull.announce_in(begin);
    for (const config::Volume& volume : part.volumes) begin.add_volumes(volume.name);
    TRY(wait_for(await, [&](const auto& done) { part.line.ask(order, {}, done); }));
  }
  for (Part& part : parts) TRY(wait_for(await, [&](const auto& done) { part.pull.run(done); }));
  restore::proto::Request order;
  order.mutable_finish();
  for (Part& part : parts) {
    TRY(wait_for(await, [&](const auto& done) { part.line.ask(order, {}, done); }));
  }
  return {};
}

}  // namespace tidemark::rejoin
