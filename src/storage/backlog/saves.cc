#include "backlog/saves.h"

#include <xxhash.h>

#include <algorithm>

namespace tidemark::backlog {
namespace {

constexpr std::uint64_t kRunMemoryBytes = 144;
constexpr std::uint64_t kMaxRunBytes = 128 * kKiB;  // Reading any of a run reads all of it.

Saves::Run cut(Saves::Run run, std::uint64_t from, std::uint64_t to) {
  from = std::max(from, run.extent.offset);
  to = std::min(to, run.extent.end());
  run.file_offset += from - run.extent.offset;
  run.extent = {run.extent.volume, from, to - from};
  return run;
}

}  // namespace

// Segments are small enough that the part-filled one of each cycle wastes little.
SaveFile::SaveFile(std::shared_ptr<env::File> file, std::uint64_t max_bytes)
    : file_(std::move(file)),
      max_bytes_(max_bytes),
      segment_bytes_(std::clamp<std::uint64_t>(std::bit_floor(max_bytes / 1024), 512, kMiB)) {}

Result<SaveFile::Segment> SaveFile::take_segment() {
  if (free_.empty()) {
    if (size_ + segment_bytes_ > max_bytes_) return fail("the space for old content is full");
    free_.push_back(size_);
    size_ += segment_bytes_;
  }
  Segment segment(new std::uint64_t(free_.back()), [this](const std::uint64_t* offset) {
    free_.push_back(*offset);
    delete offset;
  });
  free_.pop_back();
  return segment;
}

void SaveFile::shrink_if_unused() {
  if (size_ == 0 || used_bytes() != 0) return;
  std::ignore = file_->resize(0);  // If it fails, the blocks are used again later.
  size_ = 0;
  free_ = {};
}

Result<Bytes> Saves::Run::read(const SaveFile& file, std::uint64_t length) const {
  Bytes bytes(written.length, '\0');
  if (!file.file().read(written.offset, bytes) ||
      XXH3_64bits(bytes.data(), bytes.size()) != checksum) {
    return std::unexpected(Error{"old content that was saved for the standby is lost", kSavesLost});
  }
  return bytes.substr(file_offset - written.offset, length);
}

void Saves::put_zeroes(const Extent& extent) { by_end_[end_of(extent)] = {extent, nullptr, 0}; }

Status Saves::put(SaveFile& file, Place place, ByteView data) {
  while (!data.empty()) {
    if (!tail_ || tail_used_ == file.segment_bytes()) {
      auto segment = file.take_segment();
      TRY(segment);
      tail_ = std::move(*segment);
      tail_used_ = 0;
    }
    const auto part = data.substr(0, std::min(file.segment_bytes() - tail_used_, kMaxRunBytes));
    const env::Range written{*tail_ + tail_used_, part.size()};
    const Run run{{place.volume, place.offset, part.size()},
                  tail_,
                  written.offset,
                  written,
                  XXH3_64bits(part.data(), part.size())};
    TRY(file.file().write(run.file_offset, part));
    place = end_of(run.extent);
    by_end_[place] = run;
    tail_used_ += part.size();
    data.remove_prefix(part.size());
  }
  return {};
}

std::optional<Saves::Run> Saves::first_within(const Extent& extent) const {
  const auto found = by_end_.upper_bound(begin_of(extent));
  if (found == by_end_.end() || begin_of(found->second.extent) >= end_of(extent)) return {};
  return cut(found->second, extent.offset, extent.end());
}

void Saves::erase(const Extent& extent) {
  while (first_within(extent)) {
    const Run run = by_end_.extract(by_end_.upper_bound(begin_of(extent))).mapped();
    if (run.extent.offset < extent.offset) by_end_[begin_of(extent)] = cut(run, 0, extent.offset);
    if (run.extent.end() > extent.end()) {
      by_end_[end_of(run.extent)] = cut(run, extent.end(), run.extent.end());
    }
  }
}

void Saves::erase_before(Place place) {
  by_end_.erase(by_end_.begin(), by_end_.upper_bound(place));
  if (empty()) tail_.reset();
}

void Saves::absorb(Saves other) {
  if (other.by_end_.size() > by_end_.size()) std::swap(*this, other);
  by_end_.merge(other.by_end_);
}

std::uint64_t Saves::memory_bytes() const { return by_end_.size() * kRunMemoryBytes; }

}  // namespace tidemark::backlog
