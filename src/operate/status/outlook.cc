#include "status/outlook.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <ranges>
#include <set>

#include "config/quantity.h"
#include "group/rebuilds.h"
#include "status/problem_code.h"
#include "status/rack_risks.h"
#include "status/versions.h"

namespace tidemark::status {
namespace {

using enum Code;

constexpr std::size_t kEtcdMembersToLoseOne = 3;
constexpr Nanos kKeepingNotice = 2h;

bool answers(const SiteStatus& status) { return status.state != State::kUnreachable; }

// Such a node can take over nothing from one that fails.
void add_ailing_nodes(const Answers& answers, bool is_source, std::vector<std::string>& lines) {
  const bool needs_mandates = is_source && std::ranges::any_of(answers.nodes, [](const auto& node) {
                                return node.second.fitness().shows_mandates();
                              });
  std::map<std::string, std::set<std::string>> ailing;
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.fitness().etcd().obstacle().empty()) ailing["cannot write to etcd"].insert(node);
    if (needs_mandates && !answer.fitness().shows_mandates())
      ailing["cannot stand in for an upgraded node until it is upgraded too"].insert(node);
    if (answer.fitness().misses_the_other_site())
      ailing["cannot reach the other site"].insert(node);
    for (const admin::proto::ShardStatus& shard : answer.shards()) {
      if (shard.space_wanted_bytes() != 0) ailing["its disk is full"].insert(node);
      if (!shard.sickness().empty()) ailing[shard.sickness()].insert(node);
    }
  }
  for (const auto& [ailment, nodes] : ailing) {
    lines.push_back(name_a_few({nodes.begin(), nodes.end()}) + ": " + ailment);
  }
}

void add_exposures(const config::Config& config, const SiteStatus& status, const Answers& answers,
                   std::vector<std::string>& lines) {
  lines.insert(lines.end(), status.exposures.begin(), status.exposures.end());
  const bool heals = config.failover.rebuild_after &&
                     group::keeps_two_copies(config, answers.highest, status.site);
  std::vector<std::string> away;
  for (const auto& [node, why] : answers.silent) {
    if (!heals || !config.nodes.contains(node) ||
        group::is_counted_on(config, status.epoch, node)) {
      away.push_back(node);
    }
  }
  if (!away.empty()) lines.push_back(name_a_few(away) + ": away already");
  add_ailing_nodes(answers, status.role == wire::Role::kSource, lines);
  const std::size_t members = config.sites.at(status.site).etcd.size();
  const std::size_t silent = status.fitness.silent_etcd_members.value_or(0);
  if (members < kEtcdMembersToLoseOne) {
    lines.push_back(fmt::format("etcd of {}: has fewer than three members", status.site));
  } else if (2 * (silent + 1) >= members) {
    lines.push_back(fmt::format("etcd of {}: only {} of {} members answer", status.site,
                                members - std::min(silent, members), members));
  }
}

void assess_handovers(const config::Config& config, const SiteStatus& source,
                      const Answers& answers, Outlook& outlook) {
  const auto places = whereabouts_of(config, source, answers);
  if (places.empty()) return;
  std::set<std::string> down;
  for (const auto& [shard, place] : places) {
    if (place.can_hand_over() && config.failover.move_after) continue;
    down.insert(place.databases.begin(), place.databases.end());
  }
  outlook.down_after_a_loss.emplace(down.begin(), down.end());
}

void assess_survival(const config::Config& config, Outlook& outlook) {
  const SiteStatus& here = outlook.here;
  if (!answers(here)) return;
  add_exposures(config, here, *outlook.seen.here.answers, outlook.exposures);
  const bool is_there_silent = outlook.there && !answers(*outlook.there);
  if (outlook.there && !is_there_silent) {
    add_exposures(config, *outlook.there, *outlook.seen.there.answers, outlook.exposures);
  }
  if (here.state != State::kStreaming && here.state != State::kCatchingUp) {
    outlook.exposures.emplace_back("the recovery point already stands still");
  }
  if (!outlook.exposures.empty() || !is_there_silent) {
    outlook.survives_one_loss = outlook.exposures.empty();
  }
}

