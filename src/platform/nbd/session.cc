#include "nbd/session.h"

#include <algorithm>
#include <utility>

namespace tidemark::nbd {
namespace {

constexpr std::uint32_t kFillBytes = 128 * kKiB;
constexpr std::uint32_t kReadPartBytes = 32 * kKiB;
static_assert(kReadPartBytes + kRequestOverheadBytes <= kAllowanceBytes);
constexpr Nanos kConfirmationPoll = 2ms;  // The kernel has no event for it.

std::size_t cost_of(const Request& request) {
  if (request.command == Command::kRead && request.length <= kMaxPayloadBytes) {
    return kRequestOverheadBytes + request.length;
  }
  if (request.command == Command::kBlockStatus) {
    return kRequestOverheadBytes + kMaxRunsInReply * sizeof(Run);
  }
  if (request.command != Command::kWrite && request.changes_data()) {
    return kRequestOverheadBytes + bytes_to_write_for_zeroes(request.offset, request.length);
  }
  return kRequestOverheadBytes + request.payload_bytes();
}

// Parts meet on the edges of blocks.
Request part_of(Request request, std::uint32_t done, std::uint32_t most) {
  request.offset += done;
  request.length = std::min<std::uint32_t>(most - request.offset % most, request.length - done);
  return request;
}

Nanos now() { return std::chrono::steady_clock::now().time_since_epoch(); }

Usage::Requests& requests_like(const Request& request, Usage& usage) {
  return request.changes_data() ? usage.writes : usage.reads;
}

bool leads_to_disconnect(ByteView input) {
  while (input.size() >= kRequestHeaderBytes) {
    const Result<Request> request = parse_request(input);
    if (!request) return false;
    if (request->command == Command::kDisconnect) return true;
    input.remove_prefix(std::min(input.size(), kRequestHeaderBytes + request->payload_bytes()));
  }
  return false;
}

}  // namespace

Session::Session(Link& link, Catalog& catalog, std::shared_ptr<Commons> commons)
    : link_(&link),
      commons_(std::move(commons)),
      account_(commons_->budget, [this] { link_->wake(); }),
      inbox_(commons_->scratch),
      handshake_(std::in_place, catalog, outbox_, link.program().has_value(), link.is_under_tls()) {
}

Status Session::received(std::size_t count) {
  inbox_.add(count);
  return resume();
}

Status Session::resume() {
  if (wants_ == Wants::kNothing) return {};
  in_turn_ = true;
  read_waits_ = false;
  turn_cost_ = 0;
  Step step;
  while (step && !*step && link_ != nullptr) {
    if (turn_cost_ >= kTurnBytes && !inbox_.unread().empty()) {
      step = Wants::kTurn;
    } else {
      step = handshake_ ? step_handshake() : step_request();
    }
  }
  in_turn_ = false;
  if (!step || link_ == nullptr) {
    close();
    TRY(step);
    return {};
  }
  wants_ = **step;
  inbox_.park(front_need_);
  settle();
  return {};
}

void Session::sent(std::size_t count) {
  sent_bytes_ += count;
  outbox_.drop_sent(count);
  settle();
}

void Session::close() {
  link_ = nullptr;
  wants_ = Wants::kNothing;
  account_.stop_waiting();
  if (user_) {
    traffic_->sharing.leave(*user_, has_disconnected_);
    traffic_->changed_in_fill.erase(*user_);
  }
  if (in_turn_) return;  // The backend may be looking at the inbox. resume() calls this again.
  inbox_.consume(inbox_.unread().size());
  inbox_.park(0);
  front_need_ = front_cost_ = 0;
  outbox_ = {};
  handshake_.reset();
  terms_.volume.reset();
  terms_.bitmap.reset();
  settle();
}

void Session::settle() { account_.hold(front_cost_ + in_flight_ + outbox_.held()); }

bool Session::reserve(const Request& request, std::size_t cost) {
  if (front_cost_ > 0) return true;
  settle();
  if (!account_.admits(cost, request.changes_data() ? traffic_->writes : traffic_->reads)) {
    return false;
  }
  front_cost_ = cost;
  return true;
}

Request Session::free_slot(std::uint32_t slot, const auto& result) {
  traffic_->sharing.end(slots_[slot].ticket, result.has_value());
  in_flight_ -= slots_[slot].cost;
  free_slots_.push_back(slot);
  if (link_ != nullptr && !result && result.error().code == kNoAnswer) link_->hang_up();
  if (link_ != nullptr && !in_turn_) link_->wake();
  return slots_[slot].request;
}

Session::Step Session::step_handshake() {
  if (outbox_.held() > kAllowanceBytes) return Wants::kRoom;
  const Result<std::size_t> used = handshake_->step(inbox_.unread());
  TRY(used);
  if (*used == 0) return Wants::kInput;
  inbox_.consume(*used);
  turn_cost_ += kTurnBytes / 8;
  if (handshake_->aborted()) return Wants::kNothing;
  if (handshake_->terms().volume) {
    terms_ = std::move(handshake_->terms());
    handshake_.reset();
    traffic_ = &commons_->traffic[commons_->volume_behind(terms_.name)];
    others_requests_ = traffic_->requests;
    if (!terms_.is_read_only) {
      user_ = traffic_->sharing.join({.export_name = terms_.name,
                                      .program = link_->program(),
                                      .is_exclusive = terms_.is_exclusive,
                                      .is_device = terms_.volume->is_for_a_device()});
    }
    terms_.volume = traffic_->widener->in_front_of(std::move(terms_.volume));
  }
  return std::nullopt;
}

Session::Step Session::step_request() {
  const ByteView input = inbox_.unread();
  if (input.size() < kRequestHeaderBytes) return Wants::kInput;
  const Result<Request> request = parse_request(input);
  TRY(request);
  if (request->command == Command::kDisconnect) {
    has_disconnected_ = true;
    return Wants::kNothing;
  }
  if (fill_) return step_fill(*request);
  if (trickle_) return step_trickle(*request);
  // Reading far ahead of the socket would only push the data out of the CPU's cache.
  if (request->command == Command::kRead && outbox_.held() >= kTurnBytes) {
    account_.stop_waiting();
    return Wants::kRoom;
  }
  if (!reserve(*request, cost_of(*request))) return wait_for_room(*request);
  if (cost_of(*request) > kAllowanceBytes) may_trickle_ = false;
  front_need_ = kRequestHeaderBytes + request->payload_bytes();
  if (input.size() < front_need_) return Wants::kInput;
  const Status valid = let_in(*request);
  if (valid && awaits_sign_of_life(*request)) return Wants::kRoom;
  const ByteView message = input.substr(0, std::exchange(front_need_, 0));

  if (!valid || request->command == Command::kCache) {  // A hint, which may be ignored.
    if (!valid) ++traffic_->usage.errors;
    put_reply(outbox_, terms_, *request, valid);
    turn_cost_ += std::exchange(front_cost_, 0);
  } else if (request->has(command_flag::kNoHole)) {
    front_cost_ = 0;
    fill_ = Fill{};
    return std::nullopt;
  } else {
    TRY(take_place_in_order(*request));
    inbox_.consume(message.size());
    pass_on(*request, message.substr(kRequestHeaderBytes));
    return std::nullopt;
  }
  inbox_.consume(message.size());
  return std::nullopt;
}

// Export::zero may leave a hole, so zeroes that must be allocated are written out. The request
// stays at the front meanwhile, under the same bounds and order as a series of writes. The whole
// range is zeroed first, so that those change no content, and no cut or crash tears the request.
// What another connection has changed since is left out.
Session::Step Session::step_fill(const Request& request) {
  std::uint32_t length = part_of(request, fill_->passed_on, kFillBytes).length;
  if (length != 0 && fill_->status) fill_->status = traffic_->sharing.let_in(*user_, request);
  if (length == 0 || !fill_->status) {
    if (fill_->unanswered > 0) return Wants::kRoom;
    account_.stop_waiting();
    front_cost_ = 0;
    ++traffic_->usage.writes.count;
    if (!fill_->status) ++traffic_->usage.errors;
    put_reply(outbox_, terms_, request, fill_->status);
    fill_.reset();
    traffic_->changed_in_fill.erase(*user_);
    inbox_.consume(kRequestHeaderBytes);
    return std::nullopt;
  }
  const std::uint64_t offset = request.offset + fill_->passed_on;
  if (fill_->is_zeroed) {
    const Sectors& changed = traffic_->changed_in_fill.at(*user_);
    length = static_cast<std::uint32_t>(changed.first_run(offset, length));
    if (changed.contains(offset)) {
      fill_->passed_on += length;
      turn_cost_ += kRequestOverheadBytes;
      return std::nullopt;
    }
  }
  if (!reserve(request, kRequestOverheadBytes + length)) return Wants::kRoom;
  if (!fill_->is_zeroed && awaits_sign_of_life(request)) return Wants::kRoom;
  TRY(take_place_in_order(request));
  ++fill_->unanswered;
  const bool fua = request.has(command_flag::kFua);
  auto done = [self = shared_from_this(), slot = occupy_slot(request)](const Status& status) {
    --self->fill_->unanswered;
    if (!status) self->fill_->status = status;
    self->free_slot(slot, status);
    self->settle();
  };
  if (!std::exchange(fill_->is_zeroed, true)) {
    traffic_->changed_in_fill.insert_or_assign(*user_, Sectors(request.offset, request.length));
    terms_.volume->zero(request.offset, request.length, fua, std::move(done));
    return std::nullopt;
  }
  static const Bytes kZeroes(kFillBytes, '\0');
  fill_->passed_on += length;
  terms_.volume->write(offset, ByteView(kZeroes).substr(0, length), fua, std::move(done));
  return std::nullopt;
}

Session::Step Session::wait_for_room(const Request& request) {
  read_waits_ = request.command == Command::kRead && in_flight_ == 0 && outbox_.empty();
  if (!read_waits_ || !may_trickle_) return Wants::kRoom;
  read_waits_ = false;
  account_.stop_waiting();
  trickle_ = Trickle{.status = let_in(request)};
  return std::nullopt;
}

// A reply that has begun cannot report an error, so every part is read once before any is sent.
Session::Step Session::step_trickle(const Request& request) {
  if (in_flight_ > 0 || !outbox_.empty()) return Wants::kRoom;
  Usage& usage = traffic_->usage;
  if (!trickle_->status && trickle_->is_sending) {
    return fail("a read failed after its reply had begun: {}", trickle_->status.error().message);
  }
  if (trickle_->status && trickle_->done == request.length && !trickle_->is_sending) {
    trickle_ = Trickle{.is_sending = true};
    begin_data_reply(outbox_, terms_, request);
  } else if (!trickle_->status || trickle_->done == request.length) {
    ++usage.reads.count;
    usage.reads.bytes += request.length;
    if (!trickle_->status) {
      ++usage.errors;
      put_reply(outbox_, terms_, request, trickle_->status);
    }
    trickle_.reset();
    inbox_.consume(kRequestHeaderBytes);
    return std::nullopt;
  }
  const Request part = part_of(request, trickle_->done, kReadPartBytes);
  trickle_->done += part.length;
  front_cost_ = cost_of(part);
  if (trickle_->is_sending) TRY(take_place_in_order(part));
  terms_.volume->read(part.offset, part.length,
                      [self = shared_from_this(), slot = occupy_slot(part)](Result<Bytes> data) {
                        self->free_slot(slot, data);
                        if (!data) {
                          self->trickle_->status = std::unexpected(data.error());
                        } else if (self->trickle_->is_sending && self->link_ != nullptr) {
                          self->outbox_.adopt(std::move(*data));
                        }
                        self->settle();
                      });
  return std::nullopt;
}

// A client may close its sending half right after a disconnect request, and await its replies. A
// half-close alone proves nothing: a relay makes one when its own client has gone.
bool Session::is_abandoned() {
  const Link::Peer peer = link_->peer();
  if (peer != Link::Peer::kListening) return peer == Link::Peer::kGone;
  said_goodbye_ = said_goodbye_ || leads_to_disconnect(Bytes(inbox_.unread()) + link_->peek());
  return !said_goodbye_;
}

Status Session::let_in(const Request& request) {
  Status allowed = check_request(request, terms_);
  if (allowed && user_) allowed = traffic_->sharing.let_in(*user_, request);
  if (!allowed) asked_at_.reset();
  return allowed;
}

// A reader may be a dead client's successor, and over TCP that client's close can wait behind its
// unsent data. Sending it something shows whether it lives. NBD has no such message, so if no reply
// is ready, the first byte of the next one goes ahead.
bool Session::awaits_sign_of_life(const Request& request) {
  if (!request.changes_data()) return false;
  if (traffic_->sharing.obstacle_to(*user_, request) != Sharing::Obstacle::kReader) {
    asked_at_.reset();
    return false;
  }
  if (link_->peer() != Link::Peer::kSending) return false;
  if (!asked_at_) {
    asked_at_ = sent_bytes_;
    if (outbox_.empty() && !outbox_.has_led()) begin_next_reply(outbox_, terms_);
  }
  if (sent_bytes_ - *asked_at_ <= link_->unconfirmed_bytes()) {
    link_->wake_after(kConfirmationPoll);
    return true;
  }
  asked_at_.reset();
  traffic_->sharing.displace_readers(*user_, request);
  return false;
}

// The socket is asked only if another connection has used the export since it was last asked.
Status Session::take_place_in_order(const Request& request) {
  if (request.changes_data()) {
    const std::uint64_t others = traffic_->requests - own_requests_;
    if (std::exchange(others_requests_, others) != others && is_abandoned()) {
      return fail("the client hung up and another connection went on: its last writes are dropped");
    }
    // The later steps of a fill change no content, so they take nothing from a reader.
    const Sharing::Obstacle obstacle = traffic_->sharing.obstacle_to(*user_, request);
    const bool is_filling = fill_ && fill_->is_zeroed;
    if (obstacle == Sharing::Obstacle::kSuccessor ||
        (obstacle == Sharing::Obstacle::kReader && !is_filling)) {
      return fail(
          "its write is dropped, as another connection has used those bytes. Attach an engine to "
          "{0}{1}, and a reader to {0}{2}",
          terms_.name, kExclusiveSuffix, kReadOnlySuffix);
    }
    for (auto& [filler, changed] : traffic_->changed_in_fill) {
      if (filler != *user_) changed.add(request.offset, request.length);
    }
  }
  ++own_requests_;
  ++traffic_->requests;
  return {};
}

std::uint32_t Session::occupy_slot(const Request& request) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {request, front_cost_};
  if (user_) slots_[slot].ticket = traffic_->sharing.begin(*user_, request);
  turn_cost_ += front_cost_;
  in_flight_ += std::exchange(front_cost_, 0);
  return slot;
}

