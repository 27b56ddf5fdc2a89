// What the keeper gives up, and when, so that replication and clients can go on.
#include <algorithm>
#include <cerrno>

#include "config/quantity.h"
#include "history/history_service.h"
#include "history/past_mender.h"
#include "history/point_leveller.h"
#include "history/scan.h"
#include "history/sending.h"
#include "history/shelf_leveller.h"
#include "history/window.h"
#include "site/patience.h"
#include "status/site_status.h"

namespace tidemark::history {
namespace {

constexpr Nanos kWatchInterval = 250ms;
constexpr int kMaxChecksBehind = 8;
constexpr Nanos kPatienceOfClients = 1s;
constexpr std::uint64_t kJournalsFreeOfPoints = 2;  // Beyond what is free of snapshots.
constexpr std::uint64_t kJournalsOfWarning = 8;
constexpr std::uint64_t kLeastWorthASnapshot = 16;  // It frees at least this part of a journal.

// Of the journal, after `lsn`. Tiny records count for more than their bytes.
bool holds_over(const store::Store& store, Lsn lsn, std::uint64_t bytes) {
  const Lsn head = store.head();
  return store.boundary_within(std::clamp(lsn, store.tail(), head), head, bytes) < head;
}

}  // namespace

// Staging stops with less than one journal free, and freeing part of a layer takes some room. A
// promotion saves what the journal of each waiting shard replaces.
std::uint64_t HistoryService::bytes_free_of_snapshots() const {
  const auto waiting = std::ranges::count_if(neighbours_, [](const HistoryService* one) {
    return one->shelf_ && one->shelf_->outranks_replication();
  });
  return (1 + std::max<std::uint64_t>(waiting, 1)) * store_.capacity();
}

std::uint64_t HistoryService::kept_free_bytes() const {
  return bytes_free_of_snapshots() + kJournalsFreeOfPoints * store_.capacity();
}

std::uint64_t HistoryService::room_for_snapshots() const {
  return free_bytes_ - std::min(free_bytes_, bytes_free_of_snapshots());
}

// Clients wait last. A backlog gives its space back with half a journal free, and must do so first,
// or a link that is down would stop their writes.
void HistoryService::limit_old_content() {
  const bool may_wait = (inbox_ != nullptr || is_serving_) && shelf_->outranks_replication();
  const std::uint64_t floor = inbox_ != nullptr ? bytes_free_of_snapshots() : store_.capacity() / 4;
  past_->recorder()->leave_free(may_wait ? floor : 0);
}

std::uint64_t HistoryService::measure_unreserved_room() {
  free_bytes_ = env_.disk.free_bytes(folder_).value_or(UINT64_MAX);
  std::uint64_t room = room_for_snapshots();
  for (const HistoryService* keeper : neighbours_) {
    for (const auto& [id, caller] : keeper->callers_) room -= std::min(room, caller.reserved_bytes);
  }
  return room;
}

// Old content may still grow into it. That then yields, or the standby takes the rollback later.
Status HistoryService::reserve_room(Caller& caller, std::uint64_t bytes) {
  caller.reserved_bytes = 0;
  const std::uint64_t room = measure_unreserved_room();
  if (bytes > room) {
    return fail("it needs {} of disk for the rollback, and can spare {}",
                config::format_size(bytes), config::format_size(room));
  }
  caller.reserved_bytes = bytes;
  return {};
}

void HistoryService::watch_soon() {
  if (!watch_timer_->is_set()) watch_timer_->set(kWatchInterval);
}

void HistoryService::watch() {
  for (Snapshot* view : views()) {
    const undo::ViewLimits limits =
        view->raise_limits({config_.history.view_size, config_.history.view_memory});
    if (used_bytes(*view) > limits.disk_bytes) view->end(too_large(limits));
  }
  if (drill_) {
    if (const Status health = drill_->snapshot().health(); !health) end_drill(health.error());
  }
  window_->expire();
  shelf_->expire();
  lost_->tend();
  mender_->tend();
  limit_old_content();
  const bool holds = past_->log()->has_holds();
  const bool keeps = inbox_ != nullptr && !inbox_->commitment().kept.empty();
  measure_space();
  if (holds) {
    yield_time();
  } else {
    checks_behind_ = checks_with_views_ = 0;
    log_has_grown_ = false;
    log_bytes_ = UINT64_MAX;
    shortage_ = {};
  }
  if (holds || keeps || shelf_->is_unstored()) watch_soon();
}

void HistoryService::measure_space() {
  if (std::exchange(is_measuring_space_, true)) return;
  meter_->compute([this] { return env_.disk.free_bytes(folder_).value_or(UINT64_MAX); },
                  [this](std::uint64_t free) {
                    is_measuring_space_ = false;
                    free_bytes_ = free;
                    if (past_->log()->has_holds()) yield_space();
                  });
}

// But for those of named snapshots, which keep nothing for themselves.
std::vector<Snapshot*> HistoryService::views() const {
  std::vector<Snapshot*> all;
  if (drill_) all.push_back(&drill_->snapshot());
  if (last_commit_ && last_commit_->has_view()) all.push_back(&last_commit_->taken_view());
  for (const auto& [id, caller] : callers_) {
    if (caller.snapshot && caller.pin.snapshot() == 0) all.push_back(caller.snapshot.get());
  }
  std::erase_if(all, [](const Snapshot* view) { return !view->health(); });
  return all;
}

std::uint64_t HistoryService::used_bytes(const Snapshot& view) const {
  return view.scratch_bytes() + past_->log()->bytes_only_for_views(*view.hold());
}

// False if there were none.
bool HistoryService::end_views(const Error& reason, absl::FunctionRef<bool(const Snapshot&)> goes) {
  const std::size_t before = views().size();
  if (last_commit_ && last_commit_->has_view() && goes(last_commit_->taken_view())) {
    last_commit_->end_view(reason);
  }
  if (drill_ && goes(drill_->snapshot())) end_drill(reason);
  for (Snapshot* view : views()) {
    if (goes(*view)) view->end(reason);
  }
  return views().size() < before;
}

bool HistoryService::is_of_a_command(const Snapshot& view) const {
  return !(drill_ && &view == &drill_->snapshot()) &&
         !(last_commit_ && last_commit_->has_view() && &view == &last_commit_->taken_view());
}

// Cuts are committed for as long as the journal takes them.
bool HistoryService::stops_for_space() const {
  const bool is_going_back = rest_timer_ && rest_timer_->is_set();
  return store_.space_wanted() != 0 && (is_going_back || long_write_waits_ ||
                                        holds_over(store_, store_.tail(), store_.capacity() / 2));
}

bool HistoryService::stops_clients() const {
  if (is_inheriting_) return store_.space_wanted() != 0;
  return (is_serving_ || (rest_timer_ && rest_timer_->is_set())) && stops_for_space();
}

bool HistoryService::waits_for_snapshots() const {
  return store_.space_wanted() != 0 && shelf_->outranks_replication();
}

Shortage::Disk HistoryService::disk_at_last_check() const {
  Shortage::Disk disk{free_bytes_};
  for (const HistoryService* one : neighbours_) {
    if (one->log_bytes_ != UINT64_MAX) disk.old_content_bytes += one->log_bytes_;
  }
  return disk;
}

void HistoryService::yield_space() {
  auto is_tidying = [](const HistoryService* one) { return one->past_->is_tidying(); };
  const bool may_gain_space = std::ranges::any_of(neighbours_, is_tidying);
  const std::uint64_t log_bytes = past_->log()->disk_bytes();
  log_has_grown_ = std::exchange(log_bytes_, log_bytes) < log_bytes;
  if (log_has_grown_) log_grown_at_ = env_.clock.steady();
  const std::uint64_t wanted = store_.space_wanted();
  const std::uint64_t lacking =
      std::max(wanted, kept_free_bytes() - std::min(kept_free_bytes(), free_bytes_));
  past_->set_pressed(lacking != 0);
  if (std::ranges::none_of(neighbours_, &HistoryService::stops_clients)) {
    clients_stopped_at_.reset();
  } else if (!clients_stopped_at_) {
    clients_stopped_at_ = env_.clock.steady();
  }
  if (lacking == 0) return shortage_.note_none(disk_at_last_check());
  const std::string reason = "the disk is nearly full, and replication comes first";
  // A restore's view of a shard that stands still takes nothing, so ending it frees nothing.
  const std::uint64_t spared = wanted != 0 ? 1 : std::max<std::uint64_t>(free_bytes_, 1);
  point_leveller_->give_up();
  stop_taking();
  const bool was_regaining = leveller_->give_up({reason});
  auto goes = [&](const Snapshot& view) {
    return !is_of_a_command(view) || used_bytes(view) >= spared;
  };
  if (!end_views({reason, ENOSPC}, goes) && !was_regaining && !may_gain_space) {
    yield_the_past(lacking, reason);
  }
  past_->tend();
}

const HistoryService::Burden& HistoryService::burden() const {
  if (burden_.weighed_at + kWatchInterval > env_.clock.steady()) return burden_;
  burden_ = {env_.clock.steady()};
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    const VolumeId id = volume_id(volume.name);
    if (!window_->is_pledged()) burden_.in_points[volume.database] += window_->bytes_of(id);
    burden_.in_snapshots[volume.database] += shelf_->bytes_of(id);
  }
  return burden_;
}

