#include "mirror/tail.h"

#include <algorithm>

#include "mirror/checked_file.h"
#include "mirror/run.h"
#include "wire/record.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kRunOverheadBytes = 512;

std::uint64_t memory_of(const proto::Run& run) {
  return kRunOverheadBytes + run.data().size() + sizeof(std::uint64_t) * run.vouchers_size();
}

}  // namespace

Tail::Tail(std::string shard, std::uint64_t id) {
  summary_.set_format(kTailVersion);
  summary_.set_shard(std::move(shard));
  summary_.set_id(id);
}

Status Tail::append(proto::Run run) {
  TRY(check_run(run));
  if (received_ == Lsn{}) {
    received_ = Lsn{run.begin()};
    summary_.set_begin(run.begin());
    summary_.set_end(run.begin());
  }
  if (Lsn{run.begin()} != received_ || end_of(run) < received_) {
    return fail("its records do not follow on");
  }
  received_ = end_of(run);
  if (run.is_whole()) summary_.set_end(std::to_underlying(received_));
  memory_bytes_ += memory_of(run);
  runs_.push_back(std::move(run));
  return {};
}

void Tail::trim(Lsn lsn, Lsn durable) {
  summary_.set_durable(std::max(summary_.durable(), std::to_underlying(durable)));
  while (!runs_.empty() && end_of(runs_.front()) <= std::min(lsn, end())) {
    summary_.set_begin(std::to_underlying(end_of(runs_.front())));
    memory_bytes_ -= memory_of(runs_.front());
    runs_.pop_front();
  }
}

Tail Tail::split_off(std::uint64_t bytes) {
  Tail front(shard(), id());
  front.summary_.set_begin(summary_.begin());
  while (!runs_.empty() && end_of(runs_.front()) <= end() && front.memory_bytes_ < bytes) {
    summary_.set_begin(std::to_underlying(end_of(runs_.front())));
    front.memory_bytes_ += memory_of(runs_.front());
    front.runs_.push_back(std::move(runs_.front()));
    runs_.pop_front();
  }
  memory_bytes_ -= front.memory_bytes_;
  front.summary_.set_end(summary_.begin());
  front.received_ = begin();
  return front;
}

proto::Tail Tail::part(Lsn from, std::uint64_t max_bytes) const {
  proto::Tail part = summary_;
  std::uint64_t bytes = 0;
  for (auto run = std::ranges::upper_bound(runs_, from, {}, end_of);
       run != runs_.end() && Lsn{run->begin()} < end() && bytes < max_bytes; ++run) {
    *part.add_runs() = *run;
    bytes += memory_of(*run);
  }
  return part;
}

Bytes Tail::encode() const { return with_checksum(part(Lsn{}, UINT64_MAX).SerializeAsString()); }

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
  for (proto::Run& run : *stored.mutable_runs()) TRY(tail.append(std::move(run)));
  stored.clear_runs();
  tail.summary_ = stored;
  return tail;
}

}  // namespace tidemark::mirror
