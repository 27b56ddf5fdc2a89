// OpenSSL on a non-blocking socket. No call waits. Output is encrypted a slice at a time, so that
// one system call carries several TLS records. One thread at a time may use it.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "base/units.h"
#include "os/arrival_clock.h"
#include "os/lane_records.h"
#include "os/tls_context.h"
#include "pki/subject.h"

namespace tidemark::os {

class TlsStream {
 public:
  enum class Side { kDialler, kAcceptor };

  TlsStream(SSL_CTX* context, int socket, Side side, const env::Clock& clock);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  Result<bool> shake_hands();         // False: push, and call again once the socket is readable.
  Result<pki::Subject> peer() const;  // After the handshake.

  Result<std::size_t> read(std::span<char> out);  // Zero: wait until the socket is readable.
  bool has_read_ahead() const {
    return opener_ ? opener_->has_more() : SSL_has_pending(ssl_.get()) == 1;
  }
  std::uint64_t bytes_heard() const { return bytes_heard_; }
  std::optional<Nanos> arrival() const { return arrivals_.arrival(); }  // Of all read so far.

  // Arrivals are no longer timed, and TLS reads nothing beyond the record that it is asked for.
  // Call it before the peer can have turned to a lane's records.
  void prepare_for_a_lane();
  // All after what is queued, or after what has been read, is in those; see os/lane_records.h.
  // read() then needs room for a whole one. Each fails if it is called again.
  Status send_lane_records();
  Status read_lane_records();

  std::size_t packet_bytes() const { return packet_bytes_; }
  void set_packet_bytes(std::size_t most) { packet_bytes_ = most; }
  void enqueue(Bytes piece);
  std::size_t queued_bytes() const { return plain_bytes_ + unsent_.size() - sent_; }
  // Sends what is queued, or about a MiB of it. False: call again once the socket is writable.
  Result<bool> push();
  // The same for `part`, without allocating. Nothing may be queued.
  Result<bool> write(ByteView part);

 private:
  static const BIO_METHOD* method();
  int receive(std::span<char> out);
  Result<std::size_t> read_lane_record(std::span<char> out);
  Status encrypt_slice();
  Status encrypt(ByteView part);
  Result<bool> flush();
  Status check_only_waiting(int outcome) const;

  int socket_;
  ArrivalClock arrivals_;
  bool times_arrivals_ = true;
  std::uint64_t bytes_heard_ = 0;
  std::deque<Bytes> plain_;
  std::size_t encrypted_ = 0;    // Of the first of them.
  std::size_t plain_bytes_ = 0;  // The rest.
  Bytes unsent_;
  std::size_t sent_ = 0;  // Of unsent_.
  std::size_t packet_bytes_ = SIZE_MAX;
  std::uint64_t writes_ = 0;
  pki::Owned<SSL, SSL_free> ssl_;
  std::optional<LaneSealer> sealer_;
  std::optional<LaneOpener> opener_;
};

}  // namespace tidemark::os
