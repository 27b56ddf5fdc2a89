#include "admin/move.h"

#include <algorithm>

#include "admin/seen.h"
#include "group/placement.h"
#include "status/orders.h"
#include "status/whereabouts.h"
#include "wire/owners.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPollInterval = 50ms;
constexpr Nanos kTellInterval = 2s;
constexpr Nanos kPatience = 10s;  // With each obstacle, while nothing catches up.
constexpr Nanos kLongestHandover = 60s;
constexpr int kMostOrders = 3;  // An obstacle may arise between a look and the order.

class Errand {
 public:
  Errand(Desk& desk, MovePlan& plan, const MoveEvents& events)
      : desk_(desk), plan_(plan), events_(events) {}

  Status run() {
    Status outcome = hand_over();
    events_.on_handovers_end();
    return outcome;
  }

 private:
  Status hand_over() {
    if (const Status ready = prepare(); !ready) {
      return fail("nothing was moved: {}", ready.error().message);
    }
    for (int orders = 1;; ++orders) {
      TRY(await_readiness());  // An engine that stops may write much.
      const Status ordered = order();
      TRY(await_outcome(ordered.has_value()));
      const auto left = std::ranges::find(plan_.moves, false, &Move::is_done);
      if (left == plan_.moves.end()) return {};
      if (!ordered && orders < kMostOrders) {
        events_.on_step("Ordering again: " + ordered.error().message);
        continue;
      }
      TRY(ordered);
      return fail("shard {} was not handed over in time, so {} serves it{}", left->shard,
                  place_of(*left).node, causes_of(status_));
    }
  }

  const status::Whereabouts& place_of(const Move& move) const { return places_.at(move.shard); }
  bool has_new_owner(const Move& move) const {
    return wire::owner_number(status_.epoch, move.shard) >= move.number;
  }
  bool has_begun(const Move& move) const {
    return has_new_owner(move) || place_of(move).is_handing_over;
  }

  Status look() {
    answers_ = desk_.ask(plan_.site);
    status_ = summarize(desk_.config(), plan_.site, answers_);
    if (answers_.nodes.empty()) {
      return fail("no node of site {} answers{}", plan_.site, causes_of(status_));
    }
    if (status_.epoch.number() != plan_.epoch) {
      return fail("{}", kRolesHaveChanged);
    }
    places_ = whereabouts_of(desk_.config(), status_, answers_);
    for (Move& move : plan_.moves) {
      move.is_done = place_of(move).node == move.to && place_of(move).is_serving;
    }
    return {};
  }

  Status prepare() {
    TRY(await_readiness());
    TRY(try_etcd());
    // An engine that has lost a volume already could not stop.
    std::set<std::string> databases, nodes;
    for (const Move& move : plan_.moves) {
      if (place_of(move).is_serving && !has_begun(move)) databases.merge(std::set(move.databases));
    }
    for (const auto& [shard, place] : places_) {
      if (place.is_serving) continue;
      for (const std::string& database : place.databases) databases.erase(database);
    }
    for (const auto& [shard, place] : places_) {
      if (std::ranges::find_first_of(place.databases, databases) != place.databases.end()) {
        nodes.insert(place.node);
      }
    }
    if (databases.empty()) return {};
    TRY(events_.stop_engines(databases, nodes));
    return try_etcd();
  }

  // An owner that alone has lost etcd is one to move away from.
  Status try_etcd() {
    std::set<std::string> nodes;
    for (const Move& move : plan_.moves) {
      if (place_of(move).is_serving && !has_begun(move)) nodes.insert(move.to);
    }
    return desk_.try_etcd_from(nodes);
  }