void assess_stall(const config::Config& config, Outlook& outlook) {
  SiteStatus& here = outlook.here;
  std::optional<SiteView> there;
  if (outlook.there) there.emplace(*outlook.there, *outlook.seen.there.answers);
  outlook.stall = find_stall(config, {here, *outlook.seen.here.answers}, there ? &*there : nullptr);
  const std::string versions =
      describe_unlike_versions(*outlook.seen.here.answers, outlook.seen.there.answers.get());
  if (!versions.empty() && !(outlook.stall && outlook.stall->code == kVersionsDiffer)) {
    here.problems.insert(here.problems.begin(), {kVersionsDiffer, versions});
  }
  if (!outlook.stall || !outlook.stall->is_fault) return;
  here.problems.insert(
      here.problems.begin(),
      {outlook.stall->code, "the recovery point is held up: " + outlook.stall->text});
  here.slowest_shard.clear();
  if (outlook.stall->stops_commits && here.state == State::kCatchingUp)
    here.state = State::kStalled;
  if (here.state == State::kCatchingUp) outlook.exposures.push_back(outlook.stall->text);
}

bool hears_every_shard(const Outlook& outlook) {
  std::map<std::string, bool> is_heard;
  for (const std::string& name : outlook.here.coverage.outside_shards) is_heard[name] = true;
  for (const auto& [node, answer] : outlook.seen.here.answers->nodes) {
    for (const auto& shard : answer.shards()) is_heard[shard.name()] |= shard.is_connected();
  }
  return std::ranges::all_of(std::views::values(is_heard), std::identity{});
}

// A source's lag is the standby's last word, which may be that of disks that are gone since. While
// cuts are committed, a node that is silent only to this command is no reason to doubt it.
void doubt_last_word(Outlook& outlook) {
  SiteStatus& here = outlook.here;
  if (here.role != wire::Role::kSource || !here.lag) return;
  if (!outlook.there || !answers(*outlook.there)) {
    if (hears_every_shard(outlook)) return;
    outlook.unconfirmed_lag = std::exchange(here.lag, std::nullopt);
    if (here.newest && here.state == State::kDisconnected) here.newest->lag.reset();
    return;
  }
  const SiteStatus& there = *outlook.there;
  if (there.role != wire::Role::kStandby || there.has_image) return;
  const bool is_committing = here.state == State::kStreaming || here.state == State::kCatchingUp;
  if (is_committing && !outlook.seen.there.answers->silent.empty()) return;
  here.lag.reset();
  here.shards_without_image = there.shards_without_image;
  if (here.newest && !(there.newest && there.newest->has_image)) here.newest->lag.reset();
}

void assess_images(Outlook& outlook) {
  SiteStatus& here = outlook.here;
  for (const SiteStatus* site : {&here, outlook.there ? &*outlook.there : nullptr}) {
    if (site == nullptr || !answers(*site)) continue;
    if (site->role == wire::Role::kStandby) outlook.keeping = site->keeping;
    if (site->role != wire::Role::kSource) continue;
    outlook.mirrored_shards = 0;
    const Answers& all = *(site == &here ? outlook.seen.here : outlook.seen.there).answers;
    for (const auto& [node, answer] : all.nodes) {
      *outlook.mirrored_shards +=
          std::ranges::count_if(answer.shards(), &admin::proto::ShardStatus::is_mirrored);
    }
  }
  if (outlook.keeping && outlook.keeping->time_left.value_or(kKeepingNotice) < kKeepingNotice) {
    here.problems.insert(
        here.problems.begin(),
        {kDiskFull, fmt::format("{}: has room to keep the whole image for about {} more: free "
                                "space, or give that image up with `tidemark detach`",
                                outlook.keeping->fullest_node,
                                config::format_duration(*outlook.keeping->time_left))});
  }
  if (!here.newest) return;
  here.problems.insert(
      here.problems.begin(),
      {kLeftBehind, fmt::format("{}: left behind with {}, so only the whole image has them",
                                name_a_few(here.newest->left_behind),
                                name_a_few(here.newest->shards_left_behind))});
}

void assess_history(const config::Config& config, Outlook& outlook) {
  const bool is_here = outlook.here.role == wire::Role::kStandby;
  const SiteStatus* standby = is_here ? &outlook.here : outlook.there ? &*outlook.there : nullptr;
  if (standby == nullptr || standby->role != wire::Role::kStandby || !answers(*standby)) return;
  outlook.history =
      history_health_of(config, *(is_here ? outlook.seen.here : outlook.seen.there).answers);
  if (!is_here)
    std::ranges::copy(outlook.history->problems, std::back_inserter(outlook.here.problems));
}

