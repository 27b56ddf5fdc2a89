// One NBD connection, with no I/O of its own: bytes in, calls to an Export, bytes out.
//
// Invariants: a request is passed on only when all of it has arrived, and in the order received.
// A client that loses a connection resends on another and then writes newer data, so no write of a
// dropped connection is passed on after a request that another connection sent since the drop.
// One that only looks alive is held to the rule in nbd/sharing.h.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "nbd/budget.h"
#include "nbd/inbox.h"
#include "nbd/request.h"
#include "nbd/sectors.h"
#include "nbd/sharing.h"
#include "nbd/usage.h"
#include "nbd/widener.h"

namespace tidemark::nbd {

// A call passes on requests up to about this cost, and then lets other connections have the loop.
inline constexpr std::size_t kTurnBytes = 256 * kKiB;

// The socket, as a session sees it.
class Link {
 public:
  virtual ~Link() = default;
  // Asks for a later turn: there is something to send, or to resume().
  virtual void wake() = 0;
  virtual void wake_after(Nanos delay) = 0;
  virtual void hang_up() = 0;  // Closes the socket, and the session.
  // kListening: it has closed only its sending half. TCP cannot tell that from kGone.
  enum class Peer { kSending, kListening, kGone };
  // As of now, even if what the client sent is still unread.
  virtual Peer peer() = 0;
  // What is in the socket. It stays there.
  virtual Bytes peek() = 0;
  // Over TCP: how much of what was sent the client's kernel has yet to confirm.
  virtual std::size_t unconfirmed_bytes() = 0;
  // The name of what holds the other end of a Unix socket, or "" if that is hidden. None for TCP.
  virtual std::optional<std::string> program() = 0;
  virtual bool is_under_tls() const { return false; }
};

// What the sessions of one server share.
struct Commons {
  struct Traffic {
    std::uint64_t requests = 0;
    Sharing sharing;
    // For each session that is in a Fill: what others have changed of its range since it was
    // zeroed.
    std::map<Sharing::UserId, Sectors> changed_in_fill;
    Lane writes;
    Lane reads;
    Usage usage;
    std::shared_ptr<Widener> widener = std::make_shared<Widener>();
  };
  Budget budget;
  std::map<std::string, Traffic> traffic;                                          // By volume.
  std::function<std::string(const std::string&)> volume_behind = std::identity();  // An export.
  std::vector<char> scratch = std::vector<char>(128 * kKiB);
};

// Make it with make_shared: requests in flight keep it, and their share of the budget, alive.
class Session : public std::enable_shared_from_this<Session> {
 public:
  enum class Wants {
    kInput,    // Call space(), and then received() even if nothing came.
    kTurn,     // Call resume() soon.
    kRoom,     // Call resume() after a wake() or after sending.
    kNothing,  // No more requests are taken. Close once finished().
  };

  // `link` and `catalog` must last until close().
  Session(Link& link, Catalog& catalog, std::shared_ptr<Commons> commons);

  Wants wants() const { return wants_; }
  std::span<char> space() { return inbox_.space(front_need_); }
  // An error ends the connection.
  Status received(std::size_t count);
  Status resume();
  std::size_t take_turn_cost() {
    return std::exchange(turn_cost_, 0);
  }  // Of the last of those two.

  // Whether a read waits for room that only other connections can give back.
  bool read_waits() const { return read_waits_; }
  // From the next resume(), such reads go in parts that need no room, until there is room again.
  void let_reads_trickle() { may_trickle_ = true; }

  bool has_output() const { return !outbox_.empty(); }
  std::span<iovec> output(std::span<iovec> pieces) {
    return outbox_.gather(pieces, 2 * kTurnBytes);
  }
  void sent(std::size_t count);

  bool finished() const { return wants_ == Wants::kNothing && in_flight_ == 0 && !has_output(); }
  // Drops whatever was not yet passed on. The backend may cause this from inside a call.
  void close();

  bool in_handshake() const { return handshake_.has_value(); }
  const std::string& export_name() const { return terms_.name; }
  // Whether it holds memory that only the client can free, by reading or by finishing a write.
  bool waits_for_client() const { return has_output() || front_need_ > kRequestHeaderBytes; }

 private:
  struct Slot {
    Request request;
    std::size_t cost = 0;
    Sharing::Ticket ticket{};
    Nanos began{};  // Zero unless it is timed.
  };
  // The write-zeroes at the front of the inbox, while it is passed on as plain writes.
  struct Fill {
    bool is_zeroed = false;
    std::uint32_t passed_on = 0;
    std::size_t unanswered = 0;
    Status status;
  };

  // The read at the front of the inbox, while it goes in parts.
  struct Trickle {
    bool is_sending = false;  // Or still looking for errors.
    std::uint32_t done = 0;
    Status status;
  };

  // Each returns what stops the session, or nothing if it made progress.
  using Step = Result<std::optional<Wants>>;
  Step step_handshake();
  Step step_request();
  Step step_fill(const Request& request);
  Step wait_for_room(const Request& request);
  Step step_trickle(const Request& request);

  bool reserve(const Request& request, std::size_t cost);
  bool is_abandoned();
  Status let_in(const Request& request);
  bool awaits_sign_of_life(const Request& request);
  Status take_place_in_order(const Request& request);
  void pass_on(const Request& request, ByteView payload);
  std::uint32_t occupy_slot(const Request& request);
  Request free_slot(std::uint32_t slot, const auto& result);
  void count(Slot& slot);
  void count_reply(const Slot& slot, bool is_error);
  auto reply_when_done(const Request& request);
  void settle();

  Link* link_;  // Null once closed.
  std::shared_ptr<Commons> commons_;
  Account account_;
  Inbox inbox_;
  Outbox outbox_;
  std::optional<Handshake> handshake_;
  Terms terms_;
  Wants wants_ = Wants::kInput;
  bool in_turn_ = false;
  std::size_t turn_cost_ = 0;

  std::size_t front_need_ = 0;  // The size of the write that is arriving,
  std::size_t front_cost_ = 0;  // and what is reserved for it.
  std::optional<Fill> fill_;
  std::optional<Trickle> trickle_;
  bool read_waits_ = false;
  bool may_trickle_ = false;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::size_t in_flight_ = 0;  // The cost of the occupied slots.

  Commons::Traffic* traffic_ = nullptr;
  std::optional<Sharing::UserId> user_;  // None unless it may write.
  std::uint64_t own_requests_ = 0;
  std::uint64_t others_requests_ = 0;  // As of when the client was last known to be connected.
  bool said_goodbye_ = false;
  bool has_disconnected_ = false;
  std::uint64_t sent_bytes_ = 0;
  std::optional<std::uint64_t> asked_at_;  // A confirmed byte after this many is a sign of life.
};

}  // namespace tidemark::nbd