  Status await_readiness() {
    std::uint64_t least_backlog = UINT64_MAX;
    Nanos deadline{};
    std::set<std::string> obstacles;  // A node that starts passes several.
    std::string told;
    for (Nanos tell_at = desk_.now() + kTellInterval / 4;; desk_.sleep(kPollInterval)) {
      TRY(look());
      bool has_progressed = status_.backlog_bytes < least_backlog;
      least_backlog = std::min(least_backlog, status_.backlog_bytes);
      std::string obstacle;
      for (const Move& move : plan_.moves) {
        if (has_begun(move)) continue;
        const bool is_away = answers_.silent.contains(move.to);
        const std::string why = is_away ? move.to + " does not answer" : place_of(move).obstacle;
        if (why.empty()) continue;
        obstacle = fmt::format("shard {} cannot be handed over, as {}", move.shard, why);
        has_progressed |= status_.local_copies.at(move.shard).is_catching_up();
        // A lost host's last writes are committed only once the other hosts' backlogs have crossed.
        has_progressed |= !place_of(move).is_serving && status_.state == status::State::kCatchingUp;
      }
      if (obstacle.empty()) return {};
      if (obstacles.insert(obstacle).second || has_progressed) deadline = desk_.now() + kPatience;
      if (desk_.now() > deadline) return fail("{}{}", obstacle, causes_of(status_));
      if (desk_.now() < tell_at || std::exchange(told, obstacle) == obstacle) continue;
      tell_at = desk_.now() + kTellInterval;
      events_.on_step("Waiting: " + obstacle);
    }
  }

  Status order() {
    proto::Request request = planned_in(status_.epoch);
    for (const Move& move : plan_.moves) {
      if (has_begun(move)) continue;
      wire::Owner& next = (*request.mutable_move()->mutable_to())[move.shard];
      next.set_node(move.to);
      next.set_number(move.number);
    }
    if (request.has_move()) TRY(desk_.order(plan_.site, request));
    return {};
  }

  // Until each shard is served again, on either node.
  Status await_outcome(bool was_ordered) {
    auto is_under_way = [&](const Move& move) {
      const status::Whereabouts& place = place_of(move);
      return place.is_handing_over || (!place.is_serving && (was_ordered || has_new_owner(move)));
    };
    for (const Nanos deadline = desk_.now() + kLongestHandover;; desk_.sleep(kPollInterval)) {
      TRY(look());
      const auto late = std::ranges::find_if(plan_.moves, is_under_way);
      if (late == plan_.moves.end()) return {};
      if (desk_.now() < deadline) continue;
      return fail("shard {} takes no writes yet: it {}{}", late->shard,
                  place_of(*late).describe_handover(), causes_of(status_));
    }
  }

  Desk& desk_;
  MovePlan& plan_;
  const MoveEvents& events_;
  status::Answers answers_;
  status::SiteStatus status_;
  std::map<std::string, status::Whereabouts> places_;
};

}  // namespace

Status carry_out(Desk& desk, MovePlan& plan, const MoveEvents& events) {
  if (plan.copies.empty() && plan.later_copies.empty()) {
    return plan.moves.empty() ? Status{} : Errand(desk, plan, events).run();
  }
  config::Config config = desk.config();
  Desk seated(desk.env(), config, desk.waiter(), std::bind_front(&Desk::say, &desk));
  if (plan.cancels) return cancel_copy_moves(seated, config, plan.site, plan.copies);
  TRY(move_copies(seated, config, plan.site, plan.copies, events.on_step));
  if (!plan.moves.empty()) {
    // A host may have been lost, and its shards handed over, while the copies were made.
    const wire::Epoch epoch = seated.ask(plan.site).highest.epoch();
    for (Move& move : plan.moves) {
      const group::Placement placement(config, epoch, config.shards.at(move.shard));
      move.number = wire::owner_number(epoch, move.shard) + (placement.owner() == move.to ? 0 : 1);
    }
    const Status moved = Errand(seated, plan, events).run();
    if (!moved && !plan.copies.empty()) {
      return fail("the copies are in place, but then {}", moved.error().message);
    }
    TRY(moved);
  }
  return move_copies(seated, config, plan.site, plan.later_copies, events.on_step);
}

}  // namespace tidemark::admin
