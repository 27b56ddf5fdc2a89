// One copy's end of a comparison. It answers from the copy's digests, and reads only the blocks of
// which they say nothing. Loop thread only. Destroying it cancels it.
#pragma once

#include <deque>
#include <map>

#include "compare/compare.pb.h"
#include "env/loop.h"
#include "store/digest.h"

namespace tidemark::compare {

using VolumeSizes = std::map<VolumeId, std::uint64_t>;
using Pages = std::vector<store::DigestPage>;

struct Copy {
  // As store::Blocks::digests().
  std::function<void(Pages, Callback<Result<Pages>>)> digests;
  // Bad blocks may come as marks.
  std::function<void(const Extent&, Callback<Result<Bytes>>)> read;
};

class Answerer {
 public:
  // So much of these `volumes` is compared.
  Answerer(env::Loop& loop, Copy copy, VolumeSizes volumes);

  // `question` may come from a peer, and cancels any earlier one. `done` runs later, and may
  // destroy this. Each block is given as it was at some moment in between.
  void answer(proto::Question question, Callback<Result<proto::Answer>> done);

 private:
  struct Run {
    std::size_t page = 0;
    Extent extent;
  };

  Result<Pages> asked_pages() const;
  void read_more();
  bool may_begin_page() const;
  void list_unknown(std::size_t page);
  void hash(const Run& run, Bytes content);
  proto::Answer pack() const;
  void finish(Result<proto::Answer> answer);

  env::Loop& loop_;
  Copy copy_;
  VolumeSizes volumes_;
  proto::Question question_;
  Callback<Result<proto::Answer>> done_;
  Pages pages_;
  std::size_t begun_pages_ = 0;
  std::deque<Run> unread_;
  std::uint64_t listed_bytes_ = 0;
  std::size_t open_reads_ = 0;
  std::uint64_t open_bytes_ = 0;
  std::unique_ptr<env::Timer> reading_time_;
  std::unique_ptr<env::Worker> worker_;  // Made when first needed.
  Lifetime lifetime_;                    // Of the question.
};

}  // namespace tidemark::compare
