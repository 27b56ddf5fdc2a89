#include "history/changed_blocks.h"

#include "nbd/runs.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {
constexpr std::size_t kMostExtents = 1024;
}

void ChangedBlocks::status(std::uint64_t offset, std::uint64_t length,
                           Callback<Result<std::vector<nbd::Run>>> done) {
  const Extent listed{volume_, offset, std::clamp(earlier_.size, offset, offset + length) - offset};
  auto work = [listed, length, hold = earlier_.hold](
                  undo::View& view, store::Image&) -> Result<std::vector<nbd::Run>> {
    TRY(view.health());
    if (listed.length != 0) {
      const auto changed = view.changed_since(*hold, listed, kMostExtents);
      if (changed) return nbd::runs_of(listed, *changed, kMostExtents);
    }
    return std::vector<nbd::Run>{{.length = length}};
  };
  later_->run(undo::kTurnBytes / 4, std::move(work), std::move(done));
}

}  // namespace tidemark::history
