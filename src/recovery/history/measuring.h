// Counts where a view differs from the volumes as they are now, for as long as the command keeps
// asking after it. That reads all of the view's old content, so it fails if any is damaged that
// the partner cannot give. Loop thread only. Destroying it cancels it.
#pragma once

#include "compare/comparer.h"
#include "history/partner_view.h"
#include "history/snapshot.h"
#include "history/stall_watch.h"

namespace tidemark::history {

class Measuring {
 public:
  Measuring(env::Loop& loop, store::Store& store, const std::shared_ptr<Snapshot>& snapshot,
            const std::shared_ptr<PartnerView>& partner, const compare::VolumeSizes& volumes);

  // `done` runs within a moment, and at once when it ends.
  void ask(Callback<Result<proto::Sent>> done);

 private:
  void step();
  bool has_ended() const { return !found_ || found_->is_done(); }

  Result<proto::Sent> found_;
  Callback<Result<proto::Sent>> asker_;
  std::unique_ptr<env::Timer> timer_;
  StallWatch::Steps steps_ = std::make_shared<std::atomic<std::uint64_t>>();
  StallWatch stall_watch_;
  compare::Comparer comparer_;
};

}  // namespace tidemark::history
