// The keeper's life beside its shard. keeper_orders.cc has its answers to the command line.
#include "history/keeper.h"

#include <cerrno>

#include "base/rules.h"
#include "history/protocol.h"
#include "ship/layout.h"
#include "wire/images.h"

namespace tidemark::history {
namespace {

constexpr Nanos kLongestHold = 1500ms;
constexpr Nanos kWatchInterval = 250ms;
constexpr int kMaxChecksBehind = 8;
constexpr Nanos kRestInterval = 20ms;
constexpr std::uint64_t kJournalsKeptFree = 4;
constexpr Nanos kLongestCommitGap = 2s;  // Beyond it, some shard may lack the cuts between.

bool reaches(const wire::CutName& cut, const wire::CutName& wanted) {
  return cut.number() >= wanted.number() &&
         (cut.term() != wanted.term() || cut.time_ns() >= wanted.time_ns());
}

// A shard that is left behind is waited for, so a point without it is not whole.
wire::Members members_of(const wire::SiteRecord& record) {
  wire::Members members;
  const bool is_recorded = record.members().version() != 0;
  *members.mutable_shards() = is_recorded ? record.members().shards() : record.epoch().members();
  members.mutable_shards()->MergeFrom(record.members().whole().left_behind());
  return members;
}

bool is_long_before(const wire::CutName& cut, const wire::CutName& later) {
  return cut.term() == later.term() && Nanos{later.time_ns() - cut.time_ns()} > kLongestCommitGap;
}

}  // namespace

Keeper::Keeper(env::Env env, store::Store& store, const config::Config& config, std::string node,
               std::string shard, std::string folder, LayoutSource layout,
               HasOtherFile has_other_file)
    : env_(env),
      store_(store),
      config_(config),
      node_(std::move(node)),
      shard_(std::move(shard)),
      folder_(std::move(folder)),
      layout_(std::move(layout)),
      has_other_file_(std::move(has_other_file)),
      cleaner_(env.loop.worker("history", env::Priority::kBackground)),
      kept_(env, store, folder_ + "/kept"),
      hold_timer_(env.loop.timer([this] { release(); })),
      watch_timer_(env.loop.timer([this] { watch(); })),
      service_(env.network, service_of(shard_),
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId id, const proto::Request& request, Bytes body) {
                  on_request(id, request, std::move(body));
                },
                [this](wire::CallerId id) { auto gone = callers_.extract(id); }}) {}

Keeper::~Keeper() { leave({"the node is stopping", ESHUTDOWN}); }

Status Keeper::follow(ship::Inbox& inbox, bool is_second_copy) {
  const auto& [record, image, kept, takes_cuts] = inbox.commitment();
  // A restart in mid-promotion finds the new epoch's record, with the old one's image and history.
  const bool is_being_promoted =
      image && image->cut().name().number() != 0 && record.committed().number() == 0;
  const std::uint64_t epoch = record.epoch().number() - (is_being_promoted ? 1 : 0);
  if (!window_ || window_->epoch() != epoch) {
    window_.reset();
    pledged_cut_ = 0;
    first_commit_.reset();
    auto window =
        Window::open(env_, store_, *cleaner_, config_.history, folder_ + "/history", epoch);
    TRY(window);
    window_ = std::move(*window);
  }
  inbox_ = &inbox;
  image_ = image;
  whole_members_.reset();
  is_second_copy_ = is_second_copy;
  received_until_ = store_.head();
  watch_timer_->set(kWatchInterval);
  applied_cut_ = 0;
  const std::string borrowed = folder_ + "/borrowed";
  if (env_.disk.list(borrowed)) {
    cleaner_->run([&disk = env_.disk, borrowed] { std::ignore = disk.remove(borrowed); }, {});
  }
  if (is_second_copy || partner().empty()) return {};
  borrower_.emplace(env_, Borrower::Copy{inbox, kept_, image_, layout_, [this] { hold(); }},
                    *cleaner_, shard_, partner(), borrowed, kJournalsKeptFree * store_.capacity());
  borrower_->follow();
  return {};
}

void Keeper::note_applied_cut() {
  if (image_ && store_.imaged() >= Lsn{image_->lsn()}) applied_cut_ = image_->cut().name().number();
}

