#include "rejoin/carry_back.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/rules.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "group/withheld.h"
#include "rejoin/salvage_reader.h"
#include "restore/pull.h"
#include "status/added_since.h"
#include "store/run_ends.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::rejoin {
namespace {

using admin::proto::ShardStatus;
using restore::proto::Carry;

constexpr Nanos kPinPatience = 20s;
// Of a volume. With more, its last writes are not plainly worth more than an image that is whole.
constexpr std::uint64_t kMostLostBytes = 64 * kKiB;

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
  std::set<std::string> never_served;
  std::set<std::string> of_sound_shards;
  std::set<std::string> pending;
  std::set<std::string> closed;     // Withheld now, even if they have been attached in between.
  std::set<std::string> open;       // They take their clients' writes.
  std::set<std::string> held;       // By a restore or a carry-back.
  std::set<std::string> undecided;  // Those of shards that may yet have something to say.
  std::map<std::string, std::string> stopped;      // Of those, with a node and its problem.
  std::map<std::string, std::string> on_old_disk;  // With its node. An empty disk is not one.
};

void note_ready(const config::Config& config, const ShardStatus& shard, Account& account) {
  const auto& returnable = shard.returnable_volumes();
  account.returnable.insert(returnable.begin(), returnable.end());
  account.closed.insert(shard.withheld_volumes().begin(), shard.withheld_volumes().end());
  account.pending.insert(shard.pending_volumes().begin(), shard.pending_volumes().end());
  account.held.insert(shard.half_restored_volumes().begin(), shard.half_restored_volumes().end());
  for (const std::string& volume : status::volumes_of(config, {shard.name()})) {
    if (!account.closed.contains(volume) && !account.pending.contains(volume)) {
      account.open.insert(volume);
    }
  }
  if (returnable.empty() && shard.incomplete_volumes().empty()) return;
  for (const std::string& volume : status::volumes_of(config, {shard.name()})) {
    account.of_sound_shards.insert(volume);
    if (!account.returnable.contains(volume) &&
        std::ranges::count(shard.incomplete_volumes(), volume) == 0) {
      account.never_served.insert(volume);
    }
  }
}

