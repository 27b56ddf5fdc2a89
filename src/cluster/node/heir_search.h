// Whether a deposed disk's shard went to its other copy in the epoch that the disk served. The
// promoted site may never have heard of that, and etcd may be down, empty or old. The voters know
// of every handover, and the heir's peers know whether it took writes. The first row that fits:
//
//   the evidence                                                      | finding
//   ------------------------------------------------------------------|---------
//   the latest vote names an heir, and its peers know of later writes | kHeir
//   the latest vote names an heir                                     | kUnknown
//   two voters have a vote of that epoch                              | kNoHeir
//   both copies answer, and those peers know of no later write        | kNoHeir
//   anything else                                                     | kUnknown
#pragma once

#include <map>

#include "node/role.h"
#include "notes/note_client.h"
#include "notes/votes.pb.h"

namespace tidemark::node {

class HeirSearch {
 public:
  enum class Finding { kUnknown, kNoHeir, kHeir };

  // `copy` has another copy, and its store stays open. `on_change` may not destroy this object.
  HeirSearch(Copy& copy, std::function<void()> on_change);

  Finding finding() const;
  bool has_tried_all() const;

 private:
  struct Voter {
    std::unique_ptr<env::Dialer> dialer;
    bool was_tried = false;
    bool has_answered = false;
    std::optional<notes::proto::Vote> vote;  // Of the epoch that the disk served.
  };

  void ask(const std::string& node);
  void on_answer(Voter& voter, const env::Message& message);

  Copy& copy_;
  std::function<void()> on_change_;
  std::string other_copy_ = copy_.other_copy();
  std::uint64_t served_;
  std::uint64_t began_at_;  // Where this disk began to serve. A later owner's seal lies beyond.
  std::map<std::string, Voter> voters_;
  notes::NoteClient heirs_peers_;
};

}  // namespace tidemark::node