void Keeper::on_store_progress() {
  if (last_commit_) last_commit_->on_store_progress();
  if (inbox_ == nullptr) return;
  note_applied_cut();
  if (std::exchange(received_until_, store_.head()) < store_.head()) {
    received_at_ = env_.clock.boot();
  }
}

void Keeper::leave(const Error& reason) {
  borrower_.reset();
  inbox_ = nullptr;
  image_.reset();
  newest_complete_.Clear();
  held_back_ = {};
  hold_timer_->cancel();
  rest_timer_.reset();
  const Error why{reason.message.empty() ? "the site is being promoted" : reason.message, EIO};
  end_views(why);
  last_commit_.reset();
  received_at_.reset();
  for (auto& [id, caller] : callers_) reply(id, std::unexpected(why));
  role_.renew();
}

void Keeper::discard_history() {
  if (window_ && window_->bytes() != 0) window_->discard("the site is promoted");
}

void Keeper::forget_history() {
  window_.reset();
  kept_.follow({});
  // What is left after a failure is of an earlier epoch, so it is never used.
  cleaner_->run(
      [&disk = env_.disk, folder = folder_ + "/history"] { std::ignore = disk.remove(folder); },
      {});
}

void Keeper::hold() { hold_timer_->set(kLongestHold); }

void Keeper::release() {
  hold_timer_->cancel();
  if (held_back_) std::exchange(held_back_, {})();
}

void Keeper::on_stored(const ship::Commitment& stored, Callback<> apply) {
  kept_.follow(stored.kept, wire::cuts_to_keep(stored.record));
  const std::uint64_t committed = stored.record.committed().number();
  if (!first_commit_ && committed != 0) first_commit_ = committed;
  if (inbox_ == nullptr || !stored.image) return apply();
  if (hold_timer_->is_set() && store_.head() - store_.applied() < store_.capacity() / 2) {
    held_back_ = [this, stored, apply = std::move(apply)]() mutable {
      on_stored(stored, std::move(apply));
    };
    return;
  }
  pass_cuts(stored);
  image_ = stored.image;
  if (borrower_) borrower_->follow();
  apply();
}

void Keeper::pass_cuts(const ship::Commitment& stored) {
  const wire::Members members = members_of(stored.record);
  auto is_whole_image = [&](const ship::proto::HeldCut& held) {
    return wire::has_two_images(stored.record) &&
           wire::cut_of(held.cut().name()) == wire::cut_of(stored.record.members().whole().cut());
  };
  auto pass = [&](const ship::proto::HeldCut& held, const wire::Members& shards, bool is_stop) {
    // An earlier one has been folded into staging, or applied in a first copy.
    if (Lsn{held.lsn()} < store_.scheduled()) return;
    proto::Point point = point_of(held);
    *point.mutable_members() = shards;
    if (!is_second_copy_) window_->on_cut(point, Lsn{held.lsn()}, is_stop);
    offer(point, Lsn{held.lsn()});
  };
  if (image_ && whole_members_ &&
      (is_whole_image(*image_) ||
       is_long_before(image_->cut().name(), stored.image->cut().name()))) {
    pass(*image_, *whole_members_, true);
  }
  const std::uint64_t number = stored.image->cut().name().number();
  for (const ship::proto::HeldCut& held : inbox_->cuts()) {
    if (held.cut().name().number() >= number) break;
    pass(held, members, is_whole_image(held));
  }
  // The inbox does not list a cut that came after its commit.
  if (number != 0) pass(*stored.image, members, is_whole_image(*stored.image));
  const bool is_whole = number != 0 && number == stored.record.committed().number() &&
                        !wire::has_two_images(stored.record);
  whole_members_ = is_whole ? std::optional(members) : std::nullopt;
}

void Keeper::follow_second_copies(const wire::CutName* committed,
                                  const std::function<void(Lsn)>& apply) {
  if (committed == nullptr) return last_commit_.reset();
  if (!last_commit_) {
    last_commit_.emplace(env_.loop, store_, [this, apply](const proto::Point& point, Lsn lsn) {
      auto snapshot = take_snapshot(point, lsn);
      if (snapshot) apply(lsn);
      return snapshot;
    });
  }
  last_commit_->on_commit(*committed);
}

