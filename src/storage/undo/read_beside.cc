#include "undo/read_beside.h"

#include <array>

#include "base/unfilled.h"
#include "base/zeroes.h"
#include "env/side_by_side.h"

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kRoundBytes = kMiB;  // It is kept while the processor's cache has it.
constexpr std::size_t kReadsInTask = 64;
constexpr std::size_t kMostTasksAtOnce = 4;

// Some consecutive extents, and room for the content of those that are read ahead.
class Round {
 public:
  // From the front of `rest`.
  void take(std::span<const Extent>& rest, absl::FunctionRef<bool(const Extent&)> is_wanted) {
    items_.clear();
    std::uint64_t bytes = 0;
    for (; !rest.empty() && bytes < kRoundBytes; rest = rest.subspan(1)) {
      Item& item = items_.emplace_back(rest.front());
      if (item.extent.length > kMaxPieceBytes || !is_wanted(item.extent)) continue;
      item.at = std::exchange(bytes, bytes + item.extent.length);
    }
    resize_unfilled(content_, bytes);
  }

  bool is_empty() const { return items_.empty(); }
  std::size_t tasks() const { return (items_.size() + kReadsInTask - 1) / kReadsInTask; }

  void read(store::Image& image, std::size_t task) {
    const auto rest = std::span(items_).subspan(task * kReadsInTask);
    for (auto& [extent, at, status] : rest.first(std::min(kReadsInTask, rest.size()))) {
      if (!at) continue;
      status = image.read_marking(extent.volume, extent.offset, {&content_[*at], extent.length});
      if (!status) return;  // Nothing after it is visited.
    }
  }

  Status visit_all(absl::FunctionRef<Status(const Extent&, std::optional<ByteView>)> visit) const {
    for (const auto& [extent, at, status] : items_) {
      TRY(status);
      std::optional<ByteView> data;
      if (at) data = ByteView(content_).substr(*at, extent.length);
      TRY(visit(extent, data && is_zeroes(*data) ? ByteView() : data));
    }
    return {};
  }

 private:
  struct Item {
    Extent extent;
    std::optional<std::uint64_t> at;
    Status status;
  };

  std::vector<Item> items_;
  Bytes content_;
};

}  // namespace

Status read_beside(store::Image& image, std::span<const Extent> extents,
                   absl::FunctionRef<bool(const Extent&)> is_wanted,
                   absl::FunctionRef<Status(const Extent&, std::optional<ByteView>)> visit) {
  std::array<Round, 2> rounds;
  auto& [ready, next] = rounds;
  do {
    std::swap(ready, next);
    next.take(extents, is_wanted);
    const std::size_t visits = ready.is_empty() ? 0 : 1;
    const std::size_t tasks = visits + next.tasks();
    TRY(env::try_side_by_side(tasks, kMostTasksAtOnce, [&](std::size_t task) -> Status {
      if (task < visits) return ready.visit_all(visit);
      next.read(image, task - visits);
      return {};
    }));
  } while (!next.is_empty());
  return {};
}

}  // namespace tidemark::undo
