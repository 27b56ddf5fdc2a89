// The keeper's part in a promotion that takes the volumes back, outside the journal. The points and
// snapshots that this undoes end first, durably. Earlier ones have all that it overwrites, unless
// they were regained.
#include <algorithm>

#include "base/rules.h"
#include "env/faults.h"
#include "history/history_service.h"
#include "history/shelf_leveller.h"
#include "history/uncompared.h"
#include "history/window.h"
#include "ship/layout.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kRestInterval = 20ms;
constexpr std::size_t kPatchesInSave = 4096;

proto::Undone undone_after(std::uint64_t epoch, const wire::CutName& cut, std::uint64_t by_epoch) {
  proto::Undone undone;
  undone.set_epoch(epoch);
  undone.set_cut(cut.number());
  undone.set_by_epoch(by_epoch);
  return undone;
}

// Saves what a promotion overwrites. If that fails, the past ends, unless it is pledged or only
// space is lacking for a snapshot that is not expendable.
struct Saver {
  std::shared_ptr<undo::Recorder> recorder;
  std::vector<undo::Held> lasting;

  Status save(store::Image& image, std::span<const Extent> extents = {}) const {
    if (!lasting.empty()) {
      Status saved = recorder->before_repair({}, image, extents);
      if (saved || env::is_shortage(saved.error())) return saved;
    }
    return recorder->before_mend({}, image, extents);
  }
};

Status save_what_is_undone(const std::shared_ptr<undo::UndoLog>& log, const undo::Held& point,
                           const Saver& saver, store::Image& image,
                           const ship::VolumeSizes& sizes) {
  undo::Rewind rewind(log, point);
  for (const auto& [volume, size] : sizes) {
    for (std::uint64_t at = 0; at < size;) {
      const auto parts = rewind.cover({volume, at, size - at}, kPatchesInSave);
      TRY(parts);
      std::vector<Extent> extents;
      for (const auto& [extent, patch] : *parts) {
        if (patch) extents.push_back(store::whole_blocks(extent, size));
      }
      TRY(saver.save(image, extents));
      at = parts->back().extent.end();
    }
  }
  return {};
}

// A regained snapshot or point of an earlier cut may rest on a moment after `point`. If what that
// needs cannot be saved, it ends. But a full disk ends no lasting snapshot: the promotion waits.
Status spare_the_regained(const std::shared_ptr<undo::UndoLog>& log, const undo::Held& point,
                          const Saver& saver, store::Image& image, const ship::VolumeSizes& sizes) {
  std::vector<undo::Held> later = log->contents().holds;
  std::erase_if(later, [&](const undo::Held& hold) {
    return hold->overlays().empty() || hold->layer() <= point->layer();
  });
  if (later.empty()) return {};
  Status saved = save_what_is_undone(log, point, saver, image, sizes);
  if (saved || (env::is_shortage(saved.error()) &&
                std::ranges::find_first_of(later, saver.lasting) != later.end())) {
    return saved;
  }
  for (const undo::Held& hold : later) log->release(hold);
  return {};
}

}  // namespace

std::optional<ship::proto::Layout> HistoryService::layout_at(const wire::CutName& cut) const {
  const Window::Step* step = window_->find(cut);
  if (step == nullptr || !step->point.has_source_lsn()) return std::nullopt;
  if (step->point.epoch() == epoch_) {
    return ship::layout_at(layout_(), Lsn{step->point.source_lsn()});
  }
  ship::proto::Layout then;
  for (const proto::PastVolume& past : volumes_at(step->point)) {
    ship::proto::Volume& volume = *then.add_volumes();
    volume.set_name(past.name());
    volume.add_sizes()->set_bytes(past.size());
    volume.set_whole_from(0);
  }
  return then;
}

bool HistoryService::doubts(const wire::CutName& cut) const {
  const Window::Step* step = window_->find(cut);
  proto::State own;
  tell_trust_(own);
  return step != nullptr && !step->point.is_regained() && may_be_uncompared(own, &step->point);
}

Status HistoryService::check_no_lock_after(const wire::CutName& cut) const {
  const Window::Step* step = window_->find(cut);
  if (step == nullptr) return {};
  TRY(shelf_->check_no_lock_after(step->point));
  return leveller_->check_no_lock_after(step->point);
}

std::uint64_t HistoryService::pledged_cut() const {
  return window_->is_pledged_for(kReserveTime / 2) ? pledged_cut_ : 0;
}

