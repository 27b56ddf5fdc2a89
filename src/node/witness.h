// Keeps a recent position of a source shard's journal in etcd. An old or empty disk does not have
// that position in its history: see clearance.h.
#pragma once

#include <string>

#include "env/env.h"
#include "mirror/mirror.pb.h"
#include "store/store.h"

namespace tidemark::node {

struct StoredNote {
  mirror::proto::Note note;
  env::Revision revision{};
};
std::string note_key_of(const std::string& shard);
Result<StoredNote> parse_note(const std::string& key, const Result<env::Entry>& entry);
void read_note(env::Env env, const std::string& shard, Callback<Result<StoredNote>> done);
// Replaces `stored` by a note of the next era, which no disk that served the epoch so far can hold.
void revoke_disks(env::Env env, const std::string& shard, std::uint64_t epoch,
                  const StoredNote& stored, Callback<Status> done);

class Witness {
 public:
  // None may destroy the witness before it returns.
  struct Events {
    std::function<Lsn()> reached;  // What to note. It is durable.
    Callback<> on_confirmed;       // Once: etcd now knows this run of the store.
    Callback<> on_lost;
  };

  // `interval` bounds how long ago a copy of the disk from this same run can pass as current.
  Witness(env::Env env, store::Store& store, std::string shard, std::uint64_t epoch, Nanos interval,
          Events events);

  void set_interval(Nanos interval) { interval_ = interval; }
  // Notes the present position now. That goes on after the witness is destroyed.
  void note_the_end();
  const std::string& problem() const { return problem_; }

 private:
  void step();
  void read();
  void write();
  void retry(const Error& error);
  mirror::proto::Note note_at(Lsn lsn) const;

  env::Env env_;
  store::Store& store_;
  std::string shard_;
  std::uint64_t epoch_;
  Nanos interval_;
  Events events_;
  std::optional<env::Revision> revision_;
  std::optional<Lsn> run_begin_;  // The end of this run's first record.
  std::optional<Lsn> witnessed_;  // What etcd was last seen to hold.
  bool is_confirmed_ = false;
  Nanos next_read_{};
  std::string problem_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
