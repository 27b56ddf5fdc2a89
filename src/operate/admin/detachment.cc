#include "admin/detachment.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "admin/consent.h"
#include "admin/seen.h"
#include "base/life.h"
#include "base/rules.h"
#include "config/quantity.h"
#include "status/orders.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPatience = 10s;
constexpr Nanos kPollInterval = 50ms;

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

void say_what_leaves(Desk& desk, const std::vector<std::string>& shards) {
  const config::Config& config = desk.config();
  const std::set<std::string> volumes = status::volumes_of(config, shards);
  desk.say(fmt::format("Detaching {} takes these databases out of the group: {}.",
                       fmt::join(shards, ", "),
                       fmt::join(status::databases_with(config, volumes), ", ")));
  desk.say(
      "A promotion will withhold them until the shards are back and have caught up. The "
      "standby keeps its last image of each, but no longer one that matches the other databases.");
}

Status check_none_is_mixed(const config::Config& config, const status::SiteStatus& status,
                           const std::set<std::string>& volumes) {
  for (const std::string& volume : volumes) {
    const auto life = status.coverage.lives.find(volume);
    if (life == status.coverage.lives.end()) continue;
    const std::string database = status::databases_with(config, {volume}).front();
    if (life->second.ends_with(kMixedLife)) {
      return fail(
          "nothing was changed: database {0} may be part old and part new, as volume {1} lost some "
          "of a carry-back with its disk. Run `tidemark rejoin --site {2}`, which carries it back "
          "again. If {2} no longer has it, add --even-if-mixed. Other databases can be attached "
          "by name",
          database, volume, config.other_site(status.site));
    }
  }
  return {};
}

Status check_none_is_half_rolled_back(const config::Config& config,
                                      const status::SiteStatus& status,
                                      const std::vector<std::string>& databases) {
  for (const auto& [volume, way_out] : status.coverage.half_rolled_back) {
    for (const std::string& database : status::databases_with(config, {volume})) {
      if (!has(databases, database) || !rule_holds("attach-no-half-rollback")) continue;
      return fail(
          "nothing was changed: database {} is half rolled back: {}. If no snapshot is left, add "
          "--even-if-mixed. Other databases can be attached by name",
          database, way_out);
    }
  }
  return {};
}

// 0.2.0 gave such a life as it promoted. A later release notes the doubt itself, once it runs.
Status check_none_is_of_an_older_promotion(const config::Config& config,
                                           const status::SiteStatus& status,
                                           const std::set<std::string>& volumes) {
  for (const std::string& volume : volumes) {
    const auto life = status.coverage.lives.find(volume);
    if (life == status.coverage.lives.end() || life->second.empty() || life->second.contains('.')) {
      continue;
    }
    return fail(
        "nothing was changed: the release that promoted database {} did not note half a rollback. "
        "If none was under way, add --even-if-mixed",
        status::databases_with(config, {volume}).front());
  }
  return {};
}

// Only a shard that serves says what it withholds, and in what state.
std::vector<std::string> untold_shards(const config::Config& config,
                                       const status::Answers& answers) {
  std::set<std::string> told;
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    for (const proto::ShardStatus& shard : answer.shards()) {
      const bool serves = shard.phase() == proto::ShardStatus::SERVING ||
                          shard.phase() == proto::ShardStatus::QUIESCED;
      if (serves) told.insert(shard.name());
    }
  }
  std::vector<std::string> untold;
  std::ranges::set_difference(std::views::keys(config.shards), told, std::back_inserter(untold));
  return untold;
}

// A node keeps such a volume withheld, but would attach the rest of its database.
Status check_none_is_held(const config::Config& config, const status::SiteStatus& status,
                          const std::vector<std::string>& databases) {
  for (const std::string& database :
       status::databases_with(config, status.coverage.half_restored_volumes)) {
    if (!has(databases, database)) continue;
    return fail(
        "nothing was attached: the restore or carry-back of database {} has not ended. Wait for "
        "it, or run `tidemark restore`. For a carry-back, run `tidemark rejoin --site {}` again. "
        "Other databases can be attached by name",
        database, config.other_site(status.site));
  }
  return {};
}

// Repeats `order` until the site's record shows it.
Status record(Desk& desk, const std::string& site, const proto::Request& order,
              const std::function<bool(const wire::SiteRecord&)>& shows_it) {
  for (const Nanos deadline = desk.now() + kPatience;; desk.sleep(kPollInterval)) {
    const auto answers = desk.order(site, order);
    TRY(answers);
    if (!answers->nodes.empty() && shows_it(answers->highest)) return {};
    if (answers->nodes.empty() || desk.now() > deadline) {
      return fail("site {} has not recorded the change. Mend what follows and run this again:{}",
                  site, causes_of(summarize(desk.config(), site, *answers)));
    }
  }
}

