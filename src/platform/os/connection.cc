#include "os/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kSliceBytes = 64 * kKiB;  // The most that the loop reads at a time.
// The same for a bulk connection. A busy loop has few turns, and the busiest shard's stream must
// fit into those. So only a frame that is far larger than a live batch waits for a job.
constexpr std::size_t kBulkSliceBytes = 512 * kKiB;
constexpr std::size_t kSmallBytes = 8 * kKiB;  // Cheaper to copy than to encrypt apart.
constexpr int kFramesOfStream = 4;  // Within one read delay. A question and its sequel are fewer.
constexpr std::size_t kFrameCostBytes = kKiB;  // Counts tiny frames against a slice too.

// Stops at the end of the frame. False if the socket runs dry first.
Result<bool> read_payload(TlsStream& tls, FrameParser& parser) {
  while (parser.state() == FrameParser::State::kReading) {
    const auto count = tls.read(parser.space());
    TRY(count);
    if (*count == 0) return false;
    TRY(parser.advance(*count));
  }
  return true;
}

}  // namespace

Connection::Connection(Transport& transport, Owner& owner)
    : transport_(transport),
      owner_(&owner),
      greeting_timer_(transport.reactor.timer([this] { end({"no greeting came in time"}); })),
      pieces_{encode_preamble()} {
  greeting_timer_->set(transport.greeting_limit);
}

Connection::Connection(Transport& transport, Owner& owner, const config::Node& dialled, Use use)
    : Connection(transport, owner) {
  dialled_ = dialled.name;
  use_ = use;
  if (use == Use::kNow && take_over_a_spare()) return;
  socket_ = transport.reactor.socket();
  socket_->connect(dialled.address, [this, address = dialled.address](const Status& connected) {
    if (connected) return start_tls(TlsStream::Side::kDialler);
    end({fmt::format("cannot reach {}:{}: {}", address.host, address.port,
                     connected.error().message)});
  });
}

Connection::Connection(Transport& transport, Owner& owner, std::unique_ptr<Socket> accepted)
    : Connection(transport, owner) {
  socket_ = std::move(accepted);
}

// The descriptor must be closed on the loop, so `done` holds it and not `work`.
void Connection::lend(auto& worker, bool reads, auto work, auto done) {
  loan_ = Loan{reads, heard()};
  worker.compute(std::move(work),
                 lifetime_.guard([this, done, open = socket_->keep_open(), tls = tls_,
                                  parser = parser_](const Result<bool>& outcome) {
                   loan_.reset();
                   done(outcome);
                 }));
}

Connection::Heard Connection::heard() const {
  if (lane_) return {lane_->bytes_heard(), lane_->heard_at()};
  return loan_ ? loan_->before : Heard{tls_->bytes_heard(), tls_->arrival()};
}

// The peer's certificate is checked only now, so a revocation since the handshake counts.
bool Connection::take_over_a_spare() {
  std::erase_if(transport_.spares, [](const auto& spare) { return spare.expired(); });
  const auto found = std::ranges::find(transport_.spares, dialled_,
                                       [](const auto& spare) { return spare.lock()->dialled_; });
  if (found == transport_.spares.end()) return false;
  Connection& spare = *found->lock();
  transport_.spares.erase(found);
  socket_ = std::move(spare.socket_);
  tls_ = std::move(spare.tls_);
  transport_.reactor.post(lifetime_.guard([this] { on_handshake_step(true); }));
  return true;
}

void Connection::answer() {
  if (transport_.gate != nullptr) caller_host_ = host_at_other_end(descriptor());
  start_tls(TlsStream::Side::kAcceptor);
}

void Connection::start_tls(TlsStream::Side side) {
  tls_ = std::make_shared<TlsStream>(transport_.identity.context().get(), descriptor(), side,
                                     transport_.clock);
  if (bulk_) tune_for_bulk(descriptor(), *bulk_);
  shake_hands();
}

void Connection::shake_hands() {
  auto step = [&tls = *tls_, alive = std::weak_ptr(alive_)] {
    return alive.expired() ? Result<bool>(false) : tls.shake_hands();
  };
  lend(transport_.handshakes, true, step,
       [this](const Result<bool>& is_done) { on_handshake_step(is_done); });
}

void Connection::on_handshake_step(const Result<bool>& is_done) {
  tls_->set_packet_bytes(packet_limit());
  const auto is_flushed = tls_->push();  // After a failure, this sends the alert.
  if (!is_done) return end(is_done.error());
  if (!*is_done) {
    if (!is_flushed) return end(is_flushed.error());
    auto again = [this] { shake_hands(); };
    return *is_flushed ? socket_->when_readable(again) : socket_->when_writable(again);
  }
  if (use_ == Use::kSpare) {
    transport_.spares.emplace_back(std::shared_ptr<Connection>(alive_, this));
    return;
  }
  const auto key = tls_->peer();
  if (!key || transport_.gate == nullptr || !transport_.gate->is_too_early_for(*key)) {
    return meet_peer();
  }
  transport_.gate->when_sure(lifetime_.guard(
      [this] { transport_.reactor.post(lifetime_.guard([this] { meet_peer(); })); }));
}