Account account_of(const config::Config& config, const std::string& site,
                   const status::Answers& answers, ShardStatus::Phase phase) {
  Account account;
  std::set<std::string> heard_nodes;
  std::set<std::string> ready;
  std::set<std::string> unready;
  std::map<std::string, std::string> stopped;  // By shard.
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    heard_nodes.insert(node);
    for (const ShardStatus& shard : answer.shards()) {
      if (!config.shards.contains(shard.name())) continue;
      const bool is_ready = shard.phase() == phase && !shard.is_absent();
      (is_ready ? ready : unready).insert(shard.name());
      if (is_ready) note_ready(config, shard, account);
      if (is_ready && shard.is_old_disk() && shard.journaled_bytes() != 0) {
        for (const std::string& volume : status::volumes_of(config, {shard.name()})) {
          account.on_old_disk[volume] = node;
        }
      }
      if (shard.phase() == ShardStatus::STOPPED && !shard.is_absent()) {
        stopped[shard.name()] = fmt::format("{} on {}: {}", shard.name(), node, shard.problem());
      }
    }
  }
  for (const auto& [name, shard] : config.shards) {
    auto is_heard = [&](const std::string& node) { return heard_nodes.contains(node); };
    const bool are_all_heard = std::ranges::all_of(config.copies_of(shard, site), is_heard);
    if (ready.contains(name) || (are_all_heard && !unready.contains(name))) continue;
    for (const config::Volume& volume : shard.volumes) {
      account.undecided.insert(volume.name);
      if (stopped.contains(name)) account.stopped[volume.name] = stopped.at(name);
    }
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

Result<restore::proto::Reply> take_step(const admin::Desk::Await& await, std::uint64_t epoch,
                                        const Held& held, Carry::Step step,
                                        bool takes_a_mix = false) {
  restore::proto::Request order;
  order.mutable_carry()->set_epoch(epoch);
  order.mutable_carry()->set_step(step);
  order.mutable_carry()->set_takes_a_mix(takes_a_mix);
  order.mutable_carry()->mutable_volumes()->Add(held.volumes.begin(), held.volumes.end());
  return ask(await, *held.line, order);
}

// An installation that filled a disk would stop the writes of the databases that serve from it.
Result<Losses> check(const admin::Desk::Await& await, const config::Config& config,
                     std::uint64_t epoch, const std::vector<Held>& all) {
  Losses losses;
  std::map<std::string, std::uint64_t> wanted;  // Both by node.
  std::map<std::string, std::uint64_t> free;
  for (const Held& held : all) {
    const auto reply = take_step(await, epoch, held, Carry::CHECK);
    TRY(reply);
    for (const auto& lost : reply->lost()) {
      losses.push_back({lost.volume(), lost.offset(), lost.length()});
    }
    const std::string& owner = held.line->node();
    if (reply->has_free_bytes()) free[owner] = reply->free_bytes();
    for (const std::string& node :
         config.copies_of(config.shards.at(held.line->shard()), config.nodes.at(owner).site)) {
      wanted[node] += reply->wanted_bytes();
    }
  }
  for (const auto& [node, bytes] : free) {
    if (wanted[node] == 0 || wanted[node] + restore::kSpareBytes <= bytes) continue;
    return fail("{} has no room to take in what has crossed: free {} there, and run this again",
                node, config::format_size(wanted[node] + restore::kSpareBytes - bytes));
  }
  return losses;
}

Status install(const admin::Desk::Await& await, std::uint64_t epoch, const std::vector<Held>& all) {
  for (const Carry::Step step : {Carry::COMMIT, Carry::INSTALL}) {
    for (const Held& held : all) TRY(take_step(await, epoch, held, step));
  }
  return {};
}

// Gives up each database that has too many bad blocks, and then fails.
Status refuse_damaged(const admin::Desk::Await& await, const config::Config& config,
                      const status::SiteStatus& promoted, const std::vector<Held>& all,
                      const Losses& losses) {
  std::map<std::string, std::uint64_t> lost_bytes;  // By volume.
  for (const Loss& loss : losses) lost_bytes[loss.volume] += loss.length;
  std::set<std::string> damaged;
  for (const auto& [volume, bytes] : lost_bytes) {
    if (bytes > kMostLostBytes) damaged.insert(volume);
  }
  if (damaged.empty()) return {};
  const std::vector<std::string> given_up = status::whole_databases(config, damaged);
  for (const Held& held : all) {
    restore::proto::Request order;
    order.mutable_abandon()->set_epoch(promoted.epoch.number());
    for (const std::string& volume : held.volumes) {
      if (std::ranges::count(given_up, volume) > 0) order.mutable_abandon()->add_volumes(volume);
    }
    // One that stays held is named by the status.
    if (!order.abandon().volumes().empty()) std::ignore = ask(await, *held.line, order);
  }
  return fail(
      "no volume was changed: the old source has lost {} of volume {} to bad blocks. Mend its "
      "disk, or keep the older image with `tidemark attach {}` at {}, and run this again",
      config::format_size(lost_bytes.at(*damaged.begin())), *damaged.begin(),
      status::databases_with(config, {*damaged.begin()}).front(), promoted.site);
}

// A disk that was put back and has served again may be longer, with other writes.
bool lacks(const DeposedDisk& disk, const restore::proto::Promoted& place) {
  return disk.end.lsn() < place.lsn() ||
         (place.incarnation() != 0 &&
          store::rules_out(disk.run_ends, {place.incarnation(), Lsn{place.lsn()}}) &&
          rule_holds("carry-back-only-the-promoted-history"));
}

struct Source {
  std::optional<restore::SourceLine> line;
  restore::Standing standing;
};
using Sources = std::map<std::string, Source>;  // By shard.

Sources ask_sources(env::Env env, const admin::Desk::Await& await, const config::Config& config,
                    const status::SiteStatus& promoted) {
  Sources sources;
  for (const std::string& name : std::views::keys(config.shards)) {
    Source& source = sources[name];
    if (!promoted.serving_shards.contains(name) || !promoted.node_of_shard.contains(name)) continue;
    source.line.emplace(env, name, promoted.node_of_shard.at(name));
    if (const auto reply = ask(await, *source.line, {})) source.standing = reply->standing();
  }
  return sources;
}

Status abandon_as_a_mix(const admin::Desk::Await& await, Source& source,
                        const std::string& volume) {
  restore::proto::Request order;
  order.mutable_abandon()->set_epoch(source.standing.epoch());
  order.mutable_abandon()->add_volumes(volume);
  order.mutable_abandon()->set_takes_a_mix(true);
  TRY(ask(await, *source.line, order));
  return {};
}

// Takes in all that has crossed whole, since the old source may be gone. What that replaces was set
// aside before any volume was committed.
Status end_as_a_mix(const admin::Desk::Await& await, const config::Config& config, Sources& sources,
                    const std::string& database) {
  std::vector<std::pair<Source*, std::string>> held;
  std::set<bool> marks;
  for (auto& [name, source] : sources) {
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (volume.database != database) continue;
      const restore::Standing& standing = source.standing;
      if (standing.phase() != restore::Standing::SERVING) return fail("{} does not serve", name);
      if (std::ranges::count(standing.half_restored(), volume.name) == 0) continue;
      if (restore::is_held_by_a_rollback(standing, volume.name)) {
        TRY(abandon_as_a_mix(await, source, volume.name));
        continue;
      }
      held.emplace_back(&source, volume.name);
      if (standing.committed().contains(volume.name))
        marks.insert(standing.committed().at(volume.name));
    }
  }
  if (marks.empty()) return {};
  // The committed ones come last, as they alone show a later run that the others have crossed.
  std::ranges::stable_partition(
      held, [](const auto& one) { return !one.first->standing.committed().contains(one.second); });
  for (const auto& [source, volume] : held) {
    const std::uint64_t epoch = source->standing.epoch();
    const auto& committed = source->standing.committed();
    if (committed.contains(volume) ? committed.at(volume) : !marks.contains(false)) {
      const Held one{&*source->line, {volume}};
      if (!committed.contains(volume)) TRY(take_step(await, epoch, one, Carry::COMMIT));
      TRY(take_step(await, epoch, one, Carry::INSTALL, /*takes_a_mix=*/true));
      continue;
    }
    TRY(abandon_as_a_mix(await, *source, volume));
  }
  return {};
}

