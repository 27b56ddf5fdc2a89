// A shard while its site is the source: serves its volumes, takes part in cuts, and ships.
#pragma once

#include <memory>

#include "admin/admin.pb.h"
#include "node/frontend.h"
#include "node/source_site.h"
#include "node/witness.h"
#include "ship/sender.h"

namespace tidemark::node {

class Primary {
 public:
  struct Options {
    const config::Shard& shard;
    std::string backlog_folder;
    Lsn epoch_begin{};
    // It has just shown that it holds the epoch's first cut, so it need not wait for etcd.
    bool is_known_current = false;
  };
  // None may destroy the primary before it returns.
  struct Events {
    Callback<> on_serving;
    Callback<wire::Epoch> on_higher_epoch;
    Callback<std::string> on_lost;  // This disk lacks acknowledged writes; says who knows.
  };

  static Result<std::unique_ptr<Primary>> start(env::Env env, store::Store& store, SourceSite& site,
                                                const Options& options, Events events);
  // Serves and applies, with no cuts and no shipping.
  static std::unique_ptr<Primary> start_unreplicated(env::Env env, store::Store& store);
  Primary(env::Env env, store::Store& store, Events events);
  ~Primary();

  Frontend* frontend() const { return frontend_.get(); }  // Null until it serves.
  void on_store_progress();
  // Stops serving, and hands over what it can before the process ends.
  void shut_down(Callback<> done);
  void close(const Error& reason);
  void describe(admin::proto::ShardStatus& status) const;

 private:
  void serve();
  cut::GateEvents gate_events();

  env::Env env_;
  store::Store& store_;
  Events events_;
  std::vector<std::string> target_nodes_;
  std::unique_ptr<cut::Gate> gate_;
  std::unique_ptr<ship::Outbox> outbox_;
  std::unique_ptr<ship::Sender> sender_;
  std::unique_ptr<Witness> witness_;
  std::shared_ptr<Frontend> frontend_;
  std::unique_ptr<env::Timer> sync_timer_;
};

}  // namespace tidemark::node