void Keeper::on_complete(const cut::CompleteCut& cut) {
  if (last_commit_) last_commit_->on_complete(cut);
  newest_complete_ = wire::name_of(cut.cut);
  newest_complete_lsn_ = cut.lsn;
  if (callers_.empty()) return;
  proto::Point point;
  *point.mutable_cut() = newest_complete_;
  offer(point, cut.lsn);
}

proto::Point Keeper::point_of(const ship::proto::HeldCut& held) const {
  proto::Point point;
  *point.mutable_cut() = held.cut().name();
  point.set_source_lsn(held.source_position().lsn());
  point.set_unix_ms(ship::unix_ms_of(env_.clock, held.cut()));
  return point;
}

ship::VolumeSizes Keeper::volumes_at(const proto::Point& point) const {
  const Lsn lsn{point.has_source_lsn() ? point.source_lsn() : UINT64_MAX};
  const ship::proto::Layout then = ship::layout_at(layout_(), lsn);
  ship::VolumeSizes sizes;
  for (const ship::proto::Volume& volume : then.volumes()) {
    const VolumeId id = volume_id(volume.name());
    const auto size = store_.volume_size(id);
    if (!size || !volume.has_whole_from() || has_other_file_(volume)) continue;
    sizes[id] = std::min(*size, ship::size_of(volume));
  }
  return sizes;
}

void Keeper::offer(const proto::Point& point, Lsn lsn) {
  for (auto& [id, caller] : callers_) {
    if (!caller.awaited || !reaches(point.cut(), *caller.awaited)) continue;
    const auto snapshot = take_snapshot(point, lsn);
    caller.snapshot = snapshot.value_or(nullptr);
    if (snapshot && caller.wants_partings) {
      caller.awaited.reset();
      go_back_to_kept(id, partings_before(point.cut()));
      continue;
    }
    reply(id, snapshot ? Status{} : std::unexpected(snapshot.error()));
  }
}

Result<std::shared_ptr<Snapshot>> Keeper::take_snapshot(const proto::Point& point, Lsn lsn) {
  if (lsn < store_.imaged()) return fail("its volumes have passed cut {}", point.cut().number());
  // The file has no name, so nothing is left of it after a crash.
  const std::string path = folder_ + "/view";
  auto scratch = env_.disk.open(path, env::OpenMode::kCreate);
  TRY(scratch);
  TRY(env_.disk.remove(path));
  const ViewLimits limits{config_.history.view_size, config_.history.view_memory};
  if (!watch_timer_->is_set()) watch_timer_->set(kWatchInterval);
  return std::make_shared<Snapshot>(
      store_, *cleaner_, std::make_shared<View>(std::move(*scratch), limits), lsn, point);
}

Result<std::shared_ptr<nbd::Export>> Keeper::open(const std::string& name) {
  const std::string volume = volume_of_export(name);
  if (drill_ && name == drill_export(volume)) {
    const ship::VolumeSizes sizes = volumes_at(drill_->snapshot().point());
    const auto size = sizes.find(volume_id(volume));
    if (size != sizes.end()) return drill_->open(size->first, size->second);
    return std::unexpected(Error{"the drill's cut lacks this volume", EPERM});
  }
  const bool has_ended = !drill_ended_because_.empty();
  return std::unexpected(
      Error{has_ended ? "the drill has ended: " + drill_ended_because_ : "no such drill is running",
            ENOENT});
}

std::string Keeper::drill_export(const std::string& volume) const {
  if (!drill_) return "";
  return drill_export_name(drill_->snapshot().point().cut().number(), drill_id_, volume);
}

// Empty if every earlier drill of that cut showed just what a new one does. A copy knows only
// its own drills, and a client's address may move to the other, so only the home goes without.
std::string Keeper::id_for_drill_at(std::uint64_t cut) const {
  const bool is_home = config_.shards.at(shard_).home.at(config_.nodes.at(node_).site) == node_;
  const bool is_unwritten = first_commit_ && cut > *first_commit_ && !written_drills_.contains(cut);
  return is_home && is_unwritten ? "" : fmt::format("{:x}", env_.clock.wall() / 1us);
}

