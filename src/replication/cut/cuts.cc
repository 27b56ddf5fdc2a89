#include "cut/cuts.h"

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
      leader_.emplace(env_, options_, member_.last_width(), member_.silence());
    }
    member_.follow(node);
  }

  std::unique_ptr<Gate> join(const std::string& shard, GateEvents events) override {
    return std::make_unique<ShardGate>(member_.timeline(), member_.index_of(shard),
                                       std::move(events));
  }

  void wait_for(std::vector<std::string> shards) override {
    if (shards == options_.shards) return;
    options_.shards = std::move(shards);
    if (leader_) leader_->on_shards_changed();
  }

  void retune(const Options& options) override {
    auto for_a_term = [](auto& its) { return std::tie(its.site_nodes, its.period); };
    const bool ends_term = for_a_term(options) != for_a_term(options_);
    for_a_term(options_) = for_a_term(options);
    options_.hold_limit = options.hold_limit;
    if (std::exchange(options_.passes_laggards, options.passes_laggards) !=
            options.passes_laggards &&
        leader_) {
      leader_->on_shards_changed();
    }
    member_.timeline().retune(options_);
    if (ends_term && leader_) leader_.emplace(env_, options_, member_.last_width());
  }

  Budget& budget() override { return member_.timeline().budget(); }

  bool is_out_of_reach() const override { return leader_ && leader_->is_out_of_reach(); }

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
  return std::make_unique<BoundedTimeCuts>(env, std::move(options));
}

}  // namespace tidemark::cut
