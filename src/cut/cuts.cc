#include "cut/cuts.h"

#include <algorithm>

#include "base/check.h"
#include "cut/leader.h"
#include "cut/member.h"
#include "cut/shard_gate.h"

namespace tidemark::cut {
namespace {

class BoundedTimeCuts final : public Cuts {
 public:
  BoundedTimeCuts(env::Env env, Options options)
      : env_(env), options_(std::move(options)), member_(env, options_) {
    env_.network.listen(kService, [this](std::unique_ptr<env::Channel> channel) {
      if (leader_) leader_->accept(std::move(channel));
    });
  }
  ~BoundedTimeCuts() override { env_.network.listen(kService, {}); }

  void set_leader(const std::string& node) override {
    if (node != options_.node) {
      leader_.reset();
    } else if (!leader_) {
      leader_.emplace(env_, options_);
    }
    member_.follow(node);
  }

  std::unique_ptr<Gate> join(const std::string& shard, GateEvents events) override {
    const auto found = std::ranges::find(options_.shards, shard);
    CHECK(found != options_.shards.end());
    return std::make_unique<ShardGate>(member_.timeline(), found - options_.shards.begin(),
                                       std::move(events));
  }

  Stats stats() const override {
    Stats stats{.period = options_.period};
    member_.fill(stats);
    if (leader_) leader_->fill(stats);
    return stats;
  }

 private:
  env::Env env_;
  Options options_;
  Member member_;
  std::optional<Leader> leader_;
};

}  // namespace

std::unique_ptr<Cuts> Cuts::start(env::Env env, Options options) {
  std::ranges::sort(options.shards);  // Messages name a shard by its index.
  return std::make_unique<BoundedTimeCuts>(env, std::move(options));
}

}  // namespace tidemark::cut