// The largest history pays, so that one shard's flood spares the others. So it does if a snapshot
// holds the flood's blocks too.
void HistoryService::yield_the_past(std::uint64_t lacking, const std::string& reason) {
  Burden all;
  for (const HistoryService* one : neighbours_) {
    for (const auto& [name, bytes] : one->burden().in_points) all.in_points[name] += bytes;
    for (const auto& [name, bytes] : one->burden().in_snapshots) all.in_snapshots[name] += bytes;
  }
  std::set<std::string> spared = not_worth_evicting(all.in_points, all.in_snapshots);
  auto has_expendable = [](const HistoryService* one) {
    return !one->shelf_->first_expendable().empty();
  };
  if (clients_stopped_at_ && std::ranges::none_of(neighbours_, has_expendable)) spared.clear();
  auto spare_bytes = [&](const HistoryService* one) -> std::uint64_t {
    if (spared.empty()) return one->window_->is_pledged() ? 0 : one->window_->bytes();
    std::uint64_t sum = 0;
    for (const auto& [name, bytes] : one->burden().in_points)
      sum += spared.contains(name) ? 0 : bytes;
    return sum;
  };
  const HistoryService* largest = std::ranges::max(neighbours_, {}, spare_bytes);
  if (spare_bytes(largest) == 0) {
    return clients_stopped_at_ ? yield_to_clients() : yield_expendable(reason);
  }
  if (largest == this) window_->give_up(lacking, spared, reason);
}

