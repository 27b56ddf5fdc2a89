// What a deposed source shard is left with: its last image, and the extents that changed since the
// last commit that it knew of. Those are what an operator salvages, and what a rejoin must resend.
//
// It applies the whole journal through the shard's chain, so that the chain alone lists them.
#pragma once

#include <memory>
#include <string>

#include "backlog/folder.h"
#include "rejoin/set_aside.h"

namespace tidemark::rejoin {

class Remains {
 public:
  struct Options {
    ship::proto::Layout layout;  // As it was served.
    Lsn epoch_begin{};
    std::optional<Lsn> listed_until;  // If an earlier run has applied the journal: its end then.
    std::shared_ptr<SetAside> set_aside;  // If set, it gets each page before the caller does.
  };

  static backlog::Wanted wants(env::Loop& loop, const store::Store& store, const Options& options,
                               std::string chain_folder);
  // The store must be freshly opened. `on_ready` runs once the chain durably lists all; nothing
  // applied later is tracked.
  static std::unique_ptr<Remains> open(env::Loop& loop, store::Store& store, Options options,
                                       const backlog::Folder& folder, Callback<Status> on_ready);
  Remains(env::Loop& loop, store::Store& store, Options options,
          std::shared_ptr<backlog::Chain> chain);

  bool is_ready() const { return is_ready_; }
  // One page of the extents, but only if they cover all after the request's `since`.
  void changes(const ship::proto::ChangesRequest& request, Callback<ship::proto::Changes> done);
  const std::string& problem() const { return problem_; }  // Why a page waits.

 private:
  env::Loop& loop_;
  store::Store& store_;
  Options options_;
  std::shared_ptr<backlog::Chain> chain_;
  bool is_ready_ = false;
  std::string problem_;
  std::unique_ptr<env::Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tidemark::rejoin
