#include "source/frontend.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "base/rules.h"
#include "nbd/longest_write.h"
#include "nbd/runs.h"
#include "nbd/widener.h"
#include "source/exports.h"
#include "store/block.h"

namespace tidemark::source {
namespace {

constexpr std::size_t kMaxDataRuns = 1024;
constexpr std::uint64_t kMoreThanAHeader = kKiB;  // Of a record, with its padding.

std::unexpected<Error> withdrawn() {
  return fail("the volume was restored or removed, or its database moved");
}

bool overlap(const Extent& a, const Extent& b) {
  return a.volume == b.volume && a.offset < b.end() && b.offset < a.end();
}

// A quarter of the journal's file. The backlog keeps about half of the journal free.
std::uint32_t max_write_bytes_of(const store::Store& store) {
  const std::uint64_t blocks = (store.capacity() / 4 + store::kBlockBytes - 1) / store::kBlockBytes;
  return std::min<std::uint64_t>(blocks * store::kBlockBytes, nbd::kMaxPayloadBytes);
}

std::uint64_t records_for(ByteView data) { return 1 + data.size() / store::kMaxRecordPayload; }

// The share of a write that goes with one record. Shares overlap by a cell.
Status check_share(const Extent& extent, ByteView data, std::uint64_t record) {
  const std::uint64_t at = record * store::kMaxRecordPayload;
  return check_clients_data(extent.volume, extent.offset + at,
                            data.substr(at, store::kMaxRecordPayload + store::kMarkCellBytes));
}

}  // namespace

// A store that is destroyed drops its callbacks, so close() must be able to answer instead.
template <typename T>
Callback<Result<T>> Frontend::when_showable(const Extent& extent, Callback<Result<T>> done) {
  const auto place = reading_.insert(reading_.end(), {extent, std::move(done)});
  auto show = [this, place](Result<T> found) {
    const Extent shown = place->extent;
    auto reply = std::get<Callback<Result<T>>>(std::move(place->done));
    reading_.erase(place);
    if (!found) return reply(std::move(found));
    await_showable(
        shown, [found = std::move(found), reply = std::move(reply)](const Status& open) mutable {
          reply(open ? std::move(found) : std::unexpected(open.error()));
        });
  };
  const mirror::Round round = begin_round();
  return [self = shared_from_this(), show, round](Result<T> found) {
    if (self->store_ == nullptr) return;
    if (!found || self->has_lease(round)) return show(std::move(found));
    self->unvouched_[round] = [show, found = std::move(found)]() mutable {
      show(std::move(found));
    };
  };
}

void Frontend::show_what_is_vouched_for() {
  while (!unvouched_.empty() && has_lease(unvouched_.begin()->first)) {
    unvouched_.extract(unvouched_.begin()).mapped()();
  }
}

// A write's client may have died, and its successor must not see the range change under it.
void Frontend::when_unblocked(const Extent& extent, auto read) {
  if (store_ == nullptr) return read(std::unexpected(closed_because_));
  const auto last = std::find_if(blocked_.rbegin(), blocked_.rend(), [&](const Blocked& blocked) {
    return overlap(blocked.change.extent, extent);
  });
  last == blocked_.rend() ? read({}) : last->readers.push_back(std::move(read));
}

class Frontend::Volume : public nbd::Export {
 public:
  Volume(std::shared_ptr<Frontend> frontend, VolumeId id, std::uint64_t size)
      : frontend_(std::move(frontend)),
        id_(id),
        size_(size),
        max_write_bytes_(max_write_bytes_of(*frontend_->store_)),
        withdrawals_(frontend_->withdrawals_[id]) {}

  std::uint64_t size() const override { return size_; }
  bool read_only() const override { return false; }
  std::uint32_t max_write_bytes() const override { return max_write_bytes_; }

  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    if (is_withdrawn()) return done(withdrawn());
    const Extent extent{id_, offset, length};
    frontend_->when_unblocked(extent, [&frontend = *frontend_, extent,
                                       done = std::move(done)](const Status& open) mutable {
      if (!open) return done(std::unexpected(open.error()));
      frontend.store_->read(extent, frontend.when_showable<Bytes>(extent, std::move(done)));
    });
  }