bool is_spoken_of(const Answers& answers, const std::string& shard) {
  return std::ranges::any_of(answers.nodes, [&](const auto& node) {
    return std::ranges::count(node.second.shards(), shard, &admin::proto::ShardStatus::name) > 0;
  });
}

bool is_connected(const Answers& answers, const std::string& name) {
  return std::ranges::any_of(answers.nodes, [&](const auto& node) {
    return std::ranges::any_of(node.second.shards(), [&](const admin::proto::ShardStatus& shard) {
      return shard.name() == name && shard.is_connected();
    });
  });
}

// Whether the shard's node runs, though it is silent to the asker: TLS got as far as a certificate,
// or the standby hears from it.
bool may_serve_unheard(const Outlook& outlook, const std::string& name) {
  const Answers& here = *outlook.seen.here.answers;
  const auto place = outlook.shards.find(name);
  if (place == outlook.shards.end() || is_spoken_of(here, name)) return false;
  const auto silent = here.silent.find(place->second.node);
  if (silent == here.silent.end()) return false;
  return silent->second.contains("certificate") ||
         (outlook.there && outlook.there->role == wire::Role::kStandby &&
          is_connected(*outlook.seen.there.answers, name));
}

void doubt_service(const config::Config& config, const std::vector<std::string>& unknown_shards,
                   Outlook& outlook) {
  outlook.unconfirmed_databases = databases_with(config, volumes_of(config, unknown_shards));
  std::erase_if(outlook.unconfirmed_databases, [&](const std::string& database) {
    return std::ranges::count(outlook.unserved_databases, database) > 0;
  });
  outlook.may_be_down = std::ranges::any_of(unknown_shards, [&](const std::string& name) {
    return !is_connected(*outlook.seen.here.answers, name);
  });
}

void assess_service(const config::Config& config, Outlook& outlook) {
  const SiteStatus& here = outlook.here;
  const bool is_there = here.role == wire::Role::kStandby && outlook.there &&
                        outlook.there->epoch.number() == here.epoch.number();
  const SiteStatus& source = is_there ? *outlook.there : here;
  const auto names = std::views::keys(config.shards);
  const std::vector<std::string> all(names.begin(), names.end());
  if (source.role != wire::Role::kSource || !answers(source)) {
    return doubt_service(config, all, outlook);
  }
  std::vector<std::string> idle;
  std::vector<std::string> unknown;
  for (const std::string& name : all) {
    // From afar, a node's silence may be that of one route.
    const bool is_known = is_there ? is_spoken_of(*outlook.seen.there.answers, name)
                                   : !may_serve_unheard(outlook, name);
    if (!source.serving_shards.contains(name)) (is_known ? idle : unknown).push_back(name);
  }
  std::set<std::string> unserved = volumes_of(config, idle);
  const Coverage& coverage = source.coverage;
  unserved.insert(coverage.withheld_volumes.begin(), coverage.withheld_volumes.end());
  for (const auto* more : {&coverage.missing_volumes, &coverage.half_restored_volumes}) {
    unserved.insert(more->begin(), more->end());
  }
  for (const auto& [node, answer] :
       (is_there ? outlook.seen.there : outlook.seen.here).answers->nodes) {
    for (const auto& shard : answer.shards()) unserved.merge(waiting_volumes(config, shard));
  }
  unserved.merge(parted_volumes(config, source.epoch));
  outlook.databases = databases_with(config, volumes_of(config, all)).size();
  outlook.unserved_databases = databases_with(config, unserved);
  doubt_service(config, unknown, outlook);
  if (is_there) return;
  for (const std::string& name : unknown) outlook.shards.at(name).may_serve = true;
  const bool has_rejoined =
      outlook.there && answers(*outlook.there) && outlook.there->role == wire::Role::kStandby;
  outlook.has_no_standby = here.epoch.number() > 1 && !here.lag && !has_rejoined &&
                           (here.committed_cut == 0 || !here.parent_positions.empty());
}

std::string describe_service(const Outlook& outlook) {
  const std::vector<std::string>& unserved = outlook.unserved_databases;
  const std::vector<std::string>& unconfirmed = outlook.unconfirmed_databases;
  if (unserved.empty() && unconfirmed.empty()) {
    return fmt::format("serves all {} databases", outlook.databases);
  }
  return fmt::format("serves {} of {} databases{}{}",
                     outlook.databases - unserved.size() - unconfirmed.size(), outlook.databases,
                     unserved.empty() ? "" : ", but NOT " + name_a_few(unserved),
                     unconfirmed.empty() ? "" : ", and perhaps " + name_a_few(unconfirmed));
}

