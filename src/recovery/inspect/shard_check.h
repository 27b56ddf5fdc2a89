// Walks through one shard's volumes, comparing views that are pinned at one cut. Where large blocks
// differ it compares small ones, and may repair those. After a failure it can go on at a new cut.
#pragma once

#include <deque>

#include "history/line.h"
#include "inspect/dissent.h"
#include "inspect/verdict.h"

namespace tidemark::inspect {

struct CheckOptions {
  std::uint64_t rate = 0;     // Bytes a second that each copy of a shard reads. Zero: no limit.
  bool repair = false;        // Where the source is not in doubt,
  bool trust_source = false;  // or there too.
  bool fetch = false;     // In place of a repair, each finding gets the source's bytes or marks.
  bool resumes = false;   // Leaves out what an interrupted run has found equal.
  bool is_quick = false;  // Leaves out where the stored checksums agree.
};

struct Finding {
  std::string volume;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  Doubt doubt = Doubt::kEither;
  std::string source;                   // Its node.
  std::vector<std::string> copies;      // The nodes that differ from it.
  std::vector<std::string> unreadable;  // Of all these, the nodes whose disk failed the read.
  bool is_repaired = false;
  Bytes content;
};

class ShardCheck {
 public:
  ShardCheck(env::Env env, std::vector<config::Volume> volumes, CheckOptions options,
             Callback<const Finding&> on_finding);

  // Leaves out what is yet to be compared beyond these sizes. Gives the volumes that they lack.
  std::vector<std::string> limit_to(const google::protobuf::Map<std::string, std::uint64_t>& sizes);
  bool is_to_compare(const std::string& name) const;
  // Goes to the earliest of the bookmarks in the answers to a pin, if each has one.
  void resume(const history::Answers& pinned);
  bool is_quick() const { return options_.is_quick; }  // It neither uses nor leaves bookmarks.
  void leave_no_more_bookmarks() { is_clean_ = false; }
  // `lines` begin with the source's, and may end with a local copy's. It hangs them up before
  // `done`.
  void run(history::Lines lines, Callback<Status> done, bool has_local_copy = false);
  bool is_done() const { return volume_ == volumes_.size(); }
  std::uint64_t passed_bytes() const;                             // Of the volumes, holes included.
  std::uint64_t resumed_bytes() const { return resumed_bytes_; }  // Of those.
  std::uint64_t read_bytes() const { return read_bytes_; }

 private:
  void pass_finished_volumes();
  void scan();
  void find_suspect();
  history::proto::Bookmark bookmark() const;
  void on_digests(const history::Answers& answers, const history::proto::Scan& scan);
  void settle_next();
  void repair(const Difference& difference);
  void fetch(const Difference& difference, Callback<Bytes> then);
  void report(bool is_repaired, Bytes content = {});
  void finish(Status outcome);

  env::Env env_;
  std::vector<config::Volume> volumes_;  // By id, since a view forgets what it has passed.
  CheckOptions options_;
  Callback<const Finding&> on_finding_;
  history::Lines lines_;
  bool has_local_copy_ = false;
  Callback<Status> done_;
  std::size_t volume_ = 0;
  std::uint64_t offset_ = 0;      // All before it is compared and reported.
  std::uint64_t scanned_to_ = 0;  // Up to here, all is equal but for the two below.
  std::deque<Extent> suspects_;   // To be compared in small blocks.
  std::deque<Difference> unsettled_;
  std::optional<Dissent> dissent_;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t resumed_bytes_ = 0;
  std::uint64_t step_bytes_ = 32 * kMiB;  // Of one scan.
  bool is_clean_ = true;                  // All so far was compared, and is equal.
  Nanos next_scan_at_{};
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::inspect
