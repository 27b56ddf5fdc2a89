#include "history/waiting_trims.h"

#include "undo/old_content.h"

namespace tidemark::history {
namespace {
constexpr std::size_t kMostInJob = 1024;
}

void WaitingTrims::add(const Extent& trim) { add_at(store_.head(), trim); }

void WaitingTrims::add_at(Lsn lsn, const Extent& trim) {
  while (!batches_.empty() && batches_.front()->last <= passed()) batches_.pop_front();
  if (batches_.empty() || batches_.back()->extents.empty()) {
    batches_.push_back(std::make_shared<Batch>(Batch{.first = lsn}));
  }
  Batch& batch = *batches_.back();
  batch.first = std::min(batch.first, lsn);
  batch.last = std::max(batch.last, lsn);
  batch.bytes += trim.length;
  batch.extents.push_back(trim);
  if (batch.bytes > store_.capacity() || batch.extents.size() == kMostInJob)
    measure(batches_.back());
}

void WaitingTrims::measure(const std::shared_ptr<Batch>& batch) {
  const auto bytes = std::make_shared<std::uint64_t>();
  store_.run_between_steps(
      [bytes, extents = std::exchange(batch->extents, {})](store::Image& image) {
        for (const Extent& trim : extents)
          *bytes += undo::data_bytes_in(image, trim).value_or(trim.length);
      },
      [bytes, batch] { batch->bytes = *bytes; });
}

void WaitingTrims::find_earlier(std::vector<Extent> volumes) {
  unwalked_ = std::move(volumes);
  found_at_ = store_.head();
  walk();
}

void WaitingTrims::walk() {
  if (found_at_ <= passed()) unwalked_.clear();
  if (unwalked_.empty()) return;
  auto on_runs = [this](const Result<std::vector<Extent>>& found) {
    const std::vector<Extent> runs = found.value_or(std::vector<Extent>{});
    Extent& rest = unwalked_.back();
    for (const Extent& run : runs) {
      if (run.offset > rest.offset)
        add_at(found_at_, {rest.volume, rest.offset, run.offset - rest.offset});
      rest = {rest.volume, run.end(), rest.end() - run.end()};
    }
    if (runs.size() < kMostInJob && rest.length != 0) add_at(found_at_, std::exchange(rest, {}));
    if (rest.length == 0) unwalked_.pop_back();
    walk();
  };
  store_.data_runs(unwalked_.back(), kMostInJob, lifetime_.guard(on_runs));
}

std::uint64_t WaitingTrims::bytes_until(Lsn lsn) const {
  // A start cuts off a half-received batch, which may take the head back.
  auto counts = [&](Lsn first, Lsn last) {
    return std::min(first, store_.head()) <= lsn && std::min(last, store_.head()) > passed();
  };
  std::uint64_t bytes = 0;
  for (const auto& batch : batches_) bytes += counts(batch->first, batch->last) ? batch->bytes : 0;
  for (const Extent& rest : unwalked_) bytes += counts(found_at_, found_at_) ? rest.length : 0;
  return bytes;
}

}  // namespace tidemark::history