// One volume that is committed shows that all of its database has crossed.
Result<Losses> finish_one(const admin::Desk::Await& await, const config::Config& config,
                          Sources& sources, const std::string& database) {
  std::vector<Held> all;
  std::uint64_t epoch = 0;
  for (auto& [name, source] : sources) {
    const restore::Standing& standing = source.standing;
    Held held;
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (volume.database != database) continue;
      if (standing.phase() != restore::Standing::SERVING) return fail("{} does not serve", name);
      if (std::ranges::count(standing.rebuilt(), volume.name) > 0) {
        return fail("the disk of volume {} was lost with what had crossed", volume.name);
      }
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
  auto losses = check(await, config, epoch, all);
  TRY(losses);
  TRY(install(await, epoch, all));
  return losses;
}

}  // namespace

Result<std::vector<std::string>> volumes_to_carry_back(const config::Config& config,
                                                       const status::Answers& deposed,
                                                       const status::Answers& promoted,
                                                       const std::vector<std::string>& given_up) {
  std::vector<std::string> carried;
  const wire::Epoch& epoch = promoted.highest.epoch();
  // After going back in time, the deposed site's later content is what was not wanted.
  if (epoch.number() != deposed.highest.epoch().number() || epoch.has_back_to()) return carried;
  const std::string& source = epoch.source_site();
  const std::string& old_site = config.other_site(source);
  const Account whole = account_of(config, old_site, deposed, ShardStatus::FENCED);
  const Account withheld = account_of(config, source, promoted, ShardStatus::SERVING);
  std::map<std::string, std::vector<std::string>> volumes_of;  // By database.
  std::set<std::string> named;                                 // By the epoch, as withheld.
  const std::set<std::string> added = status::shards_added_since(config, old_site, deposed);
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      // The old source has no write to it, so its database is whole without it.
      if (added.contains(name) || whole.never_served.contains(volume.name)) continue;
      volumes_of[volume.database].push_back(volume.name);
      if (group::was_withheld(epoch, volume)) named.insert(volume.name);
    }
  }
  for (const std::string& database : given_up) volumes_of.erase(database);
  for (const auto& [database, volumes] : volumes_of) {
    auto count_in = [&volumes](const std::set<std::string>& names) -> std::size_t {
      return std::ranges::count_if(volumes, [&](const auto& one) { return names.contains(one); });
    };
    auto may_be_withheld = [&](const std::string& volume) {
      return withheld.returnable.contains(volume) ||
             (named.contains(volume) &&
              (withheld.undecided.contains(volume) || withheld.closed.contains(volume) ||
               withheld.pending.contains(volume)));
    };
    if (std::ranges::none_of(volumes, may_be_withheld)) continue;
    // That gave the carry-back up, also for a volume that the promoted site did not have yet.
    auto is_attached = [&](const std::string& volume) {
      return named.contains(volume) && withheld.open.contains(volume);
    };
    if (std::ranges::any_of(volumes, is_attached) && count_in(withheld.held) == 0) continue;
    for (const std::string& volume : volumes) {
      if (!whole.on_old_disk.contains(volume)) continue;
      return fail(
          "nothing was changed: database {} must be carried back, and its disk on {} is old, or "
          "may have had an heir. Start the site's other nodes, put the right disk back, or keep "
          "what {} has with `tidemark attach`, and run this again",
          database, whole.on_old_disk.at(volume), source);
    }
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
    for (const Account* account : {&whole, &withheld}) {
      for (const std::string& volume : volumes) {
        if (!account->stopped.contains(volume)) continue;
        return fail(
            "nothing was changed: database {} may have to be carried back, and its shard has "
            "stopped. See to that, and run this again:\n  {}",
            database, account->stopped.at(volume));
      }
    }
    if (count_in(whole.undecided) + count_in(withheld.undecided) > 0) {
      return fail(
          "nothing was changed: database {} may have to be carried back, and a node of {} that has "
          "it is away or starting. Start it, on an empty disk if need be, and run this again{}",
          database, count_in(whole.undecided) > 0 ? old_site : source,
          count_in(whole.undecided) > 0 ? "" : ". To rejoin without that, see --without-node");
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
    carried.insert(carried.end(), volumes.begin(), volumes.end());
  }
  return carried;
}