void Connection::meet_peer() {
  if (const Status passed = check_peer(); !passed) {
    if (!dialled_) refuse(passed.error().message);
    return end(passed.error());
  }
  writing_ = Writing::kDue;
  write_then_read();
}

Status Connection::check_peer() {
  const auto subject = tls_->peer();
  TRY(subject);
  const auto& [group, name, role, hosts, born, ends] = *subject;
  if (group != transport_.group) {
    return fail("the certificate of '{}' is for group '{}', not '{}'", name, group,
                transport_.group);
  }
  if (role == pki::Role::kEtcd || (dialled_ && role != pki::Role::kNode)) {
    return fail("the certificate of '{}' has the role '{}'", name, pki::role_name(role));
  }
  if (dialled_ && name != *dialled_) {
    return fail("the certificate is that of '{}', not '{}'", name, *dialled_);
  }
  using enum env::Peer::Guest;
  const auto guest = role == pki::Role::kViewer   ? kViewer
                     : role == pki::Role::kBackup ? kBackup
                                                  : kNo;
  if (guest != kNo && transport_.config->nodes.contains(name)) {
    return fail("the {} key of '{}' has a node's name: issue another", pki::role_name(role), name);
  }
  peer_ = {name, role == pki::Role::kOperator, guest};
  if (transport_.gate == nullptr) return {};
  auto pass = transport_.gate->let_in(*subject, descriptor());
  if (!pass && pass.error().code == EACCES && !dialled_) {
    transport_.gate->note({*subject, caller_host_, {}, pass.error().message});
  }
  TRY(pass);
  pass_ = std::move(*pass);
  return {};
}

void Connection::note_visit(const Bytes& errand) {
  if (pass_) transport_.gate->note({pass_->key, caller_host_, errand});
}

void Connection::set_bulk(Congestion congestion) {
  bulk_ = congestion;
  if (tls_) tune_for_bulk(descriptor(), congestion);
}

void Connection::set_read_delay(Nanos delay) {
  if (delay <= 0ns) return;
  read_delay_ = delay;
  gather_timer_ = transport_.reactor.timer([this] {
    const std::weak_ptr alive = alive_;
    if (is_gathering_ && !is_paused_) read_slice();
    if (!alive.expired()) let_stream_gather();
  });
}

// The kernel reports the end of a connection whatever the low-water mark.
void Connection::let_stream_gather() {
  const bool is_stream = std::exchange(recent_frames_, 0) >= kFramesOfStream;
  if (is_stream) gather_timer_->set(read_delay_);
  if (std::exchange(is_gathering_, is_stream) == is_stream) return;
  const int least_bytes = is_stream ? kSmallBytes : 1;
  setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &least_bytes, sizeof least_bytes);
}

void Connection::open_lane(env::LaneEvents events) {
  CHECK(!loan_ && !lane_);
  lifetime_.renew();  // Cancels its waits for the socket.
  gather_timer_.reset();
  recent_frames_ = 0;
  let_stream_gather();  // It no longer does.
  for (Bytes& piece : std::exchange(pieces_, {})) tls_->enqueue(std::move(piece));
  writing_ = Writing::kIdle;
  lane_ = std::make_unique<LaneStream>(
      LaneStream::Means{transport_.clock, transport_.reactor, transport_.crew,
                        transport_.lane_threads},
      std::move(socket_), tls_,
      LaneStream::Events{[this](Frame frame) { owner_->on_frame(*this, std::move(frame)); },
                         [this](Error error) { end(std::move(error)); }},
      std::move(events));
}

bool Connection::has_heard() {
  if (!tls_) return false;
  if (loan_ && loan_->reads) return true;  // The wait is ours, not the peer's.
  if (std::exchange(bytes_heard_, heard().bytes) != heard().bytes) return true;
  pollfd unread{.fd = descriptor(), .events = POLLIN};
  return poll(&unread, 1, 0) != 0;
}

void Connection::resume() {
  if (std::exchange(is_paused_, false)) read_soon();
}

void Connection::wait_to_read() {
  is_flooded_ = false;
  socket_->when_readable(lifetime_.guard([this] { read_slice(); }));
}

void Connection::read_soon() {
  transport_.reactor.post(lifetime_.guard([this] { read_slice(); }));
}

