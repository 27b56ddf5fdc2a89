// What a node does for its site while that is the source of one epoch, apart from its own shards:
// it follows or leads the cuts and the pacing, and covers for other nodes. It outlives the node's
// primaries.
#pragma once

#include <memory>

#include "bandwidth/client.h"
#include "config/config.h"
#include "cut/cuts.h"
#include "rejoin/interim.h"
#include "ship/protocol.h"
#include "source/confirmation.h"
#include "status/admin.pb.h"
#include "takeover/station.h"

namespace tidemark::bandwidth {
class Pacer;
}

namespace tidemark::source {

ship::Terms terms_of(const config::Shard& shard, const wire::Epoch& epoch);
void describe_shipping(const ship::SenderStatus& shipping, admin::proto::ShardStatus& status);

class SourceSite {
 public:
  SourceSite(env::Env env, const config::Config& config, const config::Node& node,
             const group::ConfigKeeper& keeper, const wire::SiteRecord& record,
             const std::function<void(const wire::SiteRecord&)>& on_news);
  ~SourceSite();

  void follow(const wire::SiteRecord& record);
  void set_leader(const std::string& leader);
  // Call when the config has changed.
  void follow_config();
  void follow_rosters();  // Instead, if only seats have changed.
  void describe(admin::proto::NodeStatus& status) const;

  const config::Config& config() const { return config_; }
  const config::Node& node() const { return node_; }
  const group::ConfigKeeper& keeper() const { return keeper_; }
  // Its address and machine. No two processes have the same at one time.
  const std::string& host() const { return host_; }
  const wire::Epoch& epoch() const { return epoch_; }
  const rejoin::Interim& interim() const { return interim_; }
  void note_commit_at_standby() { interim_.note_commit_at_standby(); }
  Confirmation& confirmation() { return confirmation_; }
  cut::Cuts& cuts() const { return *cuts_; }
  bandwidth::Client& pacing() { return pacing_; }
  takeover::Station& station() { return station_; }
  const takeover::Station& station() const { return station_; }

 private:
  cut::Options cut_options() const;
  void start_pacer();

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  const group::ConfigKeeper& keeper_;
  std::string host_;
  wire::Epoch epoch_;
  Confirmation confirmation_;
  rejoin::Interim interim_;
  std::unique_ptr<cut::Cuts> cuts_;
  bandwidth::Client pacing_;
  std::unique_ptr<bandwidth::Pacer> pacer_;  // At the leader.
  takeover::Station station_;
};

}  // namespace tidemark::source
