#include "source/far_cuts.h"

#include "ship/detour.h"
#include "ship/entrance.h"

namespace tidemark::source {
namespace {

env::Env on(env::Network& network, env::Env env) {
  return {env.clock, env.loop, env.disk, network, env.etcd, env.log};
}

class FarCuts final : public cut::Cuts {
 public:
  FarCuts(env::Env env, cut::Options options, std::function<std::vector<std::string>()> carriers)
      : carriers_(std::move(carriers)),
        entrance_(env),
        detour_(
            on(entrance_, env), [this] { call_again(); }, ship::Detour::Need::kSeldom),
        cuts_(start(on(detour_, env), std::move(options))) {}

  void set_leader(const std::string& node) override {
    if (std::exchange(leader_, node) != node) detour_.start_afresh();
    detour_.set_carriers(carriers_());
    cuts_->set_leader(node);
  }
  std::unique_ptr<cut::Gate> join(const std::string& shard, cut::GateEvents events) override {
    return cuts_->join(shard, std::move(events));
  }
  void wait_for(std::vector<std::string> shards) override { cuts_->wait_for(std::move(shards)); }
  void retune(const cut::Options& options) override { cuts_->retune(options); }
  cut::Budget& budget() override { return cuts_->budget(); }
  cut::Stats stats() const override { return cuts_->stats(); }
  bool is_out_of_reach() const override { return cuts_->is_out_of_reach(); }

 private:
  void call_again() {
    cuts_->set_leader("");
    cuts_->set_leader(leader_);
  }

  std::function<std::vector<std::string>()> carriers_;
  std::string leader_;
  ship::Entrance entrance_;
  ship::Detour detour_;
  std::unique_ptr<cut::Cuts> cuts_;
};

}  // namespace

std::unique_ptr<cut::Cuts> start_far_cuts(env::Env env, cut::Options options,
                                          std::function<std::vector<std::string>()> carriers) {
  return std::make_unique<FarCuts>(env, std::move(options), std::move(carriers));
}

}  // namespace tidemark::source
