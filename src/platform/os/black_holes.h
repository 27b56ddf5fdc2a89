// Paths that silently lose large packets, as when one machine's MTU is wrong. TCP sends the same
// packet again for ever, so the connection ends, and the next ones must send small packets. No I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "os/tcp_flow.h"

namespace tidemark::os {

// Tells such a path from one that is down, in either direction: the peer is heard anew after each
// of two vain tries to send a large packet again.
class BlackHoleWatch {
 public:
  void note(const TcpFlow& flow);
  bool is_convinced(const TcpFlow& flow) const;

 private:
  std::uint64_t stuck_at_bytes_ = 0;
  int last_try_ = 0;
  int vain_tries_ = 0;
};

class BlackHoles {
 public:
  static constexpr std::size_t kNoLimit = SIZE_MAX;

  struct Peer {
    std::string site;
    std::string name;
  };

  // A connection that began with the limit `tried` has ended. Gives the new one. After two peers of
  // a site it is for all of that site, but never for the other.
  std::size_t note(const Peer& peer, std::size_t tried, Nanos now);
  // The most data in one packet.
  std::size_t packet_bytes(const Peer& peer, Nanos now) const;
  bool empty() const { return sites_.empty(); }

 private:
  struct Site {
    std::set<std::string> peers;
    std::size_t limit = kNoLimit;
    Nanos until{};
  };
  std::map<std::string, Site> sites_;
};

}  // namespace tidemark::os