// The other site, if it has been promoted and this one has not heard.
const SiteStatus* usurper(const Outlook& outlook) {
  const bool is_superseded = outlook.there && outlook.here.role == wire::Role::kSource &&
                             outlook.there->epoch.number() > outlook.here.epoch.number();
  return is_superseded ? &*outlook.there : nullptr;
}

const SiteStatus* unpromotable_standby(const Outlook& outlook) {
  const bool is_so = outlook.there && answers(*outlook.there) &&
                     outlook.here.role == wire::Role::kSource &&
                     outlook.there->promotable() == false;
  return is_so ? &*outlook.there : nullptr;
}

const SiteStatus* standby_in_doubt(const Outlook& outlook) {
  if (!outlook.here.promotable()) return &outlook.here;
  return outlook.there && !outlook.there->promotable() ? &*outlook.there : nullptr;
}

std::string rate(double bytes_per_second) {
  return config::format_size(std::llround(std::abs(bytes_per_second))) + "/s";
}

}  // namespace

Outlook assess(const config::Config& config, const std::string& site, Observation seen) {
  Outlook outlook{.seen = std::move(seen)};
  outlook.here = summarize(config, site, *outlook.seen.here.answers);
  if (outlook.seen.there.answers) {
    outlook.there = summarize(config, config.other_site(site), *outlook.seen.there.answers);
  }
  assess_images(outlook);
  assess_history(config, outlook);
  assess_stall(config, outlook);
  for (const SiteStatus* one : {&outlook.here, outlook.there ? &*outlook.there : nullptr}) {
    if (one == nullptr || !answers(*one)) continue;
    const Answers& said = *(one == &outlook.here ? outlook.seen.here : outlook.seen.there).answers;
    std::ranges::copy(rack_risks_of(config, said.highest, one->site),
                      std::back_inserter(outlook.here.problems));
  }
  const bool is_source_there = outlook.here.role != wire::Role::kSource && outlook.there &&
                               answers(*outlook.there) &&
                               outlook.there->role == wire::Role::kSource;
  const Observation::Side& best = is_source_there ? outlook.seen.there : outlook.seen.here;
  outlook.progress = best.progress;
  if (!outlook.is_behind()) outlook.progress.time_left.reset();
  if (is_source_there || outlook.here.role == wire::Role::kSource) {
    for (const auto& [node, answer] : best.answers->nodes) {
      outlook.bandwidth_cap = std::max(outlook.bandwidth_cap.value_or(0), answer.bandwidth_cap());
    }
  }
  if (is_source_there) {
    outlook.backlog_bytes = outlook.there->backlog_bytes;
  } else if (answers(outlook.here) && (outlook.here.role == wire::Role::kSource ||
                                       outlook.here.state != State::kDisconnected)) {
    outlook.backlog_bytes = outlook.here.backlog_bytes;
  }
  outlook.shards = whereabouts_of(config, outlook.here, *outlook.seen.here.answers);
  outlook.moves = moves_in(config, site, *outlook.seen.here.answers);
  outlook.absences = absences_in(config, site, *outlook.seen.here.answers);
  assess_service(config, outlook);
  doubt_last_word(outlook);
  assess_survival(config, outlook);
  assess_handovers(config, is_source_there ? *outlook.there : outlook.here, *best.answers, outlook);
  if (!outlook.here.is_serving) {  // Much else follows from that wait.
    std::ranges::stable_partition(outlook.here.problems,
                                  [](const Problem& one) { return one.code == kNeedsConfirm; });
  }
  return outlook;
}

