// The same past cut, as the shard's other copy in this site holds it. Each copy writes its history
// from its own disk, so what one saved of a bad block, the other has whole. Loop thread only.
#pragma once

#include <deque>

#include "history/line.h"
#include "history/snapshot.h"

namespace tidemark::history {

class PartnerView {
 public:
  // Null if `node` is empty.
  static std::unique_ptr<PartnerView> of(env::Env env, const std::string& shard,
                                         const std::string& node, proto::Pin pin);
  // Also null if `snapshot` is zero.
  static std::unique_ptr<PartnerView> of_snapshot(env::Env env, const std::string& shard,
                                                  const std::string& node, std::uint64_t snapshot);
  PartnerView(env::Env env, const std::string& shard, const std::string& node, proto::Pin pin);

  // Reads `own`, with the partner's content for its bad blocks. Fails with kBadBlock if any is
  // left.
  void read_with(Snapshot& own, const Extent& extent, Callback<Result<Bytes>> done);

 private:
  struct Errand {
    Extent extent;
    Bytes content;
    Callback<Result<Bytes>> done;
    std::uint64_t passed = 0;
  };

  // Replaces the marks in `content`, which is whole cells.
  void fill_in(const Extent& extent, Bytes content, Callback<Result<Bytes>> done);
  void step();
  void read(const Extent& piece);
  void end_errand();

  Line line_;
  proto::Pin pin_;
  bool is_pinned_ = false;
  std::deque<Errand> errands_;  // The first is under way.
  std::unique_ptr<env::Timer> step_timer_;
  std::unique_ptr<env::Timer> idle_timer_;  // A view costs the partner disk while it lasts.
  Lifetime lifetime_;
};

}  // namespace tidemark::history