// Another program may have filled the disk for a moment. So a snapshot ends only if old content is
// taking the last of the space, or a shard is about to stop, and then not at once.
void HistoryService::yield_expendable(const std::string& reason) {
  auto spare_bytes = [](const HistoryService* one) {
    return one->shelf_->first_expendable().empty() ? 0 : one->shelf_->bytes();
  };
  const HistoryService* largest = std::ranges::max(neighbours_, {}, spare_bytes);
  const bool is_needed = std::ranges::any_of(neighbours_, &HistoryService::stops_for_space) ||
                         (room_for_snapshots() == 0 &&
                          std::ranges::any_of(neighbours_, &HistoryService::log_has_grown_));
  const bool frees_some = spare_bytes(largest) >= store_.capacity() / kLeastWorthASnapshot;
  if (room_for_snapshots() != 0 && !is_needed) return shortage_.note_bearable();
  // With room left, old content is not to blame: an applier may have yet to notice freed space.
  const Shortage::Disk disk = room_for_snapshots() == 0 ? disk_at_last_check() : Shortage::Disk{};
  if (!is_needed) return;
  // A copy that waits falls out of step, so it does not wait for what it can regain.
  if (!shortage_.note_pressing(env_.clock.steady(), disk) &&
      !leveller_->is_safe_on_partner(shelf_->first_expendable(), shortage_.pressing_since())) {
    return;
  }
  if (frees_some ? largest == this : stops_for_space()) shelf_->give_up_expendable(reason);
}

// Clients wait only briefly for what may be given up.
void HistoryService::yield_to_clients() {
  if (env_.clock.steady() - *clients_stopped_at_ < kPatienceOfClients) return;
  auto rank = [](const HistoryService* one) {
    return std::pair(!one->shelf_->first_expendable().empty(), one->shelf_->bytes());
  };
  if (std::ranges::max(neighbours_, {}, rank) != this) return;
  shelf_->give_up_expendable("the disk is full, and clients' writes come first");
}

// An applier also stands still while it saves what a large trim replaces.
bool HistoryService::disk_hangs() const {
  return inbox_ != nullptr && vitals_->disk_hangs() &&
         log_grown_at_ + site::kLongestStall < env_.clock.steady();
}

