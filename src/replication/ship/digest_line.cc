#include "ship/digest_line.h"

namespace tidemark::ship {

void DigestLine::have_rivals_kept(store::Blocks& ours, std::vector<Extent> contested,
                                  Callback<Status> done) {
  if (contested.empty()) return done({});
  auto on_listed = [this, done = std::move(done)](
                       const Result<std::vector<store::FoundBlock>>& blocks) mutable {
    if (!blocks) return done(std::unexpected(blocks.error()));
    if (blocks->empty()) return done({});
    proto::DigestRequest request;
    for (const auto& [volume, offset, sum] : *blocks) {
      proto::DigestRequest::Unvouched& block = *request.add_unvouched();
      block.set_volume(std::to_underlying(volume));
      block.set_offset(offset);
      block.set_sum(std::to_underlying(sum));
    }
    ask(std::move(request), [done = std::move(done)](const proto::Digests&) mutable { done({}); });
  };
  ours.list_unvouched(std::move(contested), lifetime_.guard(std::move(on_listed)));
}

}  // namespace tidemark::ship
