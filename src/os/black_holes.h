// Paths that silently lose large packets, as when one machine's MTU is wrong. TCP sends the same
// packet again for ever, so the connection ends, and the next ones must send small packets. No I/O.
#pragma once

#include <map>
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

  // Gives the new limit. After two peers the fault is taken for this machine's, and it is for all.
  std::size_t note(const std::string& peer, Nanos now);
  // The most data in one packet. The name is empty for a peer that has none yet.
  std::size_t packet_bytes(const std::string& peer, Nanos now) const;
  bool empty() const { return limits_.empty(); }

 private:
  std::map<std::string, std::size_t> limits_;
  Nanos until_{};
};

}  // namespace tidemark::os
