// Reads what a local copy lacks of the volumes that are in their first copy. That goes through the
// journal only as fast as the link takes it, and until then one disk would hold all there is.
//
// Invariant: no record after `answerable` has changed what take() gives. So it may go to an exact
// copy at any place of the stream, and no record has to wait for it. Destroying it cancels it.
#pragma once

#include "ship/catch_up.h"

namespace tidemark::takeover {

ship::VolumeSizes in_first_copy(const ship::Terms& terms);

class HeadStart {
 public:
  // Neither may destroy it.
  struct Events {
    std::function<void(const ship::proto::DigestRequest&)> ask_digests;
    Callback<> on_news;  // Call take() in a later turn.
  };

  HeadStart(env::Loop& loop, store::Store& store, ship::VolumeSizes volumes, Events events);

  void on_digests(ship::proto::Digests theirs) { pass_->on_digests(std::move(theirs)); }
  std::optional<ship::Content> take(Lsn answerable);

 private:
  void begin_pass();
  ship::Content unchanged_part_of(const ship::Content& content);

  env::Loop& loop_;
  store::Store& store_;
  ship::VolumeSizes volumes_;
  Events events_;
  std::optional<ship::CatchUp>
      pass_;                    // After an error it stands still, and the first copy goes on.
  bool has_skipped_ = false;    // In this pass.
  std::optional<Lsn> read_at_;  // The head when the open read began.
  std::optional<ship::Content> read_;
};

}  // namespace tidemark::takeover
