// Asks the copy at the other end of a channel about its content, one request at a time.
#pragma once

#include "compare/comparer.h"
#include "ship/ship.pb.h"
#include "store/blocks.h"

namespace tidemark::ship {

inline proto::Digests as_digests(compare::proto::Answer answer) {
  proto::Digests digests;
  *digests.mutable_answer() = std::move(answer);
  return digests;
}

class DigestLine {
 public:
  explicit DigestLine(Callback<proto::DigestRequest> send) : send_(std::move(send)) {}

  void ask(proto::DigestRequest request, Callback<proto::Digests> done) {
    done_ = std::move(done);
    send_(std::move(request));
  }
  // For a comparer that this outlives.
  compare::Ask as_side() {
    return
        [this](compare::proto::Question question, Callback<Result<compare::proto::Answer>> done) {
          proto::DigestRequest request;
          *request.mutable_question() = std::move(question);
          ask(std::move(request), [done = std::move(done)](proto::Digests digests) mutable {
            done(std::move(*digests.mutable_answer()));
          });
        };
  }
  // Has the other copy keep its own version of each of these blocks that no write vouches for, here
  // or there. Call it before they are sent.
  void have_rivals_kept(store::Blocks& ours, std::vector<Extent> contested, Callback<Status> done);
  Status on_digests(proto::Digests digests) {
    if (!done_) return fail("the other copy sent checksums that were not asked for");
    std::exchange(done_, {})(std::move(digests));
    return {};
  }

 private:
  Callback<proto::DigestRequest> send_;
  Callback<proto::Digests> done_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
