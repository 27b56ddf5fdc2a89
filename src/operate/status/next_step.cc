#include "status/next_step.h"

#include <algorithm>
#include <array>

#include "config/quantity.h"
#include "group/placement.h"
#include "group/rebuilds.h"
#include "status/move_progress.h"
#include "status/problem_code.h"
#include "wire/images.h"
#include "wire/members.h"
#include "wire/owners.h"
#include "wire/record.h"

namespace tidemark::status {
namespace {

using admin::proto::History;
using admin::proto::NodeStatus;
using admin::proto::ShardStatus;
using group::Roster;
using SnapshotNames = std::map<std::uint64_t, std::string>;  // By id.

// What one node says of one shard.
struct Voice {
  std::string name;
  const NodeStatus* node = nullptr;  // Null if it is silent.
  const ShardStatus* copy = &ShardStatus::default_instance();
  std::string objection;  // Why it cannot speak for that roster.
  bool is_in_step = false;

  bool is_silent() const { return node == nullptr; }
};

// The cut that stands for the committed one in a shard that is detached. Zero for any other.
std::uint64_t cut_of_detached(const wire::SiteRecord& record, const std::string& shard) {
  const bool is_detached =
      !wire::is_member(record, shard) && !wire::is_left_behind(record, wire::shard_id(shard));
  return is_detached ? wire::last_commit_with(record, shard) : 0;
}

Voice voice_of(const std::string& name, const std::string& shard, std::uint64_t version,
               const Answers& answers) {
  Voice voice{name};
  const auto answer = answers.nodes.find(name);
  if (answer == answers.nodes.end()) {
    voice.objection = name + " does not answer";
    return voice;
  }
  const NodeStatus& node = *(voice.node = &answer->second);
  for (const auto* copies : {&node.shards(), &node.second_copies(), &node.extra_copies()}) {
    for (const ShardStatus& copy : *copies) {
      if (copy.name() == shard && !copy.is_absent()) voice.copy = &copy;
    }
  }
  const auto known = node.roster_versions().find(shard);
  if (known == node.roster_versions().end() || known->second != version ||
      node.record().epoch().number() != answers.highest.epoch().number() ||
      wire::supersedes(answers.highest.epoch(), node.record().epoch(), shard)) {
    voice.objection = name + " has yet to hear of it";
  } else if (voice.copy->phase() == ShardStatus::STOPPED) {
    voice.objection = fmt::format("its copy on {} is stopped: {}", name, voice.copy->problem());
  } else if (voice.copy->phase() == ShardStatus::STARTING) {
    voice.objection = fmt::format("its copy on {} is starting", name);
  }
  const std::uint64_t last_cut = cut_of_detached(answers.highest, shard);
  const bool has_the_image = (voice.copy->is_in_step() && voice.copy->committed_cut() != 0) ||
                             (last_cut != 0 && voice.copy->image_cut() >= last_cut);
  voice.is_in_step = voice.objection.empty() && voice.copy->phase() == ShardStatus::RECEIVING &&
                     has_the_image && node.problem().empty();
  return voice;
}

SnapshotNames snapshots_of(const Voice& voice) {
  SnapshotNames names;
  for (const History::Snapshot& one : voice.copy->history().snapshots()) {
    if (!one.volumes().empty()) names[one.id()] = one.name();  // Else they were all removed.
  }
  return names;
}

std::string lacking_snapshot(const Voice& heir, const SnapshotNames& snapshots) {
  const History& history = heir.copy->history();
  for (const History::Snapshot& lacking : history.lacking_snapshots()) {
    return fmt::format("{} has yet to get snapshot {}{}{}", heir.name, lacking.name(),
                       lacking.obstacle().empty() ? "" : ": ", lacking.obstacle());
  }
  for (const auto& [id, name] : snapshots) {
    if (std::ranges::count(history.snapshots(), id, &History::Snapshot::id) > 0 ||
        std::ranges::count(history.known_snapshots(), id) > 0) {
      continue;
    }
    return fmt::format("{} has yet to get snapshot {}", heir.name, name);
  }
  return "";
}

// Points are regained from the newest back. Each copy gives them up by its own clocks.
std::string lacking_points(const Voice& joiner, const Voice& other, Nanos window) {
  const History& own = joiner.copy->history();
  const History& theirs = other.copy->history();
  const bool are_both_cramped = !own.problem().empty() && !theirs.problem().empty();
  if (!theirs.has_oldest_point_unix_ms() || are_both_cramped || Nanos{own.reach_ns()} >= window ||
      own.has_given_up_points() ||
      (own.has_oldest_point_unix_ms() &&
       own.oldest_point_unix_ms() <= theirs.oldest_point_unix_ms())) {
    return "";
  }
  return fmt::format("{} has yet to get the points of the history that {} has{}{}", joiner.name,
                     other.name, own.problem().empty() ? "" : ": ", own.problem());
}

std::string doubted_blocks(const Voice& voice) {
  const admin::proto::BlockHealth& blocks = voice.copy->blocks();
  if (blocks.bad() != 0) return fmt::format("the copy on {} has bad blocks", voice.name);
  return blocks.awaits_comparison() ? "a volume that was trusted has yet to be compared" : "";
}

class Judge {
 public:
  Judge(const config::Config& config, const Roster& roster, const Answers& answers)
      : config_(config),
        roster_(roster),
        record_(answers.highest),
        shard_(config.shards.at(roster.shard())),
        stayer_(hear(config::seats_of(shard_, roster.site()).stayer, answers)),
        leaver_(hear(roster.leaver(), answers)),
        joiner_(hear(roster.joiner(), answers)) {}