namespace {

std::string describe_failover(const Outlook& outlook) {
  const SiteStatus& status = outlook.here;
  if (!answers(status)) return fmt::format("No node of site {} answers.", status.site);
  if (status.state == State::kFencing) {
    return fmt::format("Site {} is NOT wholly fenced yet, though {} was promoted.", status.site,
                       status.epoch.source_site());
  }
  if (status.role == wire::Role::kDeposed) {
    return fmt::format("Site {} is fenced and takes no writes: {} was promoted.", status.site,
                       status.epoch.source_site());
  }
  if (status.state == State::kUnreplicated) return "Replication is off.";
  if (const SiteStatus* other = usurper(outlook)) {
    return fmt::format("Site {} still acts as the source, but {} was PROMOTED in epoch {}.",
                       status.site, other->site, other->epoch.number());
  }
  if (outlook.has_no_standby) {
    return fmt::format("Site {} {}, with no standby.", status.site, describe_service(outlook));
  }
  std::string loss = status.lag ? fmt::format("at most the last {} of writes",
                                              config::format_duration(*status.lag))
                                : "an unknown amount";
  if (outlook.unconfirmed_lag) {
    loss += fmt::format(" (at most {} if the standby still has its disks)",
                        config::format_duration(*outlook.unconfirmed_lag));
  }
  if (const auto& volumes = status.coverage.unprotected_volumes; !volumes.empty()) {
    loss += ", and ALL of " + name_a_few(volumes);
  }
  if (const auto& volumes = status.coverage.unconfirmed_volumes; !volumes.empty()) {
    loss += " (it is unknown whether the standby has " + name_a_few(volumes) + ")";
  }
  if (status.newest && status.newest->lag) {
    loss += fmt::format(", or {} without {}", config::format_duration(*status.newest->lag),
                        name_a_few(status.newest->left_behind));
  }
  if (const SiteStatus* standby = standby_in_doubt(outlook)) {
    return fmt::format("It is UNKNOWN whether site {} can be promoted now: {}.", standby->site,
                       standby->promotion_doubt);
  }
  if (!status.has_image && status.newest && status.newest->is_promotable) {
    return fmt::format("Site {} can be promoted only --image newest, without {}.", status.site,
                       name_a_few(status.newest->left_behind));
  }
  if (status.is_promotable) {
    return fmt::format("Site {} can be promoted now, and would lose {}.", status.site, loss);
  }
  if (status.has_image && !status.fitness.obstacle.empty() &&
      !status.fitness.is_etcd_the_only_obstacle) {
    return fmt::format("Site {} CANNOT be promoted now: {}.", status.site, status.fitness.obstacle);
  }
  if (status.has_image) {
    return fmt::format("Site {} can be promoted only --without-etcd, and would lose {}.",
                       status.site, loss);
  }
  const std::string lacking = name_a_few(status.shards_without_image);
  if (status.role == wire::Role::kStandby) {
    return fmt::format("Site {} CANNOT be promoted now: it has no good copy of {}.", status.site,
                       lacking);
  }
  if (!lacking.empty()) {
    return fmt::format("Site {} is the source, and is NOT known to be protected: {}.", status.site,
                       lacking);
  }
  if (const SiteStatus* other = unpromotable_standby(outlook)) {
    return fmt::format("Site {} is the source, and {} CANNOT be promoted now.", status.site,
                       other->site);
  }
  const std::string service =
      outlook.unserved_databases.empty() ? "" : ", and " + describe_service(outlook);
  return fmt::format("Site {} is the source{}. A failover now would lose {}.", status.site, service,
                     loss);
}

}  // namespace

std::string headline(const Outlook& outlook) {
  if (outlook.here.role == wire::Role::kSource || outlook.unserved_databases.empty()) {
    return describe_failover(outlook);
  }
  return fmt::format("{} Site {} {}.", describe_failover(outlook), outlook.here.epoch.source_site(),
                     describe_service(outlook));
}

std::string describe_survival(const Outlook& outlook) {
  const auto& down = outlook.down_after_a_loss;
  const std::string outage =
      down && !down->empty()
          ? fmt::format("the loss of a source host would leave its databases down ({})",
                        name_a_few(*down))
          : "";
  const std::string and_outage = outage.empty() ? "" : ", and " + outage;
  if (!outlook.survives_one_loss)
    return "unknown whether the copy would go on after a loss" + and_outage;
  if (!*outlook.survives_one_loss)
    return "the group might NOT survive the loss of one" + and_outage;
  const std::string any = outlook.there ? "any one" : "any one in this site";
  if (down && down->empty()) return "the group would survive the loss of " + any;
  return "the copy would go on after the loss of " + any +
         (outage.empty() ? "" : ", but " + outage);
}

