// Ends a dispute in the copies themselves: has the source journal a range again, so that each takes
// the version that is served. Loop thread only. Destroying it cancels it.
#pragma once

#include "repair/peers.h"

namespace tidemark::repair {

class Settlement {
 public:
  // It tries until the source's journal has all of `range`. `done` may destroy this.
  Settlement(const Copy& copy, Peers& peers, const Extent& range, Callback<> done);

 private:
  void step();
  void rewrite(const Extent& piece);
  void ask_to_resend(const Extent& piece, Lsn received);
  void pass(const Extent& piece, Lsn journaled);

  const Copy& copy_;
  Peers& peers_;
  const Extent range_;
  Extent left_;
  std::uint64_t epoch_ = 0;
  Lsn journaled_{};  // In the journal of that epoch's source.
  Callback<> done_;
  std::optional<Canvass> canvass_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::repair