  Step step() const {
    const wire::Role role = wire::role_of(record_, roster_.site());
    if (std::pair(record_.epoch().number(), wire::owner_number(record_.epoch(), shard_.name)) <
        std::pair(roster_.epoch(), roster_.owner_number())) {
      return wait("its nodes have yet to hear who owns it");
    }
    if (role == wire::Role::kDeposed) return wait("the site has yet to rejoin");
    if (role == wire::Role::kSource) return at_source();
    return is_filling() ? filling_at_standby() : switched_at_standby();
  }

  const Voice& joiner() const { return joiner_; }
  bool is_copying() const {
    return is_filling() && joiner_.objection.empty() && leaver_in_use().empty() &&
           (stayer_.objection.empty() || leaver_.is_in_step);
  }

 private:
  Voice hear(const std::string& node, const Answers& answers) const {
    return voice_of(node, shard_.name, group::version_of(roster_), answers);
  }
  bool is_filling() const { return roster_.stage() == Roster::FILLING; }
  static Step wait(std::string reason) { return {.reason = std::move(reason)}; }
  // Unless there is an obstacle.
  static Step go_to(Roster::Stage stage, const std::string& obstacle, bool needs_patience) {
    return {obstacle.empty() ? std::optional(stage) : std::nullopt, obstacle, needs_patience};
  }

  Step at_source() const {
    const group::Placement placement(config_, record_.epoch(), shard_);
    if (placement.owner() == leaver_.name) {
      return {Roster::UNDONE, leaver_.name + " has come to serve it"};
    }
    if (is_filling() && placement.owner() == joiner_.name) return {Roster::SWITCHED};
    const bool has_moved = placement.owner() == joiner_.name;
    const Voice& owner = has_moved ? joiner_ : stayer_;
    const Voice& partner = has_moved ? stayer_ : joiner_;
    if (wire::feeds_second_copies(record_, roster_.site()))
      return before_the_rejoin(owner, partner);
    if (placement.lasting_copy().empty()) {
      return is_filling() ? Step{Roster::UNDONE, "the source site keeps no local copies"}
                          : Step{Roster::DONE};
    }
    if (!owner.objection.empty()) return wait(owner.objection);
    const admin::proto::LocalCopy& local = owner.copy->local_copy();
    if (is_filling()) {
      if (roster_.is_unasked() && !leaver_.is_silent() && local.node() == leaver_.name &&
          local.problem().empty()) {
        return leaver_is_back();
      }
      if (local.is_extra_current()) return fill_past("");
      return fill_past(local.extra_problem().empty() ? owner.name + " does not feed it yet"
                                                     : local.extra_problem());
    }
    if (!local.has_settled_voters()) return wait("its voters have yet to take the change");
    return go_to(Roster::DONE, partner.is_silent() ? "" : local.problem(), partner.is_silent());
  }

