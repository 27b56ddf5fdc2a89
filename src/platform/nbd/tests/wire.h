// What a client sends, byte for byte, and a session with no socket to send it to.
#pragma once

#include "nbd/session.h"

namespace tidemark::nbd {

inline Bytes counted(ByteView text) {
  return Packed(static_cast<std::uint32_t>(text.size())) + text;
}
inline Bytes hello() { return Packed(std::uint32_t{kFixedNewstyle | kNoZeroes}) + ""; }
inline Bytes option(Option type, ByteView data = {}) {
  return Packed(kOptionMagic, type) + counted(data);
}
inline Bytes go(ByteView name) { return option(Option::kGo, counted(name) + Bytes(2, '\0')); }
inline Bytes select_allocation(ByteView name) {
  return option(Option::kSetMetaContext,
                counted(name) + (Packed(std::uint32_t{1}) + counted(kAllocationContext)));
}
// Its cookie is its offset.
inline Bytes request(Command command, std::uint64_t offset, std::uint32_t length,
                     std::uint16_t flags = 0) {
  return Packed(kRequestMagic, flags, command, offset, offset, length) + "";
}
inline Bytes write_request(std::uint64_t offset, const Bytes& data) {
  return request(Command::kWrite, offset, data.size()) + data;
}
inline Bytes repeated(const Bytes& part, int times) {
  Bytes all;
  for (int i = 0; i < times; ++i) all += part;
  return all;
}

class FakeLink : public Link {
 public:
  FakeLink(Catalog& catalog, std::shared_ptr<Commons> commons, bool over_tcp = false)
      : is_tcp(over_tcp) {
    session = std::make_shared<Session>(*this, catalog, std::move(commons));
  }
  ~FakeLink() override { session->close(); }

  void wake() override { woken = true; }
  Peer peer() override { return has_hung_up ? Peer::kGone : Peer::kSending; }
  Bytes peek() override { return unread; }
  void wake_after(Nanos) override { woken = true; }
  void hang_up() override { session->close(); }
  std::size_t unconfirmed_bytes() override { return confirms ? 0 : SIZE_MAX; }
  std::optional<std::string> program() override {
    return is_tcp ? std::nullopt : std::optional(program_name);
  }

  // Gives the session turns until it is stuck, and returns what it sent.
  Bytes exchange(ByteView input = {}) {
    unread.append(input);
    Bytes output;
    for (bool moved = true; moved && status;) {
      moved = turn();
      while (reads_replies && session->has_output()) {
        std::array<iovec, 1> room{};
        const iovec piece = session->output(room).front();
        const std::size_t count = std::min(piece.iov_len, most_at_once);
        output.append(static_cast<const char*>(piece.iov_base), count);
        session->sent(count);
        moved = true;
      }
    }
    return output;
  }

  std::shared_ptr<Session> session;
  Bytes unread;  // Still in the socket.
  Status status;
  std::size_t most_at_once = kMiB;
  bool reads_replies = true;
  bool has_hung_up = false;
  bool is_tcp = false;
  std::string program_name = "qemu";
  bool confirms = true;
  bool woken = false;

 private:
  bool turn() {
    using enum Session::Wants;
    if (session->wants() == kInput) {
      if (unread.empty()) return false;
      const std::span<char> space = session->space();
      const std::size_t count = unread.copy(space.data(), std::min(space.size(), most_at_once));
      unread.erase(0, count);
      status = session->received(count);
      return true;
    }
    status = session->resume();
    return session->wants() == kTurn || session->wants() == kInput;
  }
};

}  // namespace tidemark::nbd
