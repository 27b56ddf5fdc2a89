#include "admin/copy_move.h"

#include <algorithm>

#include "group/rosters.h"
#include "status/move_progress.h"
#include "status/orders.h"
#include "wire/owners.h"
#include "wire/register.h"

namespace tidemark::admin {
namespace {

using group::Roster;
using group::Rosters;

constexpr Nanos kPollInterval = 200ms;
constexpr Nanos kTellInterval = 2s;
constexpr Nanos kPatience = 2min;  // With one obstacle, while nothing is copied.
constexpr group::Lines::Patience kAnswerPatience{.in_all = 1s};

class Errand {
 public:
  Errand(Desk& desk, config::Config& config, std::string site)
      : desk_(desk), config_(config), site_(std::move(site)) {}

  Status move(std::vector<CopyMove>& moves, const OnStep& on_step) {
    while (true) {
      TRY(exchange_rosters());
      const std::vector<CopyMove*> wave = next_wave(moves);
      if (wave.empty()) return {};
      const auto is_ordered = order(wave);
      TRY(is_ordered);
      if (*is_ordered) TRY(watch(wave, on_step));
    }
  }

  Status cancel(std::vector<CopyMove>& moves) {
    TRY(exchange_rosters());
    std::vector<Roster> undone;
    for (const CopyMove& move : moves) {
      const Roster* roster = group::find_roster(known_, site_, move.shard);
      if (roster == nullptr || !is_under_way(move) || roster->stage() != Roster::FILLING) {
        return fail("{} is a copy of shard {} by now: move it back once the move has ended",
                    move.to, move.shard);
      }
      undone.emplace_back(*roster).set_stage(Roster::UNDONE);
    }
    const auto is_undone = swap_in(undone);
    TRY(is_undone);
    if (!*is_undone) return fail("the move has ended meanwhile");
    for (CopyMove& move : moves) move.is_done = true;
    return {};
  }

 private:
  const config::Shard& shard_of(const CopyMove& move) const {
    return config_.shards.at(move.shard);
  }
  const config::Seats& seats_of(const CopyMove& move) const {
    return config::seats_of(shard_of(move), site_);
  }
  bool is_member(const CopyMove& move, const std::string& node) const {
    return std::ranges::count(config_.copies_of(shard_of(move), site_), node) > 0;
  }
  bool is_under_way(const CopyMove& move) const {
    const auto roster = group::move_under_way(shard_of(move), site_);
    return roster && roster->leaver() == move.from && roster->joiner() == move.to;
  }
  bool has_ended_well(const CopyMove& move) const {
    return seats_of(move).extra.empty() && is_member(move, move.to) && !is_member(move, move.from);
  }

  // Tells the nodes what it has put in etcd, and hears what they know.
  Status exchange_rosters() {
    group::proto::Request request;
    request.mutable_known()->set_epoch(UINT64_MAX);
    request.set_known_rosters(group::checksum_of(known_));
    request.set_rosters(untold_.SerializeAsString());
    const auto replies = desk_.await<group::Replies>([&](auto done) {
      lines_.ask(config_.nodes_of(site_), request, kAnswerPatience, std::move(done));
    });
    group::raise_by_replies(desk_.env().network, known_, replies);
    group::seat(config_, known_);
    auto has_a_config = [](const auto& one) { return group::is_accepted(one.second.version()); };
    if (std::ranges::any_of(replies, has_a_config)) return {};
    return fail("no node of site {} that holds the group's config answers", site_);
  }

  // Shards that are on the same nodes go together, as they may share a database.
  std::vector<CopyMove*> next_wave(std::vector<CopyMove>& moves) const {
    std::vector<CopyMove*> wave;
    std::map<std::string, std::set<std::string>> feeders_of;
    for (CopyMove& move : moves) {
      move.is_done |= has_ended_well(move);
      if (move.is_done) continue;
      const std::vector<std::string> members = config_.copies_of(shard_of(move), site_);
      std::set<std::string> feeders(members.begin(), members.end());
      feeders.insert(move.from);
      feeders.erase(move.to);
      if (feeders_of.try_emplace(move.to, feeders).first->second == feeders) wave.push_back(&move);
    }
    return wave;
  }