  // Until then an owner feeds only one copy. So a joiner can take the place only of one that is
  // away, and is filled as a member.
  Step before_the_rejoin(const Voice& owner, const Voice& partner) const {
    if (!roster_.is_unasked()) return wait("the other site has yet to rejoin");
    if (is_filling() && !leaver_.is_silent()) return leaver_is_back();
    if (!owner.objection.empty()) return wait(owner.objection);
    if (owner.copy->phase() != ShardStatus::SERVING) return wait(owner.name + " does not serve it");
    if (is_filling()) {
      if (auto undone = undo_for_the_joiner()) return *undone;
      return go_to(Roster::SWITCHED, joiner_.objection, false);
    }
    const admin::proto::LocalCopy& local = owner.copy->local_copy();
    if (config_.source_copies > 1 && !local.has_settled_voters()) {
      return wait("its voters have yet to take the change");
    }
    const bool is_fed = owner.copy->has_second_copy_lag_ns() || partner.is_silent();
    return go_to(Roster::DONE, is_fed ? "" : "it is catching up", partner.is_silent());
  }

  Step leaver_is_back() const { return {Roster::UNDONE, leaver_.name + " is back"}; }

  std::optional<Step> undo_for_the_joiner() const {
    if (joiner_.copy->space_wanted_bytes() != 0 ||
        code_named(joiner_.copy->problem_code()) == Code::kDiskFull) {
      return Step{Roster::UNDONE, fmt::format("the disk of {} has no room for it", joiner_.name),
                  true};
    }
    if (joiner_.copy->phase() == ShardStatus::STOPPED ||
        (roster_.is_unasked() && joiner_.is_silent())) {
      return Step{Roster::UNDONE, joiner_.objection, true};
    }
    return std::nullopt;
  }

  Step filling_at_standby() const {
    if (roster_.is_unasked() && leaver_.is_in_step) return leaver_is_back();
    if (!joiner_.is_in_step) return fill_past("it is catching up");
    for (const Voice* member : {&stayer_, &leaver_}) {
      if (member->copy->keeping().cuts_size() > joiner_.copy->keeping().cuts_size()) {
        return fill_past(joiner_.name + " lacks an earlier cut that the site keeps");
      }
    }
    return fill_past("");
  }

  // `backlog`: why the joiner lacks the present content, if it does.
  Step fill_past(const std::string& backlog) const {
    if (auto undone = undo_for_the_joiner()) return *undone;
    const std::array obstacles{
        joiner_.objection,
        backlog,
        lacking_snapshot(joiner_, snapshots_of(stayer_)),
        lacking_snapshot(joiner_, snapshots_of(leaver_)),
        lacking_points(joiner_, stayer_, config_.history.window),
        leaver_.copy->history().why_needed(),
        leaver_.is_silent() || leaver_.copy->blocks().bad() != 0 ? "" : doubted_blocks(joiner_),
        leaver_in_use()};
    const auto first = std::ranges::find_if_not(obstacles, &std::string::empty);
    // What a silent member has is not known. A rebuild has waited for its leaver already.
    const bool is_given_up = roster_.is_unasked() && leaver_.is_silent();
    return go_to(Roster::SWITCHED, first == obstacles.end() ? "" : *first,
                 !stayer_.objection.empty() || (!leaver_.objection.empty() && !is_given_up));
  }

  std::string leaver_in_use() const {
    if (leaver_.is_silent()) return "";
    if (leaver_.copy->pledged_cut() != 0) return "a promotion may go back in its history";
    const admin::proto::Fitness& fitness = leaver_.node->fitness();
    if (fitness.has_drill()) return fmt::format("a drill runs on {}", leaver_.name);
    for (const auto& [name, clients] : fitness.clients()) {
      // Of a snapshot. The volume's own export is dead there.
      const std::string volume = name.substr(name.find('/') + 1);
      if (volume == name || std::ranges::count(shard_.volumes, volume, &config::Volume::name) == 0)
        continue;
      return fmt::format("a client has {} open on {}", name, leaver_.name);
    }
    return "";
  }

  // A leaver that has heard of the switch offers no more cuts, and the leader ignores any other.
  Step switched_at_standby() const {
    std::string obstacle;
    bool is_held = false;
    // What the leaver has of a detached shard beyond its image is never committed.
    const bool is_detached = cut_of_detached(record_, shard_.name) != 0;
    for (const Voice* member : {&stayer_, &joiner_}) {
      if (member->is_in_step &&
          (is_detached || member->copy->next_cut() >= leaver_.copy->next_cut())) {
        is_held = true;
      } else if (!member->is_silent() || obstacle.empty()) {
        obstacle = member->objection.empty() ? member->name + " is catching up" : member->objection;
      }
    }
    const bool is_any_silent = stayer_.is_silent() || joiner_.is_silent();
    return go_to(Roster::DONE, is_held && is_any_silent ? "" : obstacle,
                 is_any_silent || !leaver_.objection.empty());
  }