  void write(std::uint64_t offset, ByteView data, bool /*fua*/, Callback<Status> done) override {
    if (is_withdrawn()) return done(withdrawn());
    frontend_->change({{id_, offset, data.size()}, data, std::move(done)});
  }

  void write_lent(std::uint64_t offset, ByteView data, bool /*fua*/,
                  Callback<Status> done) override {
    if (is_withdrawn()) return done(withdrawn());
    frontend_->change({{id_, offset, data.size()}, data, std::move(done), true});
  }

  void zero(std::uint64_t offset, std::uint64_t length, bool /*fua*/,
            Callback<Status> done) override {
    if (is_withdrawn()) return done(withdrawn());
    frontend_->change({{id_, offset, length}, {}, std::move(done)});
  }

  void as_one(Callback<> changes) override { frontend_->as_one(std::move(changes)); }

  // Whatever was answered is durable.
  void flush(Callback<Status> done) override {
    if (is_withdrawn()) return done(withdrawn());
    if (frontend_->store_ == nullptr) return done(std::unexpected(frontend_->closed_because_));
    frontend_->answer_under_lease({.done = std::move(done), .round = frontend_->begin_round()});
  }

  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    if (is_withdrawn()) return done(withdrawn());
    const Extent extent{id_, offset, length};
    auto convert = [extent, done = std::move(done)](Result<std::vector<Extent>> data) mutable {
      if (!data) return done(std::unexpected(data.error()));
      done(nbd::runs_of(extent, *data, kMaxDataRuns));
    };
    frontend_->when_unblocked(extent, [&frontend = *frontend_, extent,
                                       convert = std::move(convert)](const Status& open) mutable {
      if (!open) return convert(std::unexpected(open.error()));
      frontend.store_->data_runs(
          extent, kMaxDataRuns,
          frontend.when_showable<std::vector<Extent>>(extent, std::move(convert)));
    });
  }

 private:
  bool is_withdrawn() const { return withdrawals_ != opened_after_; }

  std::shared_ptr<Frontend> frontend_;
  VolumeId id_;
  std::uint64_t size_;
  std::uint32_t max_write_bytes_;
  const std::uint64_t& withdrawals_;
  std::uint64_t opened_after_ = withdrawals_;
};

std::shared_ptr<nbd::Export> Frontend::open(VolumeId volume) {
  return std::make_shared<Volume>(shared_from_this(), volume, *store_->volume_size(volume));
}

void Frontend::withdraw(VolumeId volume) {
  ++withdrawals_[volume];
  std::vector<Callback<Status>> refused;
  for (Blocked& blocked : std::exchange(blocked_, {})) {
    if (blocked.change.extent.volume == volume) {
      refused.push_back(std::move(blocked.change.done));
      std::ranges::move(blocked.readers, std::back_inserter(refused));
    } else {
      blocked_.push_back(std::move(blocked));
    }
  }
  for (Callback<Status>& done : refused) done(withdrawn());
}

void Frontend::change(Change change) {
  if (store_ == nullptr) return change.done(std::unexpected(closed_because_));
  if (change.extent.length == 0) return change.done({});
  if (change.data.size() > nbd::longest_write(max_write_bytes_of(*store_)) + nbd::kSectorBytes) {
    return change.done(std::unexpected(Error{"the write is too long for the journal", EINVAL}));
  }
  if (blocked_.empty() && !is_gathering_ && try_append(change)) return;
  auto copy = change.is_lent ? nullptr : std::make_unique<Bytes>(change.data);
  if (copy) change.data = *copy;
  blocked_.push_back({std::move(change), std::move(copy)});
  if (on_room_wanted_ && room_wanted() != 0) on_room_wanted_();
}

