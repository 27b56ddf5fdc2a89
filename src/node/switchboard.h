// Keeps clients' exports open while the catalog behind them is replaced. Loop thread only.
//
// Invariant: between hold() and the new catalog's serving, requests wait. Those of one shard keep
// their order, as they do in its journal.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "env/env.h"
#include "nbd/backend.h"

namespace tidemark::node {

class Switchboard {
 public:
  using Reopen = std::function<Result<std::shared_ptr<nbd::Export>>()>;

  explicit Switchboard(env::Loop& loop);
  ~Switchboard();

  // Not between hold() and release().
  std::shared_ptr<nbd::Export> plug(std::string name, const std::string& shard,
                                    std::shared_ptr<nbd::Export> inner, Reopen reopen);
  bool is_in_use(const std::string& name) const;

  // Passes no more requests on, and calls back from the loop once the others are answered.
  void hold(Callback<> on_quiet);
  // Opens each export anew, trying again while that gives EAGAIN.
  void release();
  // The shard's present clients get errors for good. It may have lost their unflushed writes, which
  // a flush that succeeds after a reload would hide.
  void cut_off(const std::string& shard, const Error& reason);
  bool is_holding() const { return is_held_; }

 private:
  class Line;
  // Requests that wait, each with its line. The NBD server bounds them.
  using Queue = std::deque<std::pair<std::shared_ptr<Line>, Callback<>>>;

  void poll();
  std::vector<std::shared_ptr<Line>> lines();

  std::vector<std::weak_ptr<Line>> lines_;
  std::map<std::string, std::shared_ptr<Queue>> queues_;  // By shard.
  bool is_held_ = false;
  Callback<> on_quiet_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