  const config::Config& config_;
  const Roster& roster_;
  const wire::SiteRecord& record_;
  const config::Shard& shard_;
  Voice stayer_;
  Voice leaver_;
  Voice joiner_;
};

}  // namespace

Step next_step(const config::Config& config, const Roster& roster, const Answers& answers) {
  return Judge(config, roster, answers).step();
}

std::string why_copy_is_needed(const config::Config& config, const config::Shard& shard,
                               const std::string& site, const Answers& answers) {
  const wire::SiteRecord& record = answers.highest;
  const wire::Role role = wire::role_of(record, site);
  const config::Seats& seats = config::seats_of(shard, site);
  if (role == wire::Role::kDeposed || wire::feeds_second_copies(record, site)) {
    return "a rejoin is still to come";
  }
  if (!seats.extra.empty()) return "another of its copies is moving";
  if (seats.members.size() < 2) return "the site keeps only one other copy";
  if (wire::has_two_images(record)) return "a shard is left behind";
  const group::Placement placement(config, record.epoch(), shard);
  if (role == wire::Role::kSource && std::ranges::count(seats.members, placement.owner()) == 0) {
    return "its nodes have yet to hear who owns it";
  }
  for (const std::string& name : seats.members) {
    const Voice member = voice_of(name, shard.name, seats.version, answers);
    if (!member.objection.empty()) return member.objection;
    if (role == wire::Role::kStandby && !member.is_in_step) return name + " is catching up";
    const admin::proto::LocalCopy& local = member.copy->local_copy();
    if (role == wire::Role::kSource && name == placement.owner() &&
        (member.copy->phase() != ShardStatus::SERVING || member.copy->holds_writes() ||
         local.node().empty() || !local.problem().empty())) {
      return "the shard has no current local copy";
    }
    if (std::string doubt = doubted_blocks(member); !doubt.empty()) return doubt;
  }
  return "";
}

std::string MoveProgress::describe() const {
  return fmt::format("{} from {} to {}: {} of at most {} copied{}{}", shard, from, to,
                     config::format_size(std::min(copied_bytes, most_bytes)),
                     config::format_size(most_bytes), waits_for.empty() ? "" : "; ", waits_for);
}

std::vector<MoveProgress> moves_in(const config::Config& config, const std::string& site,
                                   const Answers& answers) {
  std::vector<MoveProgress> moves;
  for (const auto& [name, shard] : config.shards) {
    const std::optional<Roster> roster = group::move_under_way(shard, site);
    if (!roster) continue;
    const Judge judge(config, *roster, answers);
    MoveProgress& move = moves.emplace_back(name, roster->leaver(), roster->joiner());
    move.copied_bytes = judge.joiner().copy->journaled_bytes();
    for (const config::Volume& volume : shard.volumes) move.most_bytes += volume.size;
    move.waits_for = judge.step().reason;
    move.is_copying = judge.is_copying();
    move.is_unasked = roster->is_unasked();
  }
  return moves;
}

std::vector<admin::proto::Absence> absences_in(const config::Config& config,
                                               const std::string& site, const Answers& answers) {
  std::vector<admin::proto::Absence> absences;
  for (const auto& [node, answer] : answers.nodes) {
    absences.insert(absences.end(), answer.absences().begin(), answer.absences().end());
  }
  if (config.failover.rebuild_after || answers.nodes.empty() ||
      !group::keeps_two_copies(config, answers.highest, site)) {
    return absences;
  }
  for (const auto& [node, why] : answers.silent) {
    admin::proto::Absence absence;
    absence.set_node(node);
    absence.set_obstacle("failover.rebuild_after is \"never\"");
    for (const auto& [name, shard] : config.shards) {
      if (std::ranges::count(config.copies_of(shard, site), node) > 0) absence.add_shards(name);
    }
    if (!absence.shards().empty()) absences.push_back(std::move(absence));
  }
  return absences;
}

}  // namespace tidemark::status