void HistoryService::roll_back(std::uint64_t epoch, const wire::CutName& cut,
                               Callback<Status> done) {
  if (cut.number() == 0) return done({});
  when_at_rest([this, epoch, cut, done = std::move(done)]() mutable {
    if (const Status whole = check_whole(cut); !whole) return done(whole);
    if (const Status free = shelf_->check_no_lock_after(window_->find(cut)->point); !free) {
      return done(free);
    }
    env_.log.info("{}: returning the volumes to cut {}", shard_, cut.number());
    const Window::Step step = *window_->find(cut);
    end_undone(undone_after(step.point.epoch(), cut, epoch));
    // The layers know a volume only by its name, which a later one may have taken.
    ship::VolumeSizes present;
    for (const proto::PastVolume& volume : volumes_at(step.point)) {
      present[volume_id(volume.name())] = *store_.volume_size(volume_id(volume.name()));
    }
    rewrite(
        [present, log = past_->log(), hold = step.hold,
         saver = Saver{past_->recorder(), shelf_->lasting()}](store::Image& image) -> Status {
          if (hold->overlays().empty()) {
            TRY(spare_the_regained(log, hold, saver, image, present));
          } else {
            // A regained point also has blocks that never changed in this copy.
            TRY(save_what_is_undone(log, hold, saver, image, present));
          }
          TRY(saver.save(image));
          return undo::Rewind(log, hold).replay([&](const Extent& extent, ByteView data) {
            const auto size = present.find(extent.volume);
            const bool counts = size != present.end() && extent.offset < size->second;
            if (!counts) return Status{};
            const std::uint64_t length = std::min(extent.length, size->second - extent.offset);
            return image.mend({extent.volume, extent.offset, length}, data.substr(0, length));
          });
        },
        std::move(done));
  });
}

void HistoryService::return_to_kept(std::uint64_t epoch, const std::vector<WayBack>& cuts,
                                    undo::SetAside set_aside, Callback<Status> done) {
  if (cuts.empty()) return done({});
  // A borrowed layer may have a block that never changed in this copy.
  auto keep = [set_aside = std::move(set_aside),
               saver = Saver{past_->recorder(), shelf_->lasting()}](
                  store::Image& image, std::span<const Extent> extents) -> Status {
    TRY(saver.save(image, extents));
    return set_aside(image, extents);
  };
  when_at_rest([this, epoch, cuts, rollback = kept_.rollback(cuts, std::move(keep)),
                done = std::move(done)]() mutable {
    for (const WayBack& way : cuts) {
      proto::Undone undone = undone_after(epoch_, way.by_layer.cut(), epoch);
      *undone.mutable_volumes() = way.by_layer.volumes();
      for (const Extent& blank : way.to_blank) undone.add_volumes(std::to_underlying(blank.volume));
      end_undone(undone);
    }
    rewrite(rollback, std::move(done));
  });
}

void HistoryService::end_undone(const proto::Undone& undone) {
  if (!rule_holds("end-what-a-promotion-undoes")) return;
  proto::Endings endings;
  *endings.add_undone() = undone;
  shelf_->learn(endings);
  leveller_->look_soon();
  watch_soon();
}

// A record that a restart could replay would undo a rollback.
void HistoryService::when_at_rest(Callback<> then) {
  rest_timer_ = env_.loop.timer([this, then = std::move(then)]() mutable {
    if (!store_.is_at_rest() && rule_holds("roll-back-at-rest")) {
      return rest_timer_->set(kRestInterval);
    }
    then();
  });
  rest_timer_->set(0ns);
}

void HistoryService::rewrite(std::function<Status(store::Image&)> work, Callback<Status> done) {
  auto outcome = std::make_shared<Status>();
  store_.run_at(
      store_.head(),
      [outcome, saver = Saver{past_->recorder(), shelf_->lasting()},
       work = std::move(work)](store::Image& image) {
        *outcome = saver.save(image);
        if (*outcome) *outcome = work(image);
        // Also after a failure: an operator may take the volumes as they are.
        if (Status synced = image.sync(); !synced) *outcome = std::move(synced);
      },
      role_.guard([this, outcome, done = std::move(done)]() mutable {
        window_->when_stored(
            role_.guard([outcome, done = std::move(done)]() mutable { done(*outcome); }));
      }));
}

}  // namespace tidemark::history
