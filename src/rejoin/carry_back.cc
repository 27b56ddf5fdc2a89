#include "rejoin/carry_back.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "restore/pull.h"
#include "wire/members.h"

namespace tidemark::rejoin {
namespace {

using admin::proto::ShardStatus;
using restore::proto::Carry;

constexpr Nanos kPinPatience = 20s;

// The volumes of one shard that are carried back.
struct Part {
  Part(env::Env env, const std::string& shard, const std::string& to, const std::string& from,
       std::vector<config::Volume> carried, restore::Meter& meter)
      : volumes(std::move(carried)), line(env, shard, to), pull(env, line, from, volumes, meter) {}

  std::vector<config::Volume> volumes;
  restore::SourceLine line;
  restore::Pull pull;
  bool is_committed = false;  // By an earlier run.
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

Result<restore::proto::Reply> ask(const admin::Desk::Await& await, restore::SourceLine& line,
                                  const restore::proto::Request& request) {
  Result<restore::proto::Reply> reply;
  await([&](const std::function<void()>& done) {
    line.ask(request, {}, [&reply, done](Result<restore::proto::Reply> given) {
      reply = std::move(given);
      done();
    });
  });
  return reply;
}

// Volumes that a shard holds for a carry-back.
struct Held {
  restore::SourceLine* line = nullptr;
  std::vector<std::string> volumes;
};

Status install(const admin::Desk::Await& await, std::uint64_t epoch, const std::vector<Held>& all) {
  for (const Carry::Step step : {Carry::CHECK, Carry::COMMIT, Carry::INSTALL}) {
    for (const Held& held : all) {
      restore::proto::Request order;
      order.mutable_carry()->set_epoch(epoch);
      order.mutable_carry()->set_step(step);
      order.mutable_carry()->mutable_volumes()->Add(held.volumes.begin(), held.volumes.end());
      TRY(ask(await, *held.line, order));
    }
  }
  return {};
}

struct Source {
  std::optional<restore::SourceLine> line;
  restore::Standing standing;
};
using Sources = std::map<std::string, Source>;  // By shard.

// One volume that is committed shows that all of its database has crossed.
Status finish_one(const admin::Desk::Await& await, const config::Config& config, Sources& sources,
                  const std::string& database) {
  std::vector<Held> all;
  std::uint64_t epoch = 0;
  for (auto& [name, source] : sources) {
    const restore::Standing& standing = source.standing;
    Held held;
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (volume.database != database) continue;
      if (standing.phase() != restore::Standing::SERVING) return fail("{} does not serve", name);
      const auto mark = standing.committed().find(volume.name);
      if (mark != standing.committed().end() && !mark->second) {
        return fail("not all of volume {} has crossed again", volume.name);
      }
      if (std::ranges::count(standing.half_restored(), volume.name) == 0) continue;
      held.line = &*source.line;
      held.volumes.push_back(volume.name);
      epoch = standing.epoch();
    }
    if (held.line != nullptr) all.push_back(std::move(held));
  }
  return install(await, epoch, all);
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
  if (databases.empty()) return {};
  // What cannot be finished is begun again below.
  std::ignore = finish_carry_backs(env, await, config, promoted);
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
    const auto reply = ask(await, part.line, {});
    TRY(reply);
    if (reply->standing().phase() == restore::Standing::SERVING &&
        !reply->standing().knows_carry()) {
      return fail("{} runs an older version: upgrade it first", part.line.node());
    }
    part.is_committed = !reply->standing().committed().empty();
    history::proto::Request pin;
    pin.mutable_pin()->set_as_applied(true);
    TRY(wait_for(await, [&](const auto& done) {
      history::ask_all(part.pull.lines(), pin, kPinPatience,
                       [done](const auto& answers) { done(history::check_all(answers)); });
    }));
  }
  // All are held before any changes, so `attach` finds no database half carried back. An earlier
  // run's commitment ends first, since it would vouch for what this run has yet to send.
  std::vector<Held> all;
  for (const bool is_committed : {true, false}) {
    for (Part& part : parts) {
      if (part.is_committed != is_committed) continue;
      restore::proto::Request order;
      restore::proto::Begin& begin = *order.mutable_begin();
      begin.set_epoch(promoted.epoch.number());
      begin.set_is_carry_back(true);
      part.pull.announce_in(begin);
      for (const config::Volume& volume : part.volumes) {
        begin.add_volumes(volume.name);
        (*begin.mutable_sizes())[volume.name] = volume.size;
      }
      TRY(ask(await, part.line, order));
      all.push_back({&part.line, {begin.volumes().begin(), begin.volumes().end()}});
    }
  }
  // A bad block comes as a mark, since the deposed site has no other copy of it.
  for (Part& part : parts) {
    TRY(wait_for(await, [&](const auto& done) { part.pull.run(done, true); }));
  }
  return install(await, promoted.epoch.number(), all);
}

Result<std::vector<std::string>> finish_carry_backs(env::Env env, const admin::Desk::Await& await,
                                                    const config::Config& config,
                                                    const admin::SiteStatus& promoted) {
  Sources sources;
  std::set<std::string> committed;
  for (const std::string& name : std::views::keys(config.shards)) {
    Source& source = sources[name];
    if (!promoted.serving_shards.contains(name) || !promoted.node_of_shard.contains(name)) continue;
    source.line.emplace(env, name, promoted.node_of_shard.at(name));
    if (const auto reply = ask(await, *source.line, {})) source.standing = reply->standing();
    for (const auto& [volume, is_whole] : source.standing.committed()) committed.insert(volume);
  }
  std::vector<std::string> databases = admin::databases_with(config, committed);
  Status outcome;
  for (const std::string& database : databases) {
    const Status finished = finish_one(await, config, sources, database);
    if (finished) continue;
    outcome = fail(
        "database {} is part old and part new, and its carry-back cannot be finished: {}. Mend "
        "that and run this again, or run `tidemark rejoin` at the other site",
        database, finished.error().message);
  }
  TRY(outcome);
  return databases;
}

}  // namespace tidemark::rejoin
