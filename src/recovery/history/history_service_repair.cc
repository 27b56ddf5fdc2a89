// A repair by `verify` mends the past too, so that going back does not bring the damage back.
//
// Invariant: no export name shows two contents. An export that is open keeps what it had, and
// whatever is opened afterwards has a new name.
#include "base/join.h"
#include "base/rules.h"
#include "history/disputed.h"
#include "history/history_service.h"
#include "history/scan.h"
#include "history/sending.h"
#include "history/shelf.h"
#include "undo/protocol.h"

namespace tidemark::history {

void HistoryService::repair(wire::CallerId id, const Extent& extent, Bytes content) {
  Disputed version{.offset = extent.offset, .holder = kBeforeRepair};
  for (const config::Volume& volume : config_.shards.at(shard_).volumes) {
    if (volume_id(volume.name) == extent.volume) version.volume = volume.name;
  }
  const auto right = std::make_shared<const Bytes>(std::move(content));
  // Gives whether a reader could tell. What a copy can read has passed its checksum, so it may yet
  // be the right version.
  auto compare = [=, &disk = env_.disk, folder = folder_](
                     undo::View& view, store::Image& image) mutable -> Result<bool> {
    auto held = view.read(image, extent);
    if (!held || *held == *right) return !held;
    version.content = std::move(*held);
    if (rule_holds("keep-what-a-repair-replaces")) TRY(set_aside(disk, folder, version));
    return true;
  };
  const std::weak_ptr<Snapshot> view = callers_.at(id).snapshot;
  auto mend = [=, this](const std::shared_ptr<void>& repair, const Status& spared) {
    const std::shared_ptr<Snapshot> snapshot = view.lock();
    if (!spared || !snapshot) return reply(id, spared ? fail("its view has ended") : spared);
    // The worker may go on when the view has ended, so it holds up the exports too.
    snapshot->run(
        undo::kTurnBytes,
        [=, recorder = past_->recorder(), held = repair](undo::View& own,
                                                         store::Image& image) mutable {
          const auto until_mended = std::move(held);
          return own.mend(image, extent, *right, *recorder);
        },
        [this, id](const Status& mended) { reply(id, mended); });
  };
  view.lock()->run(undo::kTurnBytes, std::move(compare), [=, this](const Result<bool>& differs) {
    if (!differs) return reply(id, std::unexpected(differs.error()));
    if (!*differs || !rule_holds("a-repair-renames-the-past")) return mend(nullptr, {});
    std::shared_ptr<void> repair = repair_.lock();
    if (!repair) repair_ = repair = std::make_shared<bool>();
    spare_readers(extent, role_.guard([=](const Status& spared) { mend(repair, spared); }));
  });
}

void HistoryService::spare_readers(const Extent& extent, Callback<Status> done) {
  first_commit_ = inbox_->commitment().record.committed().number();
  std::vector<std::shared_ptr<Snapshot>> views = shelf_->exported_views();
  if (drill_) views.push_back(drill_->snapshot().shared_from_this());
  std::erase_if(views, [&](const auto& view) { return !view->hold()->has(extent.volume); });
  const auto one_done = join(views.size() + 1, std::move(done));
  for (const std::shared_ptr<Snapshot>& snapshot : views) {
    snapshot->run(
        extent.length,
        [extent](undo::View& view, store::Image& image) { return view.freeze(image, extent); },
        [one_done](const Status&) { one_done(); });
  }
  shelf_->rename_exports(extent.volume, one_done);
}

}  // namespace tidemark::history
