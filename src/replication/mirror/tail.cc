#include "mirror/tail.h"

#include <algorithm>

#include "mirror/checked_file.h"
#include "wire/record.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kRunOverheadBytes = 512;
constexpr std::size_t kBlockBytes = 256 * kKiB;
constexpr std::size_t kMostWastedBytes = kBlockBytes / 8;  // At the end of a block.

std::uint64_t memory_of(const Run& run) {
  return kRunOverheadBytes + run.records.size() + run.vouchers.size();
}

}  // namespace

Tail::Tail(std::string shard, std::uint64_t id) {
  summary_.set_format(kTailVersion);
  summary_.set_shard(std::move(shard));
  summary_.set_id(id);
}

Status Tail::append(const Run& run) {
  TRY(check_run(run));
  if (received_ == Lsn{}) {
    received_ = run.begin;
    summary_.set_begin(std::to_underlying(run.begin));
    summary_.set_end(std::to_underlying(run.begin));
  }
  if (run.begin != received_ || run.end() < received_) return fail("its records do not follow on");
  received_ = run.end();
  if (run.is_whole) summary_.set_end(std::to_underlying(received_));
  push(hold(run));
  return {};
}

Tail::Held Tail::hold(const Run& run) {
  const std::size_t bytes = run.records.size() + run.vouchers.size();
  const auto allocate = [](std::size_t size) {
    return std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
  };
  if (bytes > room_.size() && bytes <= kMostWastedBytes) {
    block_ = allocate(kBlockBytes);
    room_ = {block_.get(), kBlockBytes};
  }
  const bool is_apart = bytes > room_.size();
  Held held{run, is_apart ? allocate(bytes) : block_};
  char* at = is_apart ? held.block.get() : std::exchange(room_, room_.subspan(bytes)).data();
  for (ByteView* part : {&held.records, &held.vouchers}) {
    *part = {at, part->copy(at, part->size())};
    at += part->size();
  }
  return held;
}

void Tail::push(Held run) {
  memory_bytes_ += memory_of(run);
  if (runs_.full()) runs_.set_capacity(2 * runs_.size() + 1);
  runs_.push_back(std::move(run));
}

Tail::Held Tail::pop() {
  Held oldest = std::move(runs_.front());
  runs_.pop_front();
  summary_.set_begin(std::to_underlying(oldest.end()));
  memory_bytes_ -= memory_of(oldest);
  return oldest;
}

void Tail::trim(Lsn lsn, Lsn durable) {
  summary_.set_durable(std::max(summary_.durable(), std::to_underlying(durable)));
  while (!runs_.empty() && runs_.front().end() <= std::min(lsn, end())) pop();
}

Tail Tail::split_off(std::uint64_t bytes) {
  Tail front(shard(), id());
  front.summary_.set_begin(summary_.begin());
  while (!runs_.empty() && front.memory_bytes_ < bytes) front.push(pop());
  front.summary_.set_end(summary_.begin());
  front.received_ = begin();
  return front;
}

proto::Tail Tail::part(Lsn from, std::uint64_t max_bytes) const {
  proto::Tail part = summary_;
  std::uint64_t bytes = 0;
  for (auto run = std::ranges::upper_bound(runs_, from, {}, &Run::end);
       run != runs_.end() && run->begin < end() && bytes < max_bytes; ++run) {
    *part.add_runs() = copy_of(*run);
    bytes += memory_of(*run);
  }
  return part;
}

Bytes Tail::encode() const {
  proto::Tail whole = part(Lsn{}, UINT64_MAX);
  *whole.mutable_cuts() = cuts_;
  return with_checksum(whole.SerializeAsString());
}

Result<Tail> Tail::decode(ByteView file) {
  const auto content = without_checksum(file);
  proto::Tail stored;
  if (!content || !stored.ParseFromArray(content->data(), static_cast<int>(content->size()))) {
    return fail("it is damaged or incomplete");
  }
  if (stored.format() == 1) {
    for (proto::Run& run : *stored.mutable_runs()) TRY(upgrade_run(run));
    stored.set_format(kTailVersion);
  }
  TRY(wire::check_format("it", stored.format(), kTailVersion));
  Tail tail(stored.shard(), stored.id());
  for (const proto::Run& run : stored.runs()) TRY(tail.append(view_of(run)));
  stored.clear_runs();
  tail.cuts_.Swap(stored.mutable_cuts());
  tail.summary_ = stored;
  return tail;
}

}  // namespace tidemark::mirror