void HistoryService::yield_time() {
  if (inbox_ == nullptr || past_->log()->has_views()) past_->limit_saves();
  // A source may apply whatever is durable; a standby, what is committed.
  const Lsn limit = image_ ? Lsn{image_->lsn()} : store_.durable();
  const bool is_behind =
      store_.applied() < limit && holds_over(store_, store_.applied(), store_.capacity() / 4 * 3);
  if (!is_behind || store_.space_wanted() != 0) {
    checks_behind_ = checks_saving_ = checks_with_views_ = 0;
    return;
  }
  checks_behind_ = std::min(checks_behind_ + 1, kMaxChecksBehind);
  auto costs_time = [&](const Snapshot& view) {
    return past_->log()->saves_more_for(*view.hold());
  };
  const bool has_costly =
      std::ranges::any_of(views(), [&](auto* view) { return costs_time(*view); });
  checks_with_views_ = has_costly ? checks_with_views_ + 1 : 0;
  if (checks_with_views_ == kMaxChecksBehind) {
    end_views({"the disk is too slow for it, and replication comes first", EIO}, costs_time);
    checks_behind_ = checks_with_views_ = 0;
  }
  const auto volume = past_->recorder()->saving();
  if (inbox_ != nullptr || !volume || ++checks_saving_ < kMaxChecksBehind) return;
  checks_saving_ = 0;
  window_->give_up_database_of(*volume, "the disk is too slow for it, and clients come first");
}

std::string HistoryService::history_problem() const {
  if (const std::string loss = window_->loss(); !loss.empty()) {
    return fmt::format("{} has lost history from inside the window: {}", node_, loss);
  }
  if (window_->is_pledged()) {
    return node_ + " adds no points to the history for up to 10 min, as a `promote --at` has begun";
  }
  if (!past_->damage().empty()) return fmt::format("on {}, {}", node_, past_->damage());
  if (checks_behind_ < kMaxChecksBehind || window_->bytes() + shelf_->bytes() == 0) return "";
  return fmt::format("{} is slow to save old content for {}, and {} for that", node_,
                     window_->bytes() != 0 ? "the history" : "snapshots",
                     inbox_ != nullptr ? "replication waits" : "writes wait");
}

// It warns once the snapshots take as much as is left for them.
std::string HistoryService::space_problem() const {
  const std::uint64_t margin = std::max(shelf_->bytes(), kJournalsOfWarning * store_.capacity());
  if (room_for_snapshots() >= margin && !waits_for_snapshots()) return "";
  if (const std::string first = shelf_->first_expendable(); !first.empty()) {
    return fmt::format(
        "the disk is filling, and snapshot {} will end first: free space, or delete snapshots",
        first);
  }
  if (!shelf_->outranks_replication()) return "";
  const bool has_clients = inbox_ == nullptr;
  const std::string what =
      waits_for_snapshots() ? fmt::format("{} for disk space, as snapshots do not give way",
                                          has_clients ? "writes wait" : "replication waits")
                            : fmt::format("the disk is filling, and {} will wait once it is full",
                                          has_clients ? "writes" : "replication");
  const std::uint64_t lacking = kept_free_bytes() - std::min(kept_free_bytes(), free_bytes_);
  const std::string deletable = status::name_a_few(shelf_->to_delete_for(lacking));
  const std::string staying = shelf_->first_to_stay();
  if (staying.empty()) return fmt::format("{}: add space, or delete snapshot {}", what, deletable);
  return fmt::format("{}: add space, since snapshot {} is locked or in use{}", what, staying,
                     deletable.empty() ? "" : ". It may be enough to delete snapshot " + deletable);
}

std::string HistoryService::snapshot_problem() const {
  std::string problem = shelf_->loss();
  for (const std::string& more : {mender_->problem(), space_problem()}) {
    if (!more.empty()) problem += (problem.empty() ? "" : "; ") + more;
  }
  return problem.empty() ? "" : fmt::format("on {}, {}", node_, problem);
}

void HistoryService::describe_problems(admin::proto::ShardStatus& status) const {
  shelf_->describe(status);
  leveller_->describe(status);
  if (!config::seats_of(config_.shards.at(shard_), config_.nodes.at(node_).site).extra.empty()) {
    follow_move(*status.mutable_history());
  }
  // At a source, a second copy that is not fed reports nothing, and has no store once it is wiped.
  if (is_serving_) leveller_->mark_unshared(status);
  if (is_serving_ && waits_for_snapshots()) {
    const std::uint64_t floor = bytes_free_of_snapshots();
    status.set_space_wanted_bytes(floor - std::min(floor, free_bytes_) + store_.space_wanted() +
                                  (store_.head() - store_.applied()));
  }
  if (const std::string problem = history_problem(); !problem.empty()) {
    status.mutable_history()->set_problem(problem);
  }
  if (const std::string problem = snapshot_problem(); !problem.empty()) {
    status.mutable_history()->set_snapshot_problem(problem);
  }
}

}  // namespace tidemark::history