  Result<bool> order(const std::vector<CopyMove*>& wave) {
    const status::Answers answers = desk_.ask(site_);
    std::vector<Roster> orders;
    for (const CopyMove* move : wave) {
      if (is_under_way(*move)) continue;
      TRY(check_copies_can_move(config_, site_, answers));
      if (!answers.nodes.contains(move->to)) return fail("{} does not answer", move->to);
      if (!seats_of(*move).extra.empty() || !is_member(*move, move->from) ||
          is_member(*move, move->to)) {
        return fail("another move of shard {} came first: run this again", move->shard);
      }
      Roster& roster = orders.emplace_back(group::next_roster(config_, shard_of(*move), site_));
      roster.set_leaver(move->from);
      roster.set_joiner(move->to);
      const wire::Epoch& epoch = answers.highest.epoch();
      roster.set_epoch(epoch.number());
      roster.set_owner_number(wire::owner_number(epoch, move->shard));
      TRY(group::add_warrant(desk_.env().network, roster));
    }
    if (orders.empty()) return true;
    for (const auto& [node, answer] : desk_.ask(config_.other_site(site_)).nodes) {
      if (!answer.follows_rosters()) return fail("{} runs an earlier release: upgrade it", node);
    }
    return swap_in(orders);
  }

  // All or none. etcd may hold a later roster than any node, after a run that was interrupted.
  // False if none went in only because the nodes have just replaced a third voter.
  Result<bool> swap_in(const std::vector<Roster>& rosters) {
    const auto rivals = std::make_shared<Rosters>();
    std::map<std::string, std::uint64_t> versions;
    for (const Roster& roster : rosters) {
      versions[roster.shard()] = config::seats_of(config_.shards.at(roster.shard()), site_).version;
    }
    auto edit = [=](Rosters stored) -> Result<std::optional<Rosters>> {
      rivals->Clear();
      for (const Roster& next : rosters) {
        const Roster* present = group::find_roster(stored, next.site(), next.shard());
        const bool is_own = present != nullptr && present->warrant() == next.warrant() &&
                            (next.stage() == Roster::FILLING || present->stage() == next.stage());
        if (present != nullptr && !is_own &&
            group::version_of(*present) > versions.at(next.shard())) {
          group::raise(*rivals, *present);
        }
        group::raise(stored, next);
      }
      return rivals->all().empty() ? std::optional(std::move(stored)) : std::nullopt;
    };
    const Status swapped = desk_.await<Status>([&](auto done) {
      wire::change_key<Rosters>(desk_.env().etcd, group::kRostersKey, group::kRostersFormat, edit,
                                std::move(done));
    });
    if (!swapped) {
      return fail("etcd did not confirm the order ({}): run this again", swapped.error().message);
    }
    untold_ = *rivals;
    for (const Roster& roster : rivals->all().empty() ? rosters : std::vector<Roster>{}) {
      group::raise(untold_, roster);
    }
    group::raise_by_signed(desk_.env().network, known_, untold_);
    TRY(exchange_rosters());
    if (rivals->all().empty()) return true;
    auto is_a_known_change_of_voter = [&](const Roster& rival) {
      return rival.joiner().empty() &&
             config::seats_of(config_.shards.at(rival.shard()), site_).version >=
                 group::version_of(rival);
    };
    if (std::ranges::all_of(rivals->all(), is_a_known_change_of_voter)) return false;
    return fail("another move of shard {} came first: run this again", rivals->all(0).shard());
  }

