// One try at mending the bad and lost blocks of a range. Destroying it cancels it.
//
// First by checksum, which is right whatever the peer's role, epoch or age. A source does that for
// the checksums that marks name, too. What is still lost then goes by position: the source takes it
// from a copy that has every write, and a standby has the source send it again.
#pragma once

#include "repair/peers.h"

namespace tidemark::repair {

class Attempt {
 public:
  // `range` is whole blocks. `done` runs later, is told whether a peer was needed and none
  // answered, and may destroy this.
  Attempt(const Copy& copy, Peers& peers, const Extent& range, Callback<bool> done);

 private:
  void find(const std::vector<store::BlockFacts>& facts);
  void put_back(const proto::Find& asked, const Line::Answer& answer, Callback<bool> then);
  void look_for_lost_blocks();
  void find_named(Bytes content, Lsn since);
  bool fill_in(const Row& versions);
  void rewrite_named(Lsn since);
  void fetch(Row readable, Lsn since);
  void look_again_with_room();
  void have_resent(Lsn received);
  void await_resent(Lsn lsn, int polls_left);
  void canvass(proto::Request request, Canvass::Use use, Callback<> then);
  void finish();

  const Copy& copy_;
  Peers& peers_;
  Extent range_;
  Callback<bool> done_;
  std::uint64_t epoch_;
  std::size_t bad_ = 0;
  std::set<store::BlockSum> asked_for_{store::kSumOfZeroes};
  Bytes content_;  // Of the range, while its marks are being filled in.
  Row filled_;     // Its blocks that have become whole.
  int polls_ = 0;
  bool has_asked_ = false;
  bool has_answer_ = false;
  std::unique_ptr<Canvass> canvass_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::repair