// So the source can tell a standby whose etcd has lost the detach; see node/forgotten_detaches.h.
Status note_at_source(Desk& desk, const std::vector<std::uint64_t>& shard_ids,
                      const wire::Epoch& epoch, const wire::SiteRecord& standby) {
  const std::uint64_t cut = standby.committed().number();
  if (shard_ids.empty() || cut == 0 || standby.epoch().number() != epoch.number()) return {};
  proto::Request order = planned_in(epoch);
  order.mutable_detach()->mutable_ids()->Assign(shard_ids.begin(), shard_ids.end());
  order.set_standby_cut(cut);
  return record(desk, epoch.source_site(), order, [&](const wire::SiteRecord& source) {
    return std::ranges::all_of(shard_ids, [&](std::uint64_t id) {
      return wire::last_detach_at_standby(source, wire::ShardId{id}) >= cut;
    });
  });
}

}  // namespace

Status dismiss(Desk& desk, const std::string& site, const std::vector<std::uint64_t>& shard_ids,
               const wire::Epoch& seen) {
  proto::Request order = planned_in(seen);
  order.mutable_detach()->mutable_ids()->Assign(shard_ids.begin(), shard_ids.end());
  return record(desk, site, order, [&](const wire::SiteRecord& highest) {
    const wire::Members& members = highest.members();
    return members.version() != 0 &&
           std::ranges::find_first_of(members.shards(), shard_ids) == members.shards().end() &&
           std::ranges::find_first_of(members.whole().left_behind(), shard_ids) ==
               members.whole().left_behind().end();
  });
}

Status detach(Desk& desk, std::vector<std::string> shards, bool is_confirmed,
              const OnPlan& on_plan) {
  const config::Config& config = desk.config();
  const std::string source_site = desk.find_source();
  const status::Answers at_source = desk.ask(source_site);
  const status::SiteStatus source = summarize(config, source_site, at_source);
  const status::Answers at_standby = desk.ask(config.other_site(source.site));
  const status::SiteStatus standby = summarize(config, config.other_site(source.site), at_standby);
  // After a disaster it lets a standby that has lost a shard be promoted without it.
  const bool has_source = source.state != status::State::kUnreachable;
  if (!has_source && (shards.empty() || standby.state == status::State::kUnreachable)) {
    return fail("no node of site {}, the source, answers{}", source.site, causes_of(source));
  }
  std::vector<std::string> away = has_source ? source.absent_shards : standby.shards_without_image;
  for (const std::string& shard :
       standby.newest.value_or(status::NewestImage{}).shards_left_behind) {
    if (!has(away, shard)) away.push_back(shard);
  }
  auto is_out = [&](const std::string& shard) {
    return has(standby.coverage.outside_shards, shard) &&
           (!has_source || has(source.coverage.outside_shards, shard));
  };
  if (shards.empty()) std::ranges::remove_copy_if(away, std::back_inserter(shards), is_out);
  std::vector<std::uint64_t> ids;
  std::vector<std::uint64_t> absent_ids;  // A source takes a shard that serves back at once.
  for (const std::string& shard : shards) {
    if (!config.shards.contains(shard))
      return fail("the config has no shard {}", config::quote(shard));
    // A stand-in is of no use to a standby that has no cut yet, unless a second copy ships for it.
    const bool holds_up_a_rejoin = standby.role == wire::Role::kStandby &&
                                   source.epoch.number() > 1 && standby.committed_cut == 0 &&
                                   has(untold_shards(config, at_source), shard);
    if (!has(away, shard) && !is_out(shard) && !holds_up_a_rejoin) {
      return fail(
          "shard {} is not away, or has a stand-in, so it holds nothing back. To remove it, see "
          "`tidemark reload`",
          shard);
    }
    ids.push_back(std::to_underlying(wire::shard_id(shard)));
    if (has(source.absent_shards, shard) || is_out(shard)) absent_ids.push_back(ids.back());
  }
  if (shards.empty()) {
    desk.say("No shard that is away holds the recovery point back.");
    return {};
  }
  if (std::ranges::all_of(config.shards, [&](const auto& entry) {
        return has(shards, entry.first) || has(standby.coverage.outside_shards, entry.first);
      })) {
    return fail("no shard would be left in the group");
  }
  say_what_leaves(desk, shards);
  if (on_plan) on_plan(shards);
  if (!is_confirmed) return needs_yes("nothing was changed: add --yes to detach");
  const wire::Epoch& epoch = has_source ? source.epoch : standby.epoch;
  if (has_source) TRY(note_at_source(desk, ids, epoch, at_standby.highest));
  if (has_source) TRY(dismiss(desk, source.site, absent_ids, epoch));
  // A site that is silent may have rejoined, and then waits for these shards.
  const bool may_be_standby = standby.state == status::State::kUnreachable
                                  ? !wire::awaits_rejoin(at_source.highest, source.site)
                                  : standby.role == wire::Role::kStandby;
  if (may_be_standby) TRY(dismiss(desk, standby.site, ids, epoch));
  desk.say(fmt::format("The group goes on without {}.", fmt::join(shards, ", ")));
  return {};
}

