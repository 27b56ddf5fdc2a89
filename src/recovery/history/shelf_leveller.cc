#include "history/shelf_leveller.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"
#include "history/snapshot_list.h"
#include "status/locks.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kInterval = 2s;
constexpr Nanos kPatience = 5s;
constexpr Nanos kLongestRest = 2min;
constexpr int kFailuresOfAbsence = 3;  // One that is only opened again is back by then.

}  // namespace

ShelfLeveller::ShelfLeveller(env::Env env, Past& past, Shelf& shelf, env::Worker& worker, Copy copy)
    : env_(env),
      past_(past),
      shelf_(shelf),
      worker_(worker),
      copy_(std::move(copy)),
      timer_(env.loop.timer([this] { look(); })) {
  if (shelf_.has_news() || shelf_.endings().hash() != 0 || copy_.is_joining()) look_soon();
}

void ShelfLeveller::look_soon() {
  if (!is_asking_ && (is_idle_ || !timer_->is_set())) timer_->set(0ns);
}

void ShelfLeveller::look() {
  const std::string partner = copy_.partner();
  if (partner.empty()) {
    line_.reset();
    return take_in({});
  }
  if (line_ && line_->node() != partner) safe_on_partner_.clear();
  if (!line_ || line_->node() != partner) line_.emplace(env_, copy_.shard, partner);
  proto::Request request;
  request.set_lists_snapshots(true);
  request.set_compare_shelves(shelf_.fingerprint());
  if (!copy_.is_offered) request.set_endings_hash(shelf_.endings().hash());
  is_asking_ = true;
  line_->ask(request, {}, kPatience,
             [this, asked = request.compare_shelves(),
              now = env_.clock.steady()](const Result<Answer>& answer) {
               is_asking_ = false;
               failures_ = answer ? 0 : std::min(failures_ + 1, kFailuresOfAbsence);
               if (answer && !copy_.is_offered && rule_holds("endings-go-with-a-copy")) {
                 shelf_.learn(answer->reply.endings());
               }
               if (answer && asked == shelf_.fingerprint()) {
                 safe_at_ = now;
                 take_in(answer->reply);
               }
               const bool is_needed = (shelf_.has_news() && !copy_.is_offered) ||
                                      !wanted_.empty() || copy_.is_joining();
               const bool has_endings = shelf_.endings().hash() != 0 && !copy_.is_offered;
               is_idle_ = !is_needed && answer && answer->reply.has_same_shelf() &&
                          !answer->reply.has_endings();
               is_needed || has_endings ? timer_->set(kInterval) : line_.reset();
             });
}

void ShelfLeveller::take_in(const proto::Reply& reply) {
  proto::State same;
  if (reply.has_same_shelf()) shelf_.describe(same);
  const std::vector<proto::NamedSnapshot> theirs =
      snapshots_in(reply.has_same_shelf() ? same : reply.state());
  if (!copy_.is_offered) shelf_.learn_from(theirs);
  std::map<std::uint64_t, Wanted> before = std::exchange(wanted_, {});
  safe_on_partner_.clear();
  for (const proto::NamedSnapshot& about : theirs) {
    if (reply.has_spare_room() && !about.volumes().empty()) safe_on_partner_.insert(about.name());
    if (copy_.is_offered && about.keeps_only_changes()) continue;
    if (shelf_.lacks(about)) (wanted_[about.id()] = before[about.id()]).about = about;
  }
  if (regaining_ && !wanted_.contains(regaining_->about().id())) regaining_.reset();
  if (!regaining_ && !wanted_.empty()) regain_next(reply.state());
}

