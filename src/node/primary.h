// A shard while its site is the source: serves its volumes, takes part in cuts, and ships.
#pragma once

#include <memory>

#include "admin/admin.pb.h"
#include "config/config.h"
#include "cut/cuts.h"
#include "node/frontend.h"
#include "node/witness.h"
#include "ship/sender.h"

namespace tidemark::node {

// What a node's source shards share. It outlives them.
struct SourceServices {
  std::unique_ptr<cut::Cuts> cuts;
  std::unique_ptr<pace::Client> pacing;
};

class Primary {
 public:
  struct Options {
    ship::Terms terms;
    std::string target_node;
    backlog::Options backlog;
    Lsn epoch_begin{};
    Nanos witness_interval{};
    // It has just shown that it holds the epoch's first cut, so it need not wait for etcd.
    bool is_known_current = false;
  };
  // None may destroy the primary before it returns.
  struct Events {
    Callback<> on_serving;
    Callback<wire::Epoch> on_higher_epoch;
    Callback<std::string> on_lost;  // This disk lacks acknowledged writes; says who knows.
  };

  static Result<std::unique_ptr<Primary>> start(env::Env env, store::Store& store,
                                                SourceServices& services, Options options,
                                                Events events);
  // Serves and applies, with no cuts and no shipping.
  static std::unique_ptr<Primary> start_unreplicated(env::Env env, store::Store& store);
  Primary(env::Env env, store::Store& store, Events events);
  ~Primary();

  Frontend* frontend() const { return frontend_.get(); }  // Null until it serves.
  void on_store_progress();
  void close(const Error& reason);
  void describe(admin::proto::ShardStatus& status) const;

 private:
  void serve(const std::string& target_node);
  cut::GateEvents gate_events();

  env::Env env_;
  store::Store& store_;
  Events events_;
  std::unique_ptr<cut::Gate> gate_;
  std::unique_ptr<ship::Outbox> outbox_;
  std::unique_ptr<ship::Sender> sender_;
  std::unique_ptr<Witness> witness_;
  std::shared_ptr<Frontend> frontend_;
  std::unique_ptr<env::Timer> sync_timer_;
};

}  // namespace tidemark::node