std::uint64_t Frontend::room_wanted() const {
  if (store_ == nullptr || blocked_.empty()) return 0;
  const ByteView data = blocked_.front().change.data;
  const bool is_long = data.size() > max_write_bytes_of(*store_) + nbd::kSectorBytes;
  if (!is_long || store_->has_room(data.size(), records_for(data))) return 0;
  return data.size() + records_for(data) * kMoreThanAHeader;
}

void Frontend::as_one(Callback<> changes) {
  const std::size_t first = blocked_.size();
  is_gathering_ = true;
  changes();
  is_gathering_ = false;
  for (std::size_t at = first; at + 1 < blocked_.size(); ++at) {
    blocked_[at].change.has_sequel = true;
  }
  if (first == 0) append_blocked();
}

void Frontend::append_blocked() {
  while (!blocked_.empty()) {
    std::size_t taken = try_append_first_request();
    if (taken == 0) return;
    std::vector<Callback<Status>> readers;
    for (; taken > 0; --taken) {
      std::ranges::move(blocked_.front().readers, std::back_inserter(readers));
      blocked_.pop_front();
    }
    for (Callback<Status>& read : readers) {
      read(store_ != nullptr ? Status{} : std::unexpected(closed_because_));
    }
  }
}

// Gives how many of the blocked changes it has taken: all of that request's, or none.
std::size_t Frontend::try_append_first_request() {
  if (!blocked_.front().change.has_sequel) return try_append(blocked_.front().change) ? 1 : 0;
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  std::uint64_t records = 0;
  for (bool has_more = true; has_more; ++count) {
    const Change& change = blocked_[count].change;
    bytes += change.data.size();
    records += records_for(change.data);
    has_more = change.has_sequel;
  }
  if (!store_->admits(bytes, records)) return 0;
  // One ticket does for all: to ask again could mark a cut between them.
  const std::optional<cut::Ticket> ticket = sequence();
  const Lsn begin = store_->head();
  for (std::size_t at = 0; at < count; ++at) {
    const bool is_prepared = prepare(blocked_[at].change);
    CHECK(is_prepared);  // None of them is lent.
    append(blocked_[at].change, ticket);
  }
  if (gate_ != nullptr) gate_->keep_whole(begin, store_->head());
  return count;
}

bool Frontend::try_append(Change& change) {
  if (!store_->admits(change.data.size(), records_for(change.data))) return false;
  if (change.is_lent) {
    const std::uint64_t record = change.has_begun ? store_->prepared_records() : 0;
    if (Status clean = check_share(change.extent, change.data, record); !clean) {
      store_->drop_prepared();
      change.done(std::move(clean));
      return true;
    }
  }
  if (!prepare(change)) return false;
  const std::optional<cut::Ticket> ticket = sequence();
  const Lsn begin = store_->head();
  append(change, ticket);
  if (gate_ != nullptr && change.data.size() > store::kMaxRecordPayload) {
    gate_->keep_whole(begin, store_->head());
  }
  return true;
}

// False if more of it is left for a later turn.
bool Frontend::prepare(Change& change) {
  if (!std::exchange(change.has_begun, true)) store_->drop_prepared();
  std::uint64_t at = store_->prepared_records() * store::kMaxRecordPayload;
  while (at < change.data.size()) {
    store_->prepare_write(change.extent.volume, change.extent.offset + at,
                          change.data.substr(at, store::kMaxRecordPayload));
    at += store::kMaxRecordPayload;
    if (change.is_lent) break;
  }
  return at >= change.data.size();
}

void Frontend::append(Change& change, std::optional<cut::Ticket> ticket) {
  change.data.empty() ? store_->append_zero(change.extent) : store_->append_prepared();
  if (guard_ != nullptr) guard_->note_write();
  pending_.push_back({store_->head(), change.extent, ticket, std::move(change.done)});
}