Status attach(Desk& desk, const std::string& site, const std::vector<std::string>& databases,
              bool is_confirmed, bool takes_a_mix, const EndCarryBacks& end_carry_backs,
              const OnPlan& on_plan) {
  const config::Config& config = desk.config();
  const status::Answers before = desk.ask(site);
  const status::SiteStatus status = summarize(config, site, before);
  if (status.state == status::State::kUnreachable)
    return fail("no node of site {} answers{}", site, causes_of(status));
  if (status.role != wire::Role::kSource) return fail("site {} is not the source", site);
  const std::vector<std::string> untold = untold_shards(config, before);
  const std::vector<std::string> in_doubt =
      status::databases_with(config, status::volumes_of(config, untold));
  std::set<std::string> volumes;
  std::vector<std::string> closed = status.coverage.withheld_volumes;
  // An interrupted rollback is given up only by name.
  if (!databases.empty()) {
    std::ranges::copy(std::views::keys(status.coverage.half_rolled_back),
                      std::back_inserter(closed));
  }
  for (const std::string& volume : closed) {
    const std::vector<std::string> its = status::databases_with(config, {volume});
    if (its.empty() || has(in_doubt, its.front())) continue;
    if (databases.empty() || has(databases, its.front())) volumes.insert(volume);
  }
  const std::vector<std::string> found = status::databases_with(config, volumes);
  auto cannot_tell = [&](std::string_view of) {
    return fail("{}: {} does not serve, and cannot tell what it withholds{}", of,
                status::name_a_few(untold), causes_of(status));
  };
  for (const std::string& database : databases) {
    if (has(in_doubt, database)) return cannot_tell("nothing was changed");
    if (!has(found, database)) return fail("no database {} is withheld", config::quote(database));
  }
  if (found.empty()) {
    if (!untold.empty()) return cannot_tell("nothing was changed");
    desk.say("No database is withheld.");
    return {};
  }
  if (!takes_a_mix) {
    TRY(check_none_is_mixed(config, status, volumes));
    TRY(check_none_is_half_rolled_back(config, status, found));
    TRY(check_none_is_of_an_older_promotion(config, status, volumes));
  }
  const bool ends_holds =
      takes_a_mix && end_carry_backs && !check_none_is_held(config, status, found);
  if (!ends_holds) TRY(check_none_is_held(config, status, found));
  desk.say(
      fmt::format("These databases will take writes as they are: {}.", fmt::join(found, ", ")));
  if (on_plan) on_plan(found);
  desk.say("Their volumes may be old or incomplete, and may not match each other.");
  if (ends_holds) {
    desk.say(
        "They first take in what has crossed of an unfinished carry-back. An unfinished rollback "
        "is given up.");
  }
  if (!is_confirmed) return needs_yes("nothing was changed: add --yes to attach");
  auto lives = status.coverage.lives;
  if (ends_holds) {
    TRY(end_carry_backs(status, found));
    const status::SiteStatus released = desk.look(site);
    TRY(check_none_is_held(config, released, found));
    lives = released.coverage.lives;
  }
  proto::Request order = planned_in(status.epoch);
  for (const std::string& volume : volumes) {
    (*order.mutable_seen()->mutable_lives())[volume] = lives[volume];
  }
  order.mutable_attach()->mutable_names()->Assign(volumes.begin(), volumes.end());
  const auto answers = desk.order(site, order);
  TRY(answers);
  const status::SiteStatus after = summarize(config, site, *answers);
  std::set<std::string> left = status::volumes_of(config, untold_shards(config, *answers));
  left.insert(after.coverage.withheld_volumes.begin(), after.coverage.withheld_volumes.end());
  if (std::ranges::find_first_of(left, volumes) != left.end()) {
    return fail("some may still be withheld. Mend what follows and run this again:{}",
                causes_of(after));
  }
  desk.say("They take writes.");
  if (databases.empty() && !untold.empty()) return cannot_tell("others may still be withheld");
  return {};
}

}  // namespace tidemark::admin