  Status watch(const std::vector<CopyMove*>& wave, const OnStep& on_step) {
    std::map<std::string, status::MoveProgress> last;
    std::string told;
    Nanos deadline = desk_.now() + kPatience;
    for (Nanos tell_at = desk_.now() + kTellInterval / 4;; desk_.sleep(kPollInterval)) {
      const status::Answers answers = desk_.ask(site_);
      TRY(exchange_rosters());
      for (status::MoveProgress& now : status::moves_in(config_, site_, answers)) {
        if (now.is_copying || now.waits_for != last[now.shard].waits_for)
          deadline = desk_.now() + kPatience;
        last[now.shard] = std::move(now);
      }
      std::string line;
      for (CopyMove* move : wave) {
        move->is_done |= has_ended_well(*move);
        if (move->is_done) continue;
        if (!is_under_way(*move)) return undone(*move, last[move->shard].waits_for);
        if (line.empty()) line = last.at(move->shard).describe();
      }
      if (line.empty()) return await_hearing(wave);
      if (desk_.now() > deadline) {
        return fail(
            "the move stands still, and goes on by itself once it can, unless you --cancel "
            "it: {}{}",
            line, causes_of(summarize(config_, site_, answers)));
      }
      if (desk_.now() < tell_at || std::exchange(told, line) == line) continue;
      tell_at = desk_.now() + kTellInterval;
      on_step("Copying " + line);
    }
  }

  static Status undone(const CopyMove& move, const std::string& last_seen) {
    return fail("the move of shard {} from {} to {} was undone: see the log of the site's leader{}",
                move.shard, move.from, move.to,
                last_seen.empty() ? "" : ". At the last look, " + last_seen);
  }

  // So that the next command finds it ended, whichever node it asks.
  Status await_hearing(const std::vector<CopyMove*>& wave) {
    for (const Nanos deadline = desk_.now() + kTellInterval; desk_.now() < deadline;
         desk_.sleep(kPollInterval / 4)) {
      auto has_heard = [&](const auto& node) {
        const auto& versions = node.second.roster_versions();
        return std::ranges::all_of(wave, [&](const CopyMove* move) {
          return versions.contains(move->shard) &&
                 versions.at(move->shard) >= seats_of(*move).version;
        });
      };
      if (std::ranges::all_of(desk_.ask(site_).nodes, has_heard)) break;
    }
    return {};
  }

  Desk& desk_;
  config::Config& config_;
  std::string site_;
  group::Lines lines_{desk_.env()};
  Rosters known_;
  Rosters untold_;
};

}  // namespace

std::set<std::string> neighbouring_kin(const config::Config& config, const config::Shard& shard,
                                       const std::string& site) {
  const std::vector<std::string> members = config.copies_of(shard, site);
  std::set<std::string> names{shard.name};
  for (std::vector<const config::Shard*> unseen{&shard}; !unseen.empty();) {
    const auto& volumes = unseen.back()->volumes;
    unseen.pop_back();
    for (const auto& [name, other] : config.shards) {
      if (!names.contains(name) &&
          std::ranges::find_first_of(volumes, other.volumes, {}, &config::Volume::database,
                                     &config::Volume::database) != volumes.end() &&
          std::ranges::is_permutation(config.copies_of(other, site), members)) {
        names.insert(name);
        unseen.push_back(&other);
      }
    }
  }
  return names;
}

Status check_copies_can_move(const config::Config& config, const std::string& site,
                             const status::Answers& answers) {
  if (config.standby_copies < 2) {
    return fail(
        "a copy moves only beside another: set replication.target_copies = 2, and run `tidemark "
        "reload`");
  }
  const wire::SiteRecord& record = answers.highest;
  if (wire::role_of(record, site) == wire::Role::kDeposed ||
      wire::feeds_second_copies(record, site)) {
    return fail("no copy moves until site {} has rejoined",
                config.other_site(record.epoch().source_site()));
  }
  for (const auto& [node, answer] : answers.nodes) {
    if (!answer.follows_rosters()) return fail("{} runs an earlier release: upgrade it", node);
  }
  return {};
}

Status move_copies(Desk& desk, config::Config& config, const std::string& site,
                   std::vector<CopyMove>& moves, const OnStep& on_step) {
  return moves.empty() ? Status{} : Errand(desk, config, site).move(moves, on_step);
}

Status cancel_copy_moves(Desk& desk, config::Config& config, const std::string& site,
                         std::vector<CopyMove>& moves) {
  return moves.empty() ? Status{} : Errand(desk, config, site).cancel(moves);
}

}  // namespace tidemark::admin