// Whatever a read shows may be depended on, so it must be as safe as an answered write.
void Frontend::await_showable(const Extent& extent, Callback<Status> done) {
  if (store_ == nullptr) return done(std::unexpected(closed_because_));
  const Lsn safe = rule_holds("mirror-before-showing") ? answerable() : store_->durable();
  const auto shown = std::find_if(pending_.rbegin(), pending_.rend(), [&](const Pending& write) {
    return overlap(write.extent, extent);
  });
  // To show an answered write again tells nobody anything, so no cut need hold that.
  const bool may_be_news =
      shown != pending_.rend() || (held_writes_ > 0 && rule_holds("hold-reads-of-held-writes"));
  const auto ticket = may_be_news && rule_holds("hold-reads") ? sequence() : std::nullopt;
  if (shown == pending_.rend() || shown->until <= safe) {
    return answer_under_lease({{}, {}, ticket, std::move(done)});
  }
  pending_.insert(shown.base(), {shown->until, {}, ticket, std::move(done)});
}

std::optional<cut::Ticket> Frontend::sequence() {
  if (gate_ == nullptr) return std::nullopt;
  return gate_->sequence();
}

// With no mirror, only the witness can tell damage to the last sync from a torn write.
bool Frontend::needs_sync_mark() const {
  return (guard_ == nullptr || !guard_->is_mirrored()) && rule_holds("witness-before-answering");
}

Lsn Frontend::answerable() const {
  return std::min({needs_sync_mark() ? store_->witnessed() : store_->durable(),
                   guard_ != nullptr ? guard_->answerable() : store_->head(),
                   needs_receipts() ? receipts_->answerable() : store_->head()});
}

bool Frontend::has_lease(mirror::Round round) {
  if (guard_ == nullptr) return true;
  return guard_->check_lease(round) && (!needs_receipts() || receipts_->check_lease(round));
}

mirror::Round Frontend::begin_round() {
  if (guard_ == nullptr) return {};
  const mirror::Round round = guard_->begin_round();
  if (needs_receipts()) receipts_->await(round);
  return round;
}

void Frontend::on_store_progress() {
  show_what_is_vouched_for();
  for (Pending& pending : std::exchange(unleased_, {})) answer_under_lease(std::move(pending));
  if (!pending_.empty() && needs_sync_mark()) store_->sync_mark_at_once(pending_.back().until);
  auto is_due = [this] { return !pending_.empty() && pending_.front().until <= answerable(); };
  // One look at the clock does for all that was due before it.
  const bool may_answer = is_due() && has_lease();
  while (may_answer && is_due()) {
    Pending pending = std::move(pending_.front());
    pending_.pop_front();
    answer(std::move(pending));
  }
  append_blocked();
}

void Frontend::answer_under_lease(Pending pending) {
  if (store_ == nullptr) return pending.done(std::unexpected(closed_because_));
  has_lease(pending.round) ? answer(std::move(pending)) : unleased_.push_back(std::move(pending));
}

void Frontend::answer(Pending pending) {
  if (!pending.ticket || gate_->may_reply(*pending.ticket)) return pending.done({});
  const int writes = pending.extent.length > 0 ? 1 : 0;
  held_writes_ += writes;
  gate_->hold(*pending.ticket,
              [self = shared_from_this(), writes, done = std::move(pending.done)]() mutable {
                self->held_writes_ -= writes;
                done({});
              });
}

void Frontend::close(const Error& reason) {
  if (store_ == nullptr) return;
  store_ = nullptr;
  gate_ = nullptr;
  guard_ = nullptr;
  closed_because_ = reason;
  unvouched_.clear();
  for (Reading& reading : std::exchange(reading_, {})) {
    std::visit([&](auto& done) { done(std::unexpected(reason)); }, reading.done);
  }
  for (Blocked& blocked : std::exchange(blocked_, {})) {
    blocked.change.done(std::unexpected(reason));
    for (Callback<Status>& read : blocked.readers) read(std::unexpected(reason));
  }
  for (Pending& pending : std::exchange(unleased_, {})) pending.done(std::unexpected(reason));
  for (Pending& pending : std::exchange(pending_, {})) pending.done(std::unexpected(reason));
}

}  // namespace tidemark::source
