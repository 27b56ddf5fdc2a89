#include "history/scan.h"

#include <xxhash.h>

#include "base/zeroes.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {
constexpr std::uint64_t kGentleTurnBytes = 512 * kKiB;  // A client's write may queue behind these.
constexpr std::uint64_t kWarmedBytes = 1 * kMiB;        // In one read.
constexpr Nanos kLongestScan = 2s;
}  // namespace

// The blocks of a range that hold data.
struct Scanner::Course {
  Extent left;  // Not hashed yet.
  std::uint64_t block_bytes = 0;
  std::deque<Extent> started;
  std::uint64_t started_until = 0;
  std::uint64_t data_end = 0;
  // Filling the cache takes most of the processor time, so the store's readers share that.
  std::vector<Extent> to_warm;

  Status start_reading(undo::View& view, store::Image& image, std::uint64_t bytes) {
    std::vector<Extent> blocks;
    std::vector<Extent> runs;
    while (started_until < left.end() && started.size() * block_bytes < bytes) {
      if (started_until >= data_end) {
        const auto found =
            view.data_runs(image, {left.volume, started_until, left.end() - started_until}, 1);
        TRY(found);
        if (found->runs.empty() && found->end == left.end()) {
          started_until = data_end = left.end();
          break;
        }
        // Where the search has stopped short, one block is read, and the next job goes on.
        const Extent run =
            found->runs.empty() ? Extent{left.volume, found->end, 1} : found->runs[0];
        if (found->runs.empty()) bytes = 0;
        data_end = run.end();
        started_until = run.offset - (run.offset - started_until) % block_bytes;
      }
      started.push_back(
          {left.volume, started_until, std::min(block_bytes, left.end() - started_until)});
      const Extent& block = started.back();
      started_until = block.end();
      if (runs.empty() || runs.back().end() != block.offset)
        runs.push_back({block.volume, block.offset});
      runs.back().length += block.length;
      if (started.size() * block_bytes <= 2 * undo::kTurnBytes) {
        blocks.push_back(block);
      } else if (to_warm.empty() || to_warm.back().end() != block.offset ||
                 to_warm.back().length >= kWarmedBytes) {
        to_warm.push_back(block);
      } else {
        to_warm.back().length += block.length;
      }
    }
    image.evict(runs);  // The cache would hide what has decayed on the disk.
    view.prefetch(image, blocks);
    return {};
  }

  Result<proto::Digests> hash(undo::View& view, store::Image& image, std::uint64_t bytes,
                              std::uint64_t seed) {
    proto::Digests digests;
    for (; !started.empty() && digests.read_bytes() < bytes; started.pop_front()) {
      const Extent& block = started.front();
      const auto content = view.read(image, block);
      TRY(view.health());
      if (!content) {
        digests.add_unreadable(block.offset);
      } else if (!is_zeroes(*content)) {
        digests.add_offsets(block.offset);
        digests.add_hashes(XXH3_64bits_withSeed(content->data(), content->size(), seed));
      }
      digests.set_read_bytes(digests.read_bytes() + block.length);
    }
    digests.set_end(started.empty() ? started_until : started.front().offset);
    left = {left.volume, digests.end(), left.end() - digests.end()};
    return digests;
  }
};

Scanner::Scanner(env::Env env, std::shared_ptr<Snapshot> snapshot,
                 std::function<bool()> has_clients)
    : clock_(env.clock),
      snapshot_(std::move(snapshot)),
      has_clients_(std::move(has_clients)),
      timer_(env.loop.timer([this] { take_turn(); })) {}

void Scanner::scan(const proto::Scan& order, Callback<Result<proto::Digests>> done) {
  if (order.block_bytes() != kCoarseBlockBytes && order.block_bytes() != kFineBlockBytes) {
    return done(fail("checksums are not made of blocks of {} bytes", order.block_bytes()));
  }
  order_ = order;
  order_.set_most_bytes(
      std::clamp(order.most_bytes(), undo::kTurnBytes, kMostBlocksInScan * order.block_bytes()));
  digests_.Clear();
  digests_.set_end(order.range().offset());
  ends_at_ = clock_.steady() + kLongestScan;
  done_ = std::move(done);
  take_turn();
}

void Scanner::take_turn() {
  const Extent range = undo::extent_of(order_.range());
  const Extent left{range.volume, digests_.end(), range.end() - digests_.end()};
  if (!course_ || course_->left != left || course_->block_bytes != order_.block_bytes()) {
    course_ = std::make_shared<Course>(
        Course{.left = left, .block_bytes = order_.block_bytes(), .started_until = left.offset});
  }
  const bool is_gentle = has_clients_();
  const std::uint64_t ahead =
      is_gentle ? kGentleTurnBytes : std::min(undo::kAheadBytes, order_.most_bytes());
  const std::uint64_t bytes = std::min(ahead, undo::kTurnBytes);
  snapshot_->run(
      bytes,
      [=, course = course_, seed = order_.seed()](undo::View& view,
                                                  store::Image& image) -> Result<proto::Digests> {
        TRY(course->start_reading(view, image, ahead));
        return course->hash(view, image, bytes, seed);
      },
      lifetime_.guard([this, is_gentle, began = clock_.steady()](Result<proto::Digests> digests) {
        on_turn(std::move(digests), is_gentle ? clock_.steady() - began : 0ns);
      }));
}

void Scanner::on_turn(Result<proto::Digests> digests, Nanos rest) {
  if (!digests) {
    course_.reset();
    return std::exchange(done_, {})(std::move(digests));
  }
  for (const Extent& extent : std::exchange(course_->to_warm, {})) {
    snapshot_->warm(extent, [](const Status&) {});
  }
  has_mended_ = !has_mended_ && !digests->unreadable().empty();
  if (has_mended_) {
    std::vector<Extent> unreadable;
    for (const std::uint64_t offset : digests->unreadable()) {
      if (unreadable.empty() || unreadable.back().end() != offset) {
        unreadable.push_back({course_->left.volume, offset});
      }
      unreadable.back().length += std::min(order_.block_bytes(), digests->end() - offset);
    }
    return snapshot_->mend(unreadable, lifetime_.guard([this](const Status&) { take_turn(); }));
  }
  digests->set_read_bytes(digests->read_bytes() + digests_.read_bytes());
  digests_.MergeFrom(*digests);
  const bool is_over = course_->left.length == 0 || digests_.read_bytes() >= order_.most_bytes() ||
                       clock_.steady() >= ends_at_;
  is_over ? std::exchange(done_, {})(std::move(digests_)) : timer_->set(rest);
}

}  // namespace tidemark::history