void Session::count(Slot& slot) {
  const Request& request = slot.request;
  const bool is_read = request.command == Command::kRead;
  if (!is_read && !request.changes_data()) return;
  Usage::Requests& requests = requests_like(request, traffic_->usage);
  requests.bytes += is_read ? request.length : request.payload_bytes();
  if (requests.count++ % kRequestsPerTiming == 0) slot.began = now();
}

void Session::count_reply(const Slot& slot, bool is_error) {
  if (is_error) ++traffic_->usage.errors;
  if (slot.began == 0ns) return;
  requests_like(slot.request, traffic_->usage).latencies.add(now() - slot.began);
}

// The request waits in a slot, so that the callback is small enough to need no allocation.
auto Session::reply_when_done(const Request& request) {
  const std::uint32_t slot = occupy_slot(request);
  count(slots_[slot]);
  return [self = shared_from_this(), slot](auto result) {
    self->count_reply(self->slots_[slot], !result);
    const Request answered = self->free_slot(slot, result);
    if (self->link_ != nullptr) put_reply(self->outbox_, self->terms_, answered, std::move(result));
    self->settle();
  };
}

void Session::pass_on(const Request& request, ByteView payload) {
  Export& volume = *terms_.volume;
  const bool fua = request.has(command_flag::kFua);
  switch (request.command) {
    case Command::kRead:
      return volume.read(request.offset, request.length, reply_when_done(request));
    case Command::kWrite:
      if (payload.size() <= kMostBytesInOneGo) {
        return volume.write(request.offset, payload, fua, reply_when_done(request));
      }
      return volume.write_lent(request.offset, payload, fua,
                               [buffer = inbox_.release(), reply = reply_when_done(request)](
                                   Status outcome) { reply(std::move(outcome)); });
    case Command::kFlush:
      return volume.flush(reply_when_done(request));
    case Command::kBlockStatus:
      return ask_block_status(request, terms_, reply_when_done(request));
    default:
      return volume.zero(request.offset, request.length, fua, reply_when_done(request));
  }
}

}  // namespace tidemark::nbd