// The newest first, so that each takes only what differs from the next.
void ShelfLeveller::regain_next(const proto::State& partner) {
  const std::optional<Lsn> present = copy_.present(partner);
  if (!present) return;
  const bool has_room = copy_.has_room();
  std::optional<proto::NamedSnapshot> next;
  for (Wanted& wanted : std::views::values(wanted_)) {
    if (!has_room) wanted.obstacle = "the disk has no room for it";
    if (!has_room || env_.clock.steady() < wanted.next_try_at) continue;
    proto::NamedSnapshot own = wanted.about;
    own.clear_volumes();
    for (const proto::PastVolume& theirs : wanted.about.volumes()) {
      if (const auto volume = copy_.as_own(theirs)) {
        *own.add_volumes() = *volume;
      } else {
        wanted.obstacle = "it lacks volume " + theirs.name();
      }
    }
    if (own.volumes_size() < wanted.about.volumes_size()) continue;
    if (!next || undo::order_of(own.point()) > undo::order_of(next->point())) next = std::move(own);
  }
  if (!next) return;
  wanted_.at(next->id()).obstacle.clear();
  undo::Held base = next->keeps_only_changes() ? nullptr : shelf_.hold_next_after(*next);
  if (!base) base = past_.hold(*present, {terms_of(*next).volumes, undo::Hold::Kind::kSnapshot});
  regaining_.emplace(env_, past_, worker_,
                     Regaining::Order{copy_.shard, line_->node(), *next, copy_.make_view(base, {}),
                                      copy_.spare_bytes},
                     std::bind_front(&ShelfLeveller::on_regained, this));
}

void ShelfLeveller::on_regained(const Result<undo::Held>& hold) {
  const proto::NamedSnapshot about = regaining_->about();
  regaining_.reset();
  if (hold) {
    env_.log.info("{}: has regained snapshot {}", copy_.shard, about.name());
    wanted_.erase(about.id());
    shelf_.regain(about, *hold);
    if (!is_asking_) timer_->set(0ns);
    return;
  }
  env_.log.warn("{}: cannot regain snapshot {} for now: {}", copy_.shard, about.name(),
                hold.error().message);
  Wanted& wanted = wanted_.at(about.id());
  wanted.obstacle = hold.error().message;
  wanted.rest = std::clamp(2 * wanted.rest, kInterval, kLongestRest);
  wanted.next_try_at = env_.clock.steady() + wanted.rest;
}

std::string ShelfLeveller::obstacle_to(std::uint64_t id) const {
  return wanted_.contains(id) ? wanted_.at(id).obstacle : "";
}

Status ShelfLeveller::check_no_lock_after(const proto::Point& point) const {
  for (const Wanted& wanted : std::views::values(wanted_)) {
    proto::NamedSnapshot about = wanted.about;
    about.set_is_locked(shelf_.is_locked(about));
    TRY(check_spares_lock(point, about));
  }
  return {};
}

bool ShelfLeveller::give_up(const Error& reason) {
  if (!regaining_) return false;
  on_regained(std::unexpected(reason));
  return true;
}

void ShelfLeveller::forget(const proto::DeleteSnapshots& order) {
  for (const std::uint64_t id : order.ids()) {
    wanted_.erase(id);
    if (regaining_ && regaining_->about().id() == id) regaining_.reset();
  }
}

bool ShelfLeveller::is_safe_on_partner(const std::string& name, Nanos since) {
  if (safe_at_ >= since) return safe_on_partner_.contains(name);
  if (!is_asking_) timer_->set(0ns);
  return false;
}

void ShelfLeveller::mark_unshared(admin::proto::ShardStatus& status) const {
  if (!status.has_history()) return;
  for (auto& snapshot : *status.mutable_history()->mutable_snapshots()) {
    if (failures_ >= kFailuresOfAbsence) {
      snapshot.set_obstacle(copy_.partner());
    } else if (snapshot.is_locked() && !(line_ && line_->node() == copy_.partner() &&
                                         safe_on_partner_.contains(snapshot.name()))) {
      snapshot.set_obstacle(status::kNotShared);
    }
  }
}

void ShelfLeveller::describe(admin::proto::ShardStatus& status) const {
  for (const Wanted& wanted : std::views::values(wanted_)) {
    if (wanted.about.keeps_only_changes()) continue;  // Its loss costs only time.
    admin::proto::History::Snapshot& lacking = *status.mutable_history()->add_lacking_snapshots();
    lacking = outline_of(wanted.about);
    lacking.set_obstacle(wanted.obstacle);
  }
}

}  // namespace tidemark::history