void Keeper::end_drill(const Error& reason) {
  if (!drill_) return;
  if (drill_->written_bytes() != 0) {
    written_drills_.insert(drill_->snapshot().point().cut().number());
  }
  env_.log.info("{}: the drill ends: {}", shard_, reason.message);
  drill_ended_because_ = reason.message;
  std::exchange(drill_, nullptr)->snapshot().end({"the drill has ended: " + reason.message, EIO});
}

// False if there were none. A command's view that takes less than `spared_below` goes on.
bool Keeper::end_views(const Error& reason, std::uint64_t spared_below) {
  bool had_any = drill_ != nullptr || (last_commit_ && last_commit_->has_view());
  if (last_commit_) last_commit_->end_view(reason);
  end_drill(reason);
  for (auto& [id, caller] : callers_) {
    if (!caller.snapshot || !caller.snapshot->health()) continue;
    if (caller.snapshot->used_bytes() < spared_below) continue;
    had_any = true;
    caller.snapshot->end(reason);
  }
  return had_any;
}

void Keeper::watch() {
  if (drill_) {
    if (const Status health = drill_->snapshot().health(); !health) end_drill(health.error());
  }
  if (inbox_ != nullptr) window_->expire();
  const bool has_history = inbox_ != nullptr && window_->bytes() != 0;
  const bool has_views = drill_ || !callers_.empty() || (last_commit_ && last_commit_->has_view());
  if (has_views || has_history) {
    yield_to_replication();
  } else {
    checks_behind_ = 0;
  }
  const bool keeps_history = inbox_ != nullptr && config_.history.window != 0ns;
  if (has_views || keeps_history) watch_timer_->set(kWatchInterval);
}

void Keeper::yield_to_replication() {
  const bool has_history = inbox_ != nullptr && window_->bytes() != 0;
  const std::uint64_t capacity = store_.capacity();
  const std::uint64_t free = env_.disk.free_bytes(folder_).value_or(UINT64_MAX);
  if (store_.space_wanted() != 0 || free < kJournalsKeptFree * capacity) {
    const std::string reason = "the disk is nearly full, and replication comes first";
    // A restore's view of a shard that stands still takes nothing, so ending it frees nothing.
    const std::uint64_t spared = store_.space_wanted() != 0 ? 1 : std::max<std::uint64_t>(free, 1);
    if (!end_views({reason, ENOSPC}, spared) && has_history) window_->give_up_oldest(reason);
    return;
  }
  // A source may apply whatever is durable; a standby, what is committed.
  const Lsn limit = image_ ? Lsn{image_->lsn()} : store_.durable();
  const bool is_behind =
      store_.applied() < limit && store_.head() - store_.applied() > capacity / 4 * 3;
  checks_behind_ = is_behind ? std::min(checks_behind_ + 1, kMaxChecksBehind) : 0;
  if (checks_behind_ == kMaxChecksBehind &&
      end_views({"the disk is too slow for it, and replication comes first", EIO})) {
    checks_behind_ = 0;
  }
}

std::string Keeper::history_problem() const {
  if (const std::string loss = window_->loss(); !loss.empty()) {
    return fmt::format("{} has lost history from inside the window: {}", node_, loss);
  }
  if (window_->is_pledged_for(0ns)) {
    return node_ + " adds no points to the history for up to 10 min, as a `promote --at` has begun";
  }
  if (checks_behind_ < kMaxChecksBehind || window_->bytes() == 0) return "";
  return node_ + " is slow to save old content for the history, and replication waits for that";
}

std::optional<Lsn> Keeper::source_lsn_of(const wire::CutName& cut) const {
  const auto point = window_ ? window_->point_at(cut) : std::nullopt;
  if (!point || !point->has_source_lsn()) return std::nullopt;
  return Lsn{point->source_lsn()};
}

std::uint64_t Keeper::pledged_cut() const {
  return window_ && window_->is_pledged_for(kReserveTime / 2) ? pledged_cut_ : 0;
}