Result<std::vector<std::string>> shards_waiting_for(const config::Config& config,
                                                    const status::Answers& promoted,
                                                    const std::set<std::string>& nodes) {
  const wire::Epoch& epoch = promoted.highest.epoch();
  if (promoted.nodes.empty()) return fail("nothing was changed: the promoted site does not answer");
  for (const std::string& node : nodes) {
    if (promoted.silent.contains(node)) continue;
    return fail("nothing was changed: {} is no silent node of site {}", config::quote(node),
                epoch.source_site());
  }
  std::vector<std::string> shards;
  for (const auto& [name, shard] : config.shards) {
    const std::string& owner = group::Placement(config, epoch, shard).owner();
    if (nodes.contains(owner) && !wire::began_with(epoch, name)) shards.push_back(name);
  }
  return shards;
}

std::vector<std::string> databases_waiting_for(const config::Config& config,
                                               const wire::Epoch& epoch,
                                               const std::set<std::string>& nodes) {
  std::set<std::string> volumes;
  for (const auto& [name, shard] : config.shards) {
    if (!nodes.contains(group::Placement(config, epoch, shard).owner())) continue;
    for (const config::Volume& volume : shard.volumes) {
      if (!wire::began_with(epoch, name) || group::was_withheld(epoch, volume)) {
        volumes.insert(volume.name);
      }
    }
  }
  return status::databases_with(config, volumes);
}