std::string describe_keeping(const Outlook& outlook) {
  if (!outlook.keeping || outlook.keeping->bytes == 0) return "";
  const auto& [bytes, time_left, node] = *outlook.keeping;
  std::string text = config::format_size(bytes) + " at the standby";
  if (!time_left) return text;
  return fmt::format("{}; {} has room for about {} more", text, node,
                     config::format_duration(*time_left));
}

std::string describe_progress(const Outlook& outlook) {
  const Progress& progress = outlook.progress;
  if (progress.compared) {
    return fmt::format(
        "comparing checksums, {:.0f}% done{}", std::floor(*progress.compared * 100),
        progress.comparing_left
            ? ", about " + config::format_duration(*progress.comparing_left) + " left"
            : "");
  }
  if (!outlook.is_behind()) return "";
  if (!progress.drain_rate) return "not measured yet";
  if (progress.time_left) {
    return fmt::format("about {} left: the backlog shrinks by {}",
                       config::format_duration(*progress.time_left), rate(*progress.drain_rate));
  }
  if (*progress.drain_rate >= 0) return "not catching up";
  return "not catching up: the backlog grows by " + rate(*progress.drain_rate);
}

std::string_view to_string(Health health) {
  static constexpr std::array kNames{"OK", "WARNING", "CRITICAL", "UNKNOWN"};
  return kNames.at(static_cast<std::size_t>(health));
}

Verdict judge(const Outlook& outlook, Nanos max_lag) {
  using enum Health;
  const SiteStatus& status = outlook.here;
  if (!answers(status) && !status.fitness.obstacle.empty()) {
    return {kUnknown, {status.fitness.obstacle_code, status.fitness.obstacle}};
  }
  if (!answers(status)) return {kUnknown, {kNodeSilent, "the site does not answer"}};
  if (status.role == wire::Role::kDeposed || status.state == State::kUnreplicated ||
      usurper(outlook) != nullptr) {
    return {kCritical,
            {usurper(outlook) != nullptr ? kOldEpoch : kNoStandby, "the group is not replicating"}};
  }
  if (outlook.has_no_standby) {
    return {kCritical, {kNoStandby, "there is no standby until the other site has rejoined"}};
  }
  for (const SiteStatus* site : {&status, unpromotable_standby(outlook)}) {
    if (site != nullptr && site->has_image && !site->fitness.obstacle.empty()) {
      return {kCritical, {site->fitness.obstacle_code, site->fitness.obstacle}};
    }
  }
  const SiteStatus* in_doubt = standby_in_doubt(outlook);
  if ((!status.shards_without_image.empty() && in_doubt == nullptr) ||
      unpromotable_standby(outlook) != nullptr) {
    return {kCritical, {kNoImage, "the standby has no image to promote"}};
  }
  if (!status.coverage.unprotected_volumes.empty()) {
    return {kCritical, {kUnprotected, "some volumes are not protected"}};
  }
  if (status.lag.value_or(outlook.unconfirmed_lag.value_or(0ns)) > max_lag) {
    return {kCritical, {kLagHigh, "the lag is over " + config::format_duration(max_lag)}};
  }
  if (!outlook.unserved_databases.empty()) {
    return {
        kCritical,
        {kNotServed, "these databases are not served: " + name_a_few(outlook.unserved_databases)}};
  }
  if (!status.lag) return {kUnknown, {kLagHigh, "the lag is unknown"}};
  if (!status.coverage.unconfirmed_volumes.empty()) {
    return {kUnknown, {kUnprotected, "it is unknown whether some volumes are protected"}};
  }
  if (in_doubt != nullptr) return {kUnknown, {kNoImage, in_doubt->promotion_doubt}};
  if (outlook.may_be_down) {
    return {kUnknown,
            {kNotServed, "it is unknown whether these databases are served: " +
                             name_a_few(outlook.unconfirmed_databases)}};
  }
  if (!status.problems.empty()) return {kWarning, status.problems.front()};
  if (outlook.there && !outlook.there->fitness.problems.empty()) {
    return {kWarning, outlook.there->fitness.problems.front()};
  }
  if (status.state != State::kStreaming) {
    return {kWarning, {kLagHigh, fmt::format("the state is {}", to_string(status.state))}};
  }
  if (!outlook.exposures.empty()) return {kWarning, {kAtRisk, outlook.exposures.front()}};
  if (!outlook.survives_one_loss) return {kWarning, {kLinkDown, "the other site does not answer"}};
  return {};
}

}  // namespace tidemark::status
