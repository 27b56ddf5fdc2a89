#include "repair/attempt.h"

#include <algorithm>

#include "store/blocks.h"

namespace tidemark::repair {
namespace {

constexpr Nanos kPollInterval = 10ms;
constexpr int kMostPolls = 200;
constexpr int kPollsForAFetch = 25;

// From the first lacking block to the last. Empty if there is none.
Extent span_of_lacking(const Extent& range, const Row& row) {
  Extent span{range.volume};
  for (std::size_t i = 0; i < row.size(); ++i) {
    if (!row[i].empty()) continue;
    if (span.length == 0) span.offset = block_of(range, i).offset;
    span.length = block_of(range, i).end() - span.offset;
  }
  return span;
}

}  // namespace

Attempt::Attempt(const Copy& copy, Peers& peers, const Extent& range, Callback<bool> done)
    : copy_(copy),
      peers_(peers),
      range_(range),
      done_(std::move(done)),
      epoch_(copy.standing().epoch) {
  copy_.store.blocks().inspect(
      range_, lifetime_.guard([this](const Result<std::vector<store::BlockFacts>>& facts) {
        facts ? find(*facts) : finish();
      }));
}

void Attempt::find(const std::vector<store::BlockFacts>& facts) {
  proto::Request request;
  for (const store::BlockFacts& block : facts) {
    const bool is_wanted =
        block.state == store::BlockState::kBad && block.sum != store::kSumOfZeroes;
    request.mutable_find()->add_sums(is_wanted ? std::to_underlying(block.sum) : 0);
    bad_ += is_wanted ? 1 : 0;
    if (is_wanted) asked_for_.insert(block.sum);
  }
  if (bad_ == 0) return look_for_lost_blocks();
  auto use = std::bind_front(&Attempt::put_back, this, request.find());
  canvass(std::move(request), std::move(use), [this] { look_for_lost_blocks(); });
}

void Attempt::put_back(const proto::Find& asked, const Line::Answer& answer, Callback<bool> then) {
  auto row = unpack_row(range_, answer.reply, answer.body);
  // The checksum that asks for nothing is also that of zeroes, and a sound block is no gift.
  for (int i = 0; row && i < asked.sums_size(); ++i) {
    if (store::BlockSum{asked.sums(i)} == store::kSumOfZeroes) (*row)[i].clear();
  }
  if (!row || std::ranges::all_of(*row, &Bytes::empty)) return then(false);
  if (copy_.standing().may_be_old_folder && copy_.is_adopted(range_.volume)) return then(false);
  auto count = [this, then = std::move(then)](const Result<std::size_t>& taken) mutable {
    if (taken.value_or(0) > 0) peers_.note_gift();
    bad_ -= std::min(bad_, taken.value_or(0));
    then(bad_ == 0);
  };
  copy_.store.blocks().put_back(range_.volume, range_.offset, std::move(*row),
                                lifetime_.guard(std::move(count)));
}

// What the journal covers needs no mending, so this goes by the newest content.
void Attempt::look_for_lost_blocks() {
  auto on_read = [this, since = copy_.store.head()](const Result<Bytes>& content) {
    if (!content) return finish();
    const Extent lost = span_of_lacking(range_, row_of(range_, *content));
    if (lost.length == 0) return finish();
    const ByteView rest = ByteView(*content).substr(lost.offset - range_.offset, lost.length);
    range_ = lost;
    if (copy_.whole_size(lost.volume) > lost.offset) return find_named(Bytes(rest), since);
    const auto received = copy_.received(epoch_);
    received ? have_resent(*received) : finish();
  };
  copy_.store.read(range_, lifetime_.guard(on_read), store::OnBad::kMark);
}

// This copy is asked first, since the mark may have displaced the block here.
void Attempt::find_named(Bytes content, Lsn since) {
  content_ = std::move(content);
  filled_ = Row(block_count(range_));
  std::vector<store::BlockSum> wanted;
  proto::Request request;
  for (std::size_t i = 0; i < filled_.size(); ++i) {
    const Extent block = block_of(range_, i);
    const store::BlockSum named =
        store::named_by_mark(block.volume, block.offset,
                             ByteView(content_).substr(i * store::kBlockBytes, block.length));
    wanted.push_back(asked_for_.contains(named) ? store::kSumOfZeroes : named);
    request.mutable_find()->add_sums(std::to_underlying(wanted.back()));
  }
  if (std::ranges::all_of(wanted, [](store::BlockSum sum) { return sum == store::kSumOfZeroes; })) {
    return rewrite_named(since);
  }
  auto use = [this](const Line::Answer& answer, Callback<bool> then) {
    const auto row = unpack_row(range_, answer.reply, answer.body);
    then(row && fill_in(*row));
  };
  auto on_own = [this, since, use, request = std::move(request)](const Result<Row>& row) mutable {
    if (row && fill_in(*row)) return rewrite_named(since);
    canvass(std::move(request), use, [this, since] { rewrite_named(since); });
  };
  copy_.store.blocks().find(range_, std::move(wanted), lifetime_.guard(std::move(on_own)));
}

// True if no mark is left.
bool Attempt::fill_in(const Row& versions) {
  for (std::size_t i = 0; i < versions.size(); ++i) {
    const auto [volume, offset, length] = block_of(range_, i);
    const ByteView block = ByteView(content_).substr(offset - range_.offset, length);
    if (!store::find_mark(volume, offset, block)) continue;
    store::fill_in_mark(volume, offset, std::span(content_).subspan(offset - range_.offset, length),
                        versions[i]);
    if (!store::find_mark(volume, offset, block)) filled_[i] = block;
  }
  return !store::find_mark(range_.volume, range_.offset, content_);
}

void Attempt::rewrite_named(Lsn since) {
  if (std::ranges::all_of(filled_, &Bytes::empty)) return fetch(row_of(range_, content_), since);
  if (copy_.standing().epoch == epoch_ && copy_.rewrite(range_, filled_, since)) peers_.note_gift();
  look_again_with_room();
}

void Attempt::fetch(Row readable, Lsn since) {
  proto::Request request;
  request.mutable_fetch()->set_epoch(epoch_);
  request.mutable_fetch()->set_lsn(std::to_underlying(since));
  const auto was_offered = std::make_shared<bool>();
  auto use = [this, readable = std::move(readable), since, was_offered](
                 const Line::Answer& answer, Callback<bool> then) mutable {
    auto row = unpack_row(range_, answer.reply, answer.body);
    if (!row || copy_.standing().epoch != epoch_ ||
        !copy_.is_of_this_history(answer.reply, since)) {
      return then(false);
    }
    for (std::size_t i = 0; i < row->size(); ++i) {
      readable[i].empty() ? void(readable[i] = (*row)[i]) : (*row)[i].clear();
    }
    *was_offered |= !std::ranges::all_of(*row, &Bytes::empty);
    if (copy_.rewrite(range_, std::move(*row), since)) peers_.note_gift();
    then(std::ranges::none_of(readable, &Bytes::empty));
  };
  canvass(std::move(request), std::move(use),
          [this, was_offered] { *was_offered ? look_again_with_room() : finish(); });
}

// A block that a copy offered is not taken if the journal is full, or has moved on too far since it
// was asked for. Neither lasts, so neither may fail a read.
void Attempt::look_again_with_room() {
  if (++polls_ > kMostPolls || copy_.standing().epoch != epoch_) return finish();
  if (copy_.has_room_for(std::min<std::uint64_t>(range_.length, store::kMaxRecordPayload))) {
    polls_ += kPollsForAFetch;
    return look_for_lost_blocks();
  }
  timer_ = copy_.env.loop.timer([this] { look_again_with_room(); });
  timer_->set(kPollInterval);
}

void Attempt::have_resent(Lsn received) {
  proto::Request request;
  request.mutable_resend()->set_epoch(epoch_);
  request.mutable_resend()->set_lsn(std::to_underlying(received));
  const auto resent = std::make_shared<Lsn>();
  auto use = [resent](const Line::Answer& answer, Callback<bool> then) {
    *resent = Lsn{answer.reply.resent_lsn()};
    then(true);
  };
  canvass(std::move(request), use, [this, resent] { await_resent(*resent, kMostPolls); });
}

// This also keeps a rebuild from adding more to the stream than the link carries.
void Attempt::await_resent(Lsn lsn, int polls_left) {
  if (copy_.received(epoch_).value_or(lsn) >= lsn || polls_left == 0) return finish();
  timer_ = copy_.env.loop.timer([this, lsn, polls_left] { await_resent(lsn, polls_left - 1); });
  timer_->set(kPollInterval);
}

void Attempt::canvass(proto::Request request, Canvass::Use use, Callback<> then) {
  has_asked_ = true;
  // In a turn of its own, since the next canvass replaces the one whose callback is running.
  auto done = [this, then = std::move(then)](bool has_answer) mutable {
    has_answer_ |= has_answer;
    copy_.env.loop.post(lifetime_.guard(std::move(then)));
  };
  canvass_ = std::make_unique<Canvass>(copy_.env.loop, peers_, range_, std::move(request),
                                       std::move(use), std::move(done));
}

void Attempt::finish() { std::exchange(done_, {})(has_asked_ && !has_answer_); }

}  // namespace tidemark::repair