void Connection::read_slice() {
  if (lane_) return;
  const std::weak_ptr alive = alive_;
  FrameParser& parser = *parser_;
  is_read_due_ = false;
  const std::size_t slice_bytes = bulk_ ? kBulkSliceBytes : kSliceBytes;
  const std::size_t job_bytes = std::max(2 * kSliceBytes, slice_bytes / 2);
  for (std::size_t spent = 0; !loan_;) {
    if (parser.state() == FrameParser::State::kHasHeader) {
      is_paused_ = !owner_->admit(*this, parser.header());
      if (is_paused_) return;
      parser.admit();
    }
    if (parser.state() == FrameParser::State::kHasFrame) {
      greeting_timer_.reset();
      if (gather_timer_ && ++recent_frames_ == 1 && !is_gathering_) gather_timer_->set(read_delay_);
      Frame frame = parser.take();
      frame.message.arrived = tls_->arrival();
      const bool has_more = tls_->has_read_ahead();
      owner_->on_frame(*this, std::move(frame));  // What it sends may begin a loan.
      if (alive.expired() || lane_) return;
      if (!has_more) return wait_to_read();  // Saves a read that finds nothing.
      spent += kFrameCostBytes;
      continue;
    }
    is_flooded_ |= spent >= kSliceBytes;
    if (is_flooded_ && parser.space().size() >= job_bytes) return read_in_job();
    if (spent >= slice_bytes) return read_soon();
    const auto count = tls_->read(parser.space());
    if (!count) return end(count.error());
    if (*count == 0) return wait_to_read();
    if (const Status parsed = parser.advance(*count); !parsed) return end(parsed.error());
    spent += *count;
  }
  is_read_due_ = true;
}

void Connection::read_in_job() {
  lend(
      transport_.crew, true,
      [&tls = *tls_, &parser = *parser_] { return read_payload(tls, parser); },
      [this](const Result<bool>& is_whole) {
        if (!is_whole) return end(is_whole.error());
        is_flooded_ = *is_whole;
        write_then_read();
      });
}

void Connection::enqueue(Frame frame) {
  if (writing_ == Writing::kBroken) return;
  has_spoken_ |= frame.kind == FrameKind::kMessage;
  auto add = [this](Bytes piece) {
    if (!pieces_.empty() && pieces_.back().size() + piece.size() <= kSmallBytes) {
      pieces_.back() += piece;
    } else if (!piece.empty()) {
      pieces_.push_back(std::move(piece));
    }
  };
  add(encode_header(header_of(frame)));
  add(std::move(frame.message.head));
  add(std::move(frame.message.body));
}

void Connection::flush() {
  if (is_idle() && !pieces_.empty()) write();
}

void Connection::send(Frame frame) {
  enqueue(std::move(frame));
  flush();
}

void Connection::refuse(const std::string& reason) {
  CHECK(!loan_ && !lane_);
  enqueue({.kind = FrameKind::kRefusal, .message = {reason.substr(0, kMaxControlBytes)}});
  for (Bytes& piece : pieces_) tls_->enqueue(std::move(piece));
  std::ignore = tls_->push();
}

BlackHoles::Peer Connection::far_end() const {
  const std::string name = dialled_.value_or(peer_.name);
  const auto node = transport_.config->nodes.find(name);
  return {node == transport_.config->nodes.end() ? "" : node->second.site, name};
}

std::size_t Connection::limit_later_packets() {
  return transport_.black_holes.note(far_end(), loosest_limit_, transport_.clock.steady());
}

std::size_t Connection::packet_limit() {
  const BlackHoles& holes = transport_.black_holes;
  const std::size_t limit = holes.empty()
                                ? BlackHoles::kNoLimit
                                : holes.packet_bytes(far_end(), transport_.clock.steady());
  if (writing_ != Writing::kNotYet) loosest_limit_ = std::max(loosest_limit_, limit);
  return limit;
}

void Connection::write() {
  if (lane_) return lane_->send_encoded(std::exchange(pieces_, {}), packet_limit());
  writing_ = Writing::kDue;
  if (loan_) return;
  for (Bytes& piece : pieces_) tls_->enqueue(std::move(piece));
  pieces_.clear();
  tls_->set_packet_bytes(packet_limit());
  if (tls_->queued_bytes() < least_job_bytes(transport_.reactor)) return note_push(tls_->push());
  lend(
      transport_.crew, false, [&tls = *tls_] { return tls.push(); },
      [this](const Result<bool>& is_unblocked) {
        // Reading comes first, or a steady sender would never hear its peer.
        const std::weak_ptr alive = alive_;
        note_push(is_unblocked);
        if (is_read_due_) read_slice();
        if (!alive.expired()) go_on_writing();
      });
}

void Connection::note_push(const Result<bool>& is_unblocked) {
  if (!is_unblocked) {
    // The reader meets the end as well, after whatever the peer said last, and reports it.
    writing_ = Writing::kBroken;
    shutdown(descriptor(), SHUT_RDWR);
  } else if (!*is_unblocked) {
    writing_ = Writing::kBlocked;
    socket_->when_writable(lifetime_.guard([this] {
      writing_ = Writing::kDue;
      go_on_writing();
    }));
  } else if (tls_->queued_bytes() == 0 && pieces_.empty()) {
    writing_ = Writing::kIdle;
  }
}

void Connection::go_on_writing() {
  if (writing_ == Writing::kDue) write();
  if (is_idle() || is_blocked()) owner_->on_written(*this);
}

void Connection::write_then_read() {
  const std::weak_ptr alive = alive_;
  if (writing_ == Writing::kDue) go_on_writing();
  if (!alive.expired()) read_slice();
}

}  // namespace tidemark::os