void Keeper::roll_back(const wire::CutName& cut, Callback<Status> done) {
  if (cut.number() == 0) return done({});
  if (!window_) return done(fail("it keeps no history"));
  auto restore = [this, cut, done = std::move(done)](Result<LayerFiles> layers) mutable {
    if (!layers) return done(std::unexpected(layers.error()));
    const auto point = window_->point_at(cut);
    if (!point) return done(fail("its history does not hold cut {}", cut.number()));
    // The layers know a volume only by its name, which a later one may have taken.
    ship::VolumeSizes present = volumes_at(*point);
    for (auto& [id, size] : present) size = *store_.volume_size(id);
    rewrite(
        [present, &disk = env_.disk, layers = std::move(*layers)](store::Image& image) {
          auto mend = [&](const Extent& extent, ByteView data) {
            const auto size = present.find(extent.volume);
            const bool counts = size != present.end() && extent.offset < size->second;
            if (!counts) return Status{};
            const std::uint64_t length = std::min(extent.length, size->second - extent.offset);
            return image.mend({extent.volume, extent.offset, length}, data.substr(0, length));
          };
          return replay_backwards(disk, layers, mend);
        },
        std::move(done));
  };
  when_at_rest([this, cut, restore = std::move(restore)]() mutable {
    env_.log.info("{}: returning the volumes to cut {}", shard_, cut.number());
    window_->find(cut, store_.head(), role_.guard(std::move(restore)));
  });
}

void Keeper::return_to_kept(const std::vector<WayBack>& cuts, SetAside set_aside,
                            Callback<Status> done) {
  if (cuts.empty()) return done({});
  when_at_rest([this, rollback = kept_.rollback(cuts, std::move(set_aside)),
                done = std::move(done)]() mutable { rewrite(rollback, std::move(done)); });
}

// A record that a restart could replay would undo a rollback.
void Keeper::when_at_rest(Callback<> then) {
  rest_timer_ = env_.loop.timer([this, then = std::move(then)]() mutable {
    if (!store_.is_at_rest() && rule_holds("roll-back-at-rest")) {
      return rest_timer_->set(kRestInterval);
    }
    then();
  });
  rest_timer_->set(0ns);
}

void Keeper::rewrite(std::function<Status(store::Image&)> work, Callback<Status> done) {
  auto outcome = std::make_shared<Status>();
  store_.run_at(
      store_.head(),
      [outcome, work = std::move(work)](store::Image& image) {
        *outcome = work(image);
        // Also after a failure: an operator may take the volumes as they are.
        if (Status synced = image.sync(); !synced) *outcome = std::move(synced);
      },
      role_.guard([outcome, done = std::move(done)]() mutable { done(*outcome); }));
}

Lsn Keeper::committed_lsn() const {
  return inbox_ != nullptr && inbox_->commitment().image ? Lsn{inbox_->commitment().image->lsn()}
                                                         : Lsn{};
}

std::uint64_t Keeper::unsaved_bytes(bool only_committed) const {
  if (inbox_ == nullptr) return 0;
  return kept_.unsaved_bytes(only_committed ? committed_lsn() : store_.head());
}

void Keeper::describe(admin::proto::ShardStatus& status) const {
  if (received_at_) status.set_silence_ns((env_.clock.boot() - *received_at_).count());
  if (inbox_ != nullptr && config_.history.window != 0ns) {
    if (!is_second_copy_) {
      window_->describe(*status.mutable_history());
      status.mutable_history()->set_problem(history_problem());
    }
    // That is only since when this copy has had it. The layout tells better, unless it was
    // restored.
    for (const ship::proto::Volume& volume : layout_().volumes()) {
      if (volume.restores().empty()) status.mutable_whole_since_cut()->erase(volume.name());
    }
  }
  if (!status.has_keeping()) return;
  const bool is_elsewhere =
      std::ranges::any_of(config_.shards.at(shard_).volumes,
                          [&](const auto& one) { return one.paths.contains(node_); });
  kept_.describe(committed_lsn(), is_elsewhere, *status.mutable_keeping());
  status.mutable_keeping()->set_free_bytes(env_.disk.free_bytes(folder_).value_or(0));
}

}  // namespace tidemark::history