Result<Losses> carry_back(env::Env env, const admin::Desk::Await& await,
                          const config::Config& config, const status::SiteStatus& deposed,
                          const status::SiteStatus& promoted,
                          const std::vector<std::string>& carried, std::uint64_t rate) {
  if (carried.empty()) return {};
  // What cannot be finished is begun again below.
  const auto earlier = finish_carry_backs(env, await, config, promoted);
  restore::Meter meter{.rate = rate};
  std::deque<Part> parts;
  for (const auto& [name, shard] : config.shards) {
    std::vector<config::Volume> volumes = shard.volumes;
    std::erase_if(volumes, [&](const config::Volume& volume) {
      return std::ranges::count(carried, volume.name) == 0;
    });
    if (volumes.empty()) continue;
    if (!promoted.node_of_shard.contains(name) || !deposed.node_of_shard.contains(name)) {
      return fail("shard {} is not ready in both sites: run this again", name);
    }
    Part& part = parts.emplace_back(env, name, promoted.node_of_shard.at(name),
                                    deposed.node_of_shard.at(name), volumes, meter);
    const auto reply = ask(await, part.line, {});
    TRY(reply);
    const auto disk = ask_about_disk(env, await, deposed.node_of_shard.at(name), name);
    TRY(disk);
    auto is_rebuilt = [&](const config::Volume& volume) {
      return std::ranges::count(reply->standing().rebuilt(), volume.name) > 0;
    };
    if (!reply->standing().has_promoted() && std::ranges::any_of(volumes, is_rebuilt)) {
      return fail(
          "nothing was carried back: {0} was restored at {2}, which cannot tell whether its disk "
          "on "
          "{1} is older than that. Run `tidemark attach` at {2}, copy the exports VOLUME@stale of "
          "{3} over it if you want them, and run this again",
          name, deposed.node_of_shard.at(name), promoted.site, deposed.site);
    }
    if (lacks(*disk, reply->standing().promoted())) {
      return fail(
          "nothing was carried back: the disk of {0} on {1} is old, since {2} has later writes to "
          "it. Put the right disk back, or keep what {2} has with `tidemark attach`, and run this "
          "again",
          name, deposed.node_of_shard.at(name), promoted.site);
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
  auto losses = check(await, config, promoted.epoch.number(), all);
  TRY(losses);
  TRY(refuse_damaged(await, config, promoted, all, *losses));
  TRY(install(await, promoted.epoch.number(), all));
  if (!earlier) return losses;
  for (const auto& [database, its] : *earlier)
    losses->insert(losses->end(), its.begin(), its.end());
  return losses;
}

std::string describe(const Losses& losses) {
  if (losses.empty()) return "";
  std::string text =
      "These blocks were bad at the old source, and read as errors until they are overwritten "
      "(VOLUME OFFSET LENGTH):\n";
  for (const Loss& loss : losses) {
    text += fmt::format("  {} {} {}\n", loss.volume, loss.offset, loss.length);
  }
  return text;
}

Result<std::map<std::string, Losses>> finish_carry_backs(env::Env env,
                                                         const admin::Desk::Await& await,
                                                         const config::Config& config,
                                                         const status::SiteStatus& promoted) {
  Sources sources = ask_sources(env, await, config, promoted);
  std::set<std::string> committed;
  for (const Source& source : std::views::values(sources)) {
    for (const auto& [volume, is_whole] : source.standing.committed()) committed.insert(volume);
  }
  std::map<std::string, Losses> databases;
  Status outcome;
  for (const std::string& database : status::databases_with(config, committed)) {
    const auto finished = finish_one(await, config, sources, database);
    if (finished) {
      databases[database] = *finished;
      continue;
    }
    outcome = fail(
        "database {} may be part old and part new, and its carry-back cannot be finished: {}. Mend "
        "that and run this again, or run `tidemark rejoin` at the other site. If that is gone, "
        "`tidemark attach --even-if-mixed` serves it",
        database, finished.error().message);
  }
  TRY(outcome);
  return databases;
}

admin::EndCarryBacks ending_mixes_at(admin::Desk& desk) {
  return [&desk](const status::SiteStatus& promoted, const auto& databases) -> Status {
    Sources sources = ask_sources(desk.env(), desk.waiter(), desk.config(), promoted);
    for (const std::string& database : databases) {
      TRY(end_as_a_mix(desk.waiter(), desk.config(), sources, database));
    }
    return {};
  };
}

}  // namespace tidemark::rejoin
