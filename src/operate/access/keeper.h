// A node's part in revocations, write limits and the log of orders. Loop thread only.
//
// Every node of both sites stores all three, and evens them out with a neighbour in each site. So
// they need no etcd and no leader, and outlast any node that is not the last. Only a revoked node,
// which has no neighbour left, hears of that through etcd.
#pragma once

#include "access/archive.h"
#include "access/neighbour.h"
#include "access/notice_board.h"
#include "wire/callers.h"

namespace tidemark::access {

class Keeper {
 public:
  // Blocks. `config` and `gate` must outlive it.
  Keeper(env::Env env, const config::Config& config, const config::Node& self, os::Gate& gate);
  ~Keeper();
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;

  const Decrees& decrees() const { return decrees_; }
  const OrderLog& log() const { return log_; }
  // After each new decree, once its file has been written or has failed.
  void on_stored(Callback<> follow) { on_stored_ = std::move(follow); }
  // Logs an order that this node has given by itself. Those with one `id` make one entry.
  void note_own_order(const config::Node& self, ByteView id, const std::string& words,
                      const std::string& outcome);

 private:
  void on_request(wire::CallerId caller, const proto::Request& request);
  void obey(wire::CallerId caller, const proto::Request& request);
  void list(std::int64_t since_unix_ms, proto::Reply& reply) const;
  Status take(const proto::Decree& decree, const std::string& from);
  proto::Gossip answer(const proto::Gossip& theirs, const std::string& from);
  proto::Gossip summary(bool wants_theirs) const;
  void post_revocation_of(const std::string& name);
  void shut_out_expired();
  void note_news();
  void spread();
  void note_asked(std::size_t neighbour);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  os::Gate& gate_;
  NoticeBoard notices_{env_.etcd};
  Callback<> on_stored_ = [] {};
  Decrees decrees_;
  OrderLog log_{{}};
  Archive archive_;
  std::set<wire::CallerId> gossips_;
  wire::Callers<proto::Request> callers_;
  std::vector<std::unique_ptr<Neighbour>> neighbours_;
  std::set<std::size_t> asked_;  // Those of them that have answered, or found nobody.
  std::unique_ptr<env::Timer> spread_timer_;
  std::unique_ptr<env::Timer> doubt_timer_;
  std::unique_ptr<env::Timer> expiry_timer_;
};

}  // namespace tidemark::access
