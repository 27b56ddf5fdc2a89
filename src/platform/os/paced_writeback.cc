#include "os/paced_writeback.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <deque>
#include <utility>

namespace tidemark::os {
namespace {

using env::Range;

constexpr std::size_t kMostNoted = 16384;  // The rest is started all at once.

int sync_range(int descriptor, Range range, unsigned flags) {
  return sync_file_range(descriptor, static_cast<off_t>(range.offset),
                         static_cast<off_t>(range.length), flags);
}

}  // namespace

std::vector<Range> writes_for(std::vector<Range> dirty) {
  std::ranges::sort(dirty, {}, &Range::offset);
  std::vector<Range> writes;
  std::uint64_t covered = 0;
  for (const Range& range : dirty) {
    std::uint64_t at = std::max(covered, range.offset / env::kSectorBytes * env::kSectorBytes);
    for (; at < range.offset + range.length; at += env::kSectorBytes) {
      if (writes.empty() || at != covered) writes.push_back({at, 0});
      writes.back().length += env::kSectorBytes;
      covered = at + env::kSectorBytes;
    }
  }
  return writes;
}

void PacedWriteback::note_write(Range range) {
  const std::scoped_lock lock(dirty_mutex_);
  if (!dirty_.empty() && dirty_.back().offset + dirty_.back().length == range.offset) {
    dirty_.back().length += range.length;
  } else if (dirty_.size() < kMostNoted) {
    dirty_.push_back(range);
  }
}

std::vector<Range> PacedWriteback::take_dirty() {
  const std::scoped_lock lock(dirty_mutex_);
  return std::exchange(dirty_, {});
}

void PacedWriteback::start() {
  const std::scoped_lock lock(round_mutex_);
  std::vector<Range> dirty = take_dirty();
  const bool is_all_noted = dirty.size() < kMostNoted;
  const std::vector<Range> writes = writes_for(std::move(dirty));
  if (!writes.empty()) depth_.begin_round();
  std::deque<Range> started;
  for (Range rest : writes) {
    while (rest.length > 0) {
      const std::size_t depth = depth_.now();
      for (; started.size() >= depth; started.pop_front()) await(started.front());
      const Range step{rest.offset, std::min(rest.length, depth * kWritebackStepBytes)};
      sync_range(descriptor_, step, SYNC_FILE_RANGE_WRITE);  // Leaves a failure to be told.
      started.push_back(step);
      rest = {rest.offset + step.length, rest.length - step.length};
    }
  }
  if (!is_all_noted) sync_range(descriptor_, {}, SYNC_FILE_RANGE_WRITE);
}

void PacedWriteback::await(Range range) {
  const std::scoped_lock lock(waiting_mutex_);
  if (sync_range(descriptor_, range, SYNC_FILE_RANGE_WAIT_BEFORE) != 0) failure_ = errno;
}

int PacedWriteback::sync() {
  take_dirty();
  const int own = TEMP_FAILURE_RETRY(fdatasync(descriptor_)) == 0 ? 0 : errno;
  // Afterwards, so that a round which was told of it in the meantime has noted it.
  const std::scoped_lock lock(waiting_mutex_);
  const int met = std::exchange(failure_, 0);
  return met != 0 ? met : own;
}

}  // namespace tidemark::os
