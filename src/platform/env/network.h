// Authenticated, ordered message channels between the members of one group. Loop thread only.
//
// A channel delivers a prefix of what was sent, and then closes. It never reconnects; see Dialer.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tidemark::env {

struct Message {
  Bytes head;  // A protobuf message.
  Bytes body;  // Bulk data, if any.
  // On a received message, where known: a steady reading by which it had reached this machine.
  std::optional<Nanos> arrived;
  // On one to send in bulk: much more waits behind it, so an even flow matters more than haste.
  bool is_backlog = false;
};
inline constexpr std::uint64_t kMaxMessageBytes = 64 * kMiB;  // A larger one closes the channel.

// What the peer's certificate proves.
struct Peer {
  // A key that may do less than an operator's. It reaches few services; see os/gate.h.
  enum class Guest : std::uint8_t { kNo, kViewer, kBackup };

  std::string name;  // A node's name, or a key's. A guest never has a node's.
  bool is_operator = false;
  Guest guest = Guest::kNo;
};

struct ChannelEvents {
  Callback<Message> on_message;
  Callback<Error> on_close;  // At most once, and last. Not called when the owner destroys it.
};

// Destroying a channel closes it, also from inside its events; what is still queued may be lost.
class Channel {
 public:
  virtual ~Channel() = default;
  // Queues the message, also while connecting. Does nothing once closed. The sender bounds the
  // queue, by acknowledgements or by queued_bytes().
  virtual void send(Message message) = 0;
  virtual std::uint64_t queued_bytes() const = 0;
  // Whether the peer's machine has taken the call. The peer itself may not have seen it yet.
  virtual bool is_taken() const = 0;
  // For an accepted channel: set them before the accept callback returns.
  virtual void set_events(ChannelEvents events) = 0;
  virtual const Peer& peer() const = 0;
};

struct ChannelOptions {
  // Both ends close after hearing nothing for this long. The channel keeps itself alive.
  Nanos silence_limit = 2s;
  // Bulk traffic may spread over several connections, since one cannot fill a long link.
  bool bulk = false;
  // Once the peer's machine has taken the call, wait longer than the silence limit for the peer
  // itself: it may have a queue of callers, and calling again would only lengthen it.
  bool waits_its_turn = false;
  // A steady stream to the peer may lie unread in its machine for this long, which spares it a
  // wake-up for each message. The end of the channel has it read at once.
  Nanos read_delay{};
};

// A service's name stands for version 1 of its messages. A later one is named as in "admin@2", and
// a caller of a version that is not offered is told which one is.
class Network {
 public:
  virtual ~Network() = default;
  // Connects to a service of a configured node, which may be this one.
  virtual std::unique_ptr<Channel> connect(const std::string& node, const std::string& service,
                                           ChannelOptions options, ChannelEvents events) = 0;
  // Replaces the service's acceptor. With an empty one, callers are closed.
  virtual void listen(const std::string& service, Callback<std::unique_ptr<Channel>> accept) = 0;

  // By this process's key. Any member of the group can check it, at any later time.
  virtual Result<Bytes> sign(ByteView statement) = 0;
  virtual Result<Peer> signer_of(ByteView statement, ByteView signature) = 0;
  // 32 bytes that only the holder of this process's key can work out.
  virtual Result<Bytes> secret_for(ByteView purpose) = 0;
};

}  // namespace tidemark::env
