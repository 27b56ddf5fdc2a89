#include "store/pipeline.h"

#include "base/rules.h"
#include "env/side_by_side.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostBytesReadAhead = 32 * kMiB;  // A trim may cover terabytes.
constexpr std::size_t kReadsInTask = 256;
constexpr std::size_t kMostTasksAtOnce = 5;

std::vector<Record> widened(std::span<const Record> exact, ApplyObserver::Rounding rounding,
                            const Volumes& volumes) {
  using enum ApplyObserver::Rounding;
  const Volumes::Table table = volumes.table();
  std::vector<Record> records(exact.begin(), exact.end());
  for (Record& record : records) {
    Extent& extent = record.extent;
    if (record.kind == RecordKind::kNote || extent.length == 0) continue;
    const auto volume = table.find(extent.volume);
    const std::uint64_t size = volume == table.end() ? 0 : volume->second->size();
    extent.length = std::min(extent.length, size - std::min(size, extent.offset));
    if (extent.length == 0) record.kind = RecordKind::kNote;
    if (extent.length == 0 || rounding == kExact) continue;
    extent = whole_cells(extent);
    if (rounding == kBlocks) extent = whole_blocks(extent, std::max(extent.end(), size));
  }
  return records;
}

}  // namespace

Status show(Observers& observers, Image& image, const Volumes& volumes,
            std::span<const Record> exact) {
  for (; !observers.empty(); observers.erase(observers.begin())) {
    ApplyObserver& observer = *observers.front();
    TRY(as_passing(observer.before_apply(image, widened(exact, observer.rounding(), volumes))));
  }
  return {};
}

bool Pipeline::is_early(const ApplyObserver& observer) {
  return dynamic_cast<const EarlyObserver*>(&observer) != nullptr ||
         !rule_holds("show-late-observers-the-image");
}

void Pipeline::push(Entry entry, const Observers& observers, const Records& records) {
  for (const auto& observer : observers) {
    (is_early(*observer) ? entry.early : entry.late).push_back(observer);
  }
  entry.record_count = std::ssize(records);
  if (!entry.early.empty()) entry.records.assign(records.begin(), records.end());
  entries_.push_back(std::move(entry));
}

void Pipeline::keep_only(
    absl::FunctionRef<bool(const std::shared_ptr<ApplyObserver>&)> is_observer) {
  for (Entry& entry : entries_) {
    for (Observers* list : {&entry.early, &entry.late}) {
      std::erase_if(*list, std::not_fn(is_observer));
    }
  }
}

Status Pipeline::step(Image& image, Write write) {
  Entry& first = entries_.front();
  const std::vector<Extent> reads = take_reads();
  const std::size_t read_tasks = (reads.size() + kReadsInTask - 1) / kReadsInTask;
  const auto start_reads = [&](std::size_t task) {
    const auto rest = std::span(reads).subspan(task * kReadsInTask);
    image.prefetch(rest.first(std::min(kReadsInTask, rest.size())));
  };
  const auto get_ready = [&]() -> Status {
    TRY(load(*first.batch));
    TRY(show(first.early, image, volumes_, first.records));
    return show(first.late, image, volumes_, first.batch->records());
  };
  const auto write_first = [&]() -> Status {
    auto left = write(first);
    TRY(left);
    first.left = std::move(*left);
    ++first.steps;
    return {};
  };
  const auto beside_reads = [&](std::initializer_list<std::function<Status()>> works, bool reads) {
    return env::try_side_by_side(works.size() + (reads ? read_tasks : 0), kMostTasksAtOnce,
                                 [&](std::size_t task) -> Status {
                                   if (task < works.size()) return works.begin()[task]();
                                   start_reads(task - works.size());
                                   return {};
                                 });
  };

  // While the pipeline fills, the reads for later batches must not wait for the first.
  const bool is_filling = !first.early.empty();
  TRY(beside_reads({get_ready}, is_filling));
  if (entries_.size() == 1) {
    TRY(write_first());
  } else {
    Entry& second = entries_[1];
    const bool is_again = first.steps != 0;
    const auto save_second = [&] {
      if (!is_again) save_ahead(second, image);
      return Status{};
    };
    const auto load_second = [&] {
      if (!is_again && load(*second.batch)) volumes_.expect(second.batch->changes());
      return Status{};
    };
    TRY(beside_reads({write_first, load_second, save_second}, !is_filling));
  }
  if (!first.left.empty()) return {};
  if (Bytes room = first.batch->shrink(); keeps_room_of(*first.batch)) {
    rooms_.push_back(std::move(room));
  }
  return {};
}

Status Pipeline::load(Batch& batch) {
  if (batch.is_loaded()) return {};
  Bytes room;
  if (keeps_room_of(batch)) {
    if (!rooms_.empty()) {
      room = std::move(rooms_.back());
      rooms_.pop_back();
      room.clear();
    }
    if (room.capacity() < batch.bytes()) Bytes().swap(room);  // Growing would double it.
    room.reserve(round_up(batch.bytes(), kLeastKeptRoom));
  }
  return batch.load(ring_, std::move(room));
}

// After a failure, they see it again when it is the first.
void Pipeline::save_ahead(Entry& entry, Image& image) {
  if (entry.early.empty()) {
    save_seconds_ = 0;
    return;
  }
  const Nanos began = clock_.steady();
  if (!show(entry.early, image, volumes_, entry.records)) return;
  const double seconds = to_seconds(clock_.steady() - began);
  save_seconds_ = (save_seconds_ + seconds / static_cast<double>(entry.batch->bytes())) / 2;
}

// An observer starts the first batch's own.
std::vector<Extent> Pipeline::take_reads() {
  std::vector<Extent> reads;
  std::uint64_t bytes_left = kMostBytesReadAhead;
  for (Entry& entry : entries_ | std::views::drop(1)) {
    if (std::exchange(entry.is_being_read, true)) continue;
    for (const auto& observer : entry.early) {
      auto* early = dynamic_cast<EarlyObserver*>(observer.get());
      if (early == nullptr) continue;
      for (Extent extent : early->will_read(widened(entry.records, early->rounding(), volumes_))) {
        extent.length = std::min(extent.length, bytes_left);
        bytes_left -= extent.length;
        if (extent.length != 0) reads.push_back(extent);
      }
    }
  }
  return reads;
}

}  // namespace tidemark::store
