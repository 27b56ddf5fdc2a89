#include "takeover/tail_reader.h"

#include <cerrno>

#include "ship/batch.h"
#include "site/patience.h"

namespace tidemark::takeover {
namespace {

// Several times what an owner keeps in flight, so only a broken one is ever refused.
constexpr std::size_t kMostWaiting = 2048;
constexpr std::uint64_t kMostWaitingBytes = 64 * kMiB;

// The owner calls again at once, and then sends the records themselves.
Error unreadable(const std::string& why) { return {"it cannot read its tail: " + why, EAGAIN}; }

}  // namespace

TailReader::TailReader(env::Loop& loop, env::Worker& worker, ship::VolumeSizes volumes,
                       Events events)
    : worker_(worker),
      volumes_(std::make_shared<const ship::VolumeSizes>(std::move(volumes))),
      events_(std::move(events)),
      step_timer_(loop.timer([this] { step(); })),
      fetch_timer_(loop.timer([this] { events_.on_error(unreadable("that takes too long")); })) {}

void TailReader::on_message(ship::proto::ToStandby message, Bytes body) {
  if (waiting_.empty() && !message.batch().has_in_tail()) {
    return events_.pass_on(std::move(message), std::move(body));
  }
  if (waiting_.size() == kMostWaiting || waiting_bytes_ > kMostWaitingBytes) {
    return events_.on_error({"the source sent far more than was acknowledged"});
  }
  waiting_bytes_ += body.size();
  waiting_.push_back({std::move(message), std::move(body)});
  step();
}

void TailReader::on_room() {
  if (!waiting_.empty() && !is_filling_ && !step_timer_->is_set()) step_timer_->set(0ns);
}

void TailReader::step() {
  if (waiting_.empty() || is_filling_ || events_.is_full()) return;
  if (const ship::proto::Batch& batch = waiting_.front().message.batch(); batch.has_in_tail()) {
    if (batch.in_tail().begin() >= batch.after().exact().lsn()) {
      return events_.on_error({"a batch is malformed"});
    }
    is_filling_ = true;
    fetch_timer_->set(site::kLongestStall);
    return events_.fetch(batch.in_tail().id(), Lsn{batch.in_tail().begin()},
                         Lsn{batch.after().exact().lsn()},
                         lifetime_.guard(std::bind_front(&TailReader::on_part, this)));
  }
  Waiting next = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= next.body.size();
  on_room();
  events_.pass_on(std::move(next.message), std::move(next.body));
}

void TailReader::on_part(Result<mirror::proto::Tail> part) {
  fetch_timer_->cancel();
  if (!part) return events_.on_error(unreadable(part.error().message));
  waiting_bytes_ -= waiting_.front().body.size();
  worker_.compute([batch = std::move(waiting_.front()), part = std::move(*part),
                   volumes = volumes_]() mutable { return fill(std::move(batch), part, *volumes); },
                  lifetime_.guard([this](Result<Waiting> filled) {
                    if (!filled) return events_.on_error(unreadable(filled.error().message));
                    is_filling_ = false;
                    waiting_bytes_ += filled->body.size();
                    waiting_.front() = std::move(*filled);
                    step();
                  }));
}

// A tail's part ends with its file, so a batch may take several.
Result<TailReader::Waiting> TailReader::fill(Waiting batch, const mirror::proto::Tail& part,
                                             const ship::VolumeSizes& volumes) {
  ship::proto::Batch& head = *batch.message.mutable_batch();
  const Lsn end{head.after().exact().lsn()};
  const auto records = mirror::records_of(part, Lsn{head.in_tail().begin()}, volumes);
  TRY(records);
  batch.body.reserve(batch.body.size() + (records->back().end - records->front().begin));
  for (const mirror::Record& record : *records) {
    if (record.kind != store::RecordKind::kNote) {
      ship::add_piece(head,
                      {record.extent, record.kind == store::RecordKind::kZero, record.checksum});
      batch.body += record.payload;
    }
    if (record.end > end || batch.body.size() > ship::kMaxBatchBytes) {
      return fail("its records do not fit the batch");
    }
    if (record.end == end) {
      head.clear_in_tail();
      return batch;
    }
  }
  head.mutable_in_tail()->set_begin(std::to_underlying(records->back().end));
  return batch;
}

}  // namespace tidemark::takeover
