// Makes what the applier has done durable, so that the journal can forget it: takes the applier's
// snapshot, syncs on a worker of its own, then saves the superblock. Loop thread only.
#pragma once

#include <atomic>

#include "store/applier.h"
#include "store/superblock.h"
#include "store/writeback.h"

namespace tidemark::store {

class Checkpointer {
 public:
  Checkpointer(env::Env env, Host& host, Journal& journal, Applier& applier,
               Superblock& superblock);

  Lsn checkpoint() const { return checkpoint_; }         // The durable one.
  bool names_filling() const { return names_filling_; }  // It has staging that is not yet draining.
  bool is_busy() const { return is_busy_; }
  std::uint64_t space_wanted() const { return space_wanted_; }

  // Starts writeback, and a checkpoint, if they are due.
  void pump();
  void want_one_at(Lsn lsn) { wanted_ = lsn; }  // It is due as soon as that is applied.
  // The durable superblock has dropped `staging`, and with it all after `lsn`.
  void discard(std::shared_ptr<Staging> staging, Lsn lsn);

 private:
  bool is_due();
  void postpone(const Error& error);
  void sync(Applier::Snapshot snapshot);
  void save(const std::shared_ptr<Applier::Snapshot>& snapshot);
  void clean_up(std::move_only_function<Status()> work);

  env::Env env_;
  Host& host_;
  Journal& journal_;
  Applier& applier_;
  Superblock& superblock_;
  Lsn checkpoint_;
  bool names_filling_;
  Lsn wanted_{};
  bool is_busy_ = false;
  bool is_overdue_ = false;
  std::uint64_t space_wanted_ = 0;
  std::unique_ptr<env::Timer> deadline_;
  std::unique_ptr<env::Timer> pause_;
  std::atomic<bool> is_hurried_ = false;  // The worker reads it as it goes.
  Writeback writeback_;
  env::HurriedWorker worker_;
};

}  // namespace tidemark::store
