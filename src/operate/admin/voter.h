// A node's part in deciding a promotion: an acceptor of Paxos. See status/ballot.h.
//
// Invariant: what it grants is durable before it says so. Its file is made at the node's start, so
// a full disk does not keep it from voting.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "status/admin.pb.h"
#include "store/superblock.h"

namespace tidemark::admin {

class Voter {
 public:
  Voter(env::Env env, std::string data_dir);  // Blocks.

  const proto::Proposal& accepted_before_start() const { return accepted_before_start_; }

  // Promises to ignore lower ballots, or, if the proposal has an epoch, accepts it.
  void consider(proto::Proposal proposal, Callback<proto::Vote> done);

 private:
  // After the start these run on the worker, which alone touches `file_` and `memory_`.
  Status open();
  Status create();
  Result<bool> grant(const proto::Proposal& proposal);

  env::Disk& disk_;
  std::string folder_;
  std::string path_ = folder_ + "/votes";
  std::optional<store::SuperblockFile> file_;
  proto::Vote::Memory memory_;
  proto::Proposal accepted_before_start_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::admin
