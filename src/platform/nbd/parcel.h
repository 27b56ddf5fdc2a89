// One send into a socket, which another thread may make. No send waits for the client.
#pragma once

#include <sys/socket.h>

#include <cerrno>
#include <expected>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

namespace tidemark::nbd {

using Sent = std::expected<std::size_t, int>;  // How many bytes, or the errno.

inline Sent send_now(int socket, std::span<iovec> pieces) {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t count = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0) return std::unexpected(errno);
  return count;
}

class Parcel {
 public:
  Parcel(int socket, std::span<iovec> pieces)
      : socket_(socket), pieces_(pieces.begin(), pieces.end()) {}

  // The first call sends, and all give its outcome. Once any has returned, the socket and the bytes
  // are not touched again: so their owner can close without waiting for a worker's queue.
  Sent send_once() {
    const std::scoped_lock lock(mutex_);
    if (!sent_) sent_ = send_now(socket_, pieces_);
    return *sent_;
  }

 private:
  int socket_;
  std::vector<iovec> pieces_;
  std::mutex mutex_;
  std::optional<Sent> sent_;
};

}  // namespace tidemark::nbd
