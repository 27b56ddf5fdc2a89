#include "rejoin/carry_back.h"

#include <algorithm>
#include <deque>

#include "restore/pull.h"
#include "wire/members.h"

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

// What one site says of the volumes that may be carried back.
struct Account {
  std::set<std::string> returnable;
  std::set<std::string> of_sound_shards;  // Also those that such a shard has never had.
  std::set<std::string> pending;
  std::set<std::string> closed;     // Withheld now, even if they have been attached in between.
  std::set<std::string> undecided;  // Those of shards that may yet have something to say.
};

Account account_of(const config::Config& config, const std::string& site,
                   const admin::Answers& answers, ShardStatus::Phase phase) {
  Account account;
  std::set<std::string> heard_nodes;
  std::set<std::string> ready;
  std::set<std::string> starting;
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    heard_nodes.insert(node);
    for (const ShardStatus& shard : answer.shards()) {
      if (shard.phase() == ShardStatus::STARTING) starting.insert(shard.name());
      if (shard.phase() != phase) continue;
      ready.insert(shard.name());
      account.returnable.insert(shard.returnable_volumes().begin(),
                                shard.returnable_volumes().end());
      if (!shard.returnable_volumes().empty() && config.shards.contains(shard.name())) {
        account.of_sound_shards.merge(admin::volumes_of(config, {shard.name()}));
      }
      account.closed.insert(shard.withheld_volumes().begin(), shard.withheld_volumes().end());
      account.pending.insert(shard.pending_volumes().begin(), shard.pending_volumes().end());
    }
  }
  for (const auto& [name, shard] : config.shards) {
    auto is_heard = [&](const std::string& node) { return heard_nodes.contains(node); };
    const bool are_all_heard = std::ranges::all_of(config.copies_of(shard, site), is_heard);
    if (ready.contains(name) || (are_all_heard && !starting.contains(name))) continue;
    account.undecided.merge(admin::volumes_of(config, {name}));
  }
  return account;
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

Result<std::vector<std::string>> databases_to_carry_back(const config::Config& config,
                                                         const admin::Answers& deposed,
                                                         const admin::Answers& promoted) {
  std::vector<std::string> databases;
  const wire::Epoch& epoch = promoted.highest.epoch();
  // After going back in time, the deposed site's later content is what was not wanted.
  if (epoch.number() != deposed.highest.epoch().number() || epoch.has_back_to()) return databases;
  const std::string& source = epoch.source_site();
  const std::string& old_site = config.other_site(source);
  const Account whole = account_of(config, old_site, deposed, ShardStatus::FENCED);
  const Account withheld = account_of(config, source, promoted, ShardStatus::SERVING);
  std::map<std::string, std::vector<std::string>> volumes_of;  // By database.
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      volumes_of[volume.database].push_back(volume.name);
    }
  }
  for (const auto& [database, volumes] : volumes_of) {
    auto count_in = [&volumes](const std::set<std::string>& names) -> std::size_t {
      return std::ranges::count_if(volumes, [&](const auto& one) { return names.contains(one); });
    };
    auto may_be_withheld = [&](const std::string& volume) {
      return withheld.returnable.contains(volume) ||
             (wire::withholds(epoch, volume) &&
              (withheld.undecided.contains(volume) || withheld.closed.contains(volume) ||
               withheld.pending.contains(volume)));
    };
    if (std::ranges::none_of(volumes, may_be_withheld)) continue;
    if (count_in(whole.returnable) + count_in(whole.undecided) < volumes.size()) {
      if (count_in(whole.returnable) == 0 || count_in(whole.of_sound_shards) < volumes.size())
        continue;
      return fail(
          "nothing was changed: {1} has the last writes to database {0}, but not all of its "
          "volumes, "
          "so it is not carried back. Run `tidemark attach` at {2}, copy the exports VOLUME@stale "
          "of "
          "{1} over it if you want them, and run this again",
          database, old_site, source);
    }
    if (count_in(whole.undecided) + count_in(withheld.undecided) > 0) {
      return fail(
          "nothing was changed: database {} may have to be carried back, and a node of {} that has "
          "it is away or starting. Start it, on an empty disk if need be, and run this again",
          database, count_in(whole.undecided) > 0 ? old_site : source);
    }
    if (count_in(withheld.returnable) < volumes.size() &&
        count_in(withheld.closed) == volumes.size()) {
      return fail(
          "nothing was changed: {1} has database {0} whole, but {2} may have taken writes to it "
          "since the promotion, so it is not carried back. Run `tidemark attach` there, copy the "
          "exports VOLUME@stale of {1} over it if you want them, and run this again",
          database, old_site, source);
    }
    if (count_in(withheld.returnable) < volumes.size() || count_in(withheld.pending) > 0) {
      return fail(
          "nothing was changed: database {0} must be carried back, and {1} does not withhold all "
          "of "
          "it at its present size. Mend {1} and run `tidemark reload`, or give that up with "
          "`tidemark attach`",
          database, source);
    }
    databases.push_back(database);
  }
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
    for (const config::Volume& volume : part.volumes) {
      begin.add_volumes(volume.name);
      (*begin.mutable_sizes())[volume.name] = volume.size;
    }
    TRY(wait_for(await, [&](const auto& done) { part.line.ask(order, {}, done); }));
  }
  // A bad block comes as a mark. To stop at it would leave a mix of two images for good.
  for (Part& part : parts) {
    TRY(wait_for(await, [&](const auto& done) { part.pull.run(done, true); }));
  }
  restore::proto::Request order;
  order.mutable_finish();
  for (Part& part : parts) {
    TRY(wait_for(await, [&](const auto& done) { part.line.ask(order, {}, done); }));
  }
  return {};
}

}  // namespace tidemark::rejoin
