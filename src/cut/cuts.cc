#include "cut/cuts.h"

#include "cut/leader.h"
#include "cut/member.h"
#include "cut/shard_gate.h"

namespace tidemark::cut {
namespace {

class BoundedTimeCuts final : public Cuts {
 public:
  BoundedTimeCuts(env::Env env, Options options)
      : env_(env), options_(std::move(options)), member_(env, options_, [this] { review(); }) {
    env_.network.listen(kService, [this](std::unique_ptr<env::Channel> channel) {
      if (leader_) leader_->accept(std::move(channel));
    });
  }
  ~BoundedTimeCuts() override { env_.network.listen(kService, {}); }

  void set_leader(const std::string& node) override { member_.set_elected(node); }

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
    auto for_a_term = [](auto& its) { return std::tie(its.site_nodes, its.period, its.method); };
    const bool ends_term = for_a_term(options) != for_a_term(options_);
    for_a_term(options_) = for_a_term(options);
    options_.hold_limit = options.hold_limit;
    member_.timeline().retune(options_);
    if (!ends_term) return;
    leader_.reset();
    review();
  }

  Stats stats() const override {
    Stats stats{.period = options_.period};
    member_.fill(stats);
    if (is_me(member_.leader())) leader_->fill(stats);
    return stats;
  }

 private:
  bool is_me(const std::string& node) const { return node == options_.node; }

  // Keeps a leader here while the node is elected, is the deputy or is on trial.
  void review() {
    const bool is_elected = is_me(member_.elected());
    const bool leads = is_me(member_.leader());
    if (!is_elected && !leads && !is_me(member_.candidate())) return leader_.reset();
    if (!leader_) {
      auto review_soon = [this] { env_.loop.post(lifetime_.guard([this] { review(); })); };
      leader_.emplace(env_, options_, !is_elected,
                      Leader::Events{.on_departure = review_soon, .on_recall = [this] {
                                       if (is_me(member_.elected())) member_.go_back();
                                     }});
    }
    leader_->refer_to(is_elected && !leads ? member_.leader() : "");
    if (leads && !is_elected && !leader_->is_followed_by(member_.elected())) member_.go_back();
  }

  env::Env env_;
  Options options_;
  Member member_;
  std::optional<Leader> leader_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Cuts> Cuts::start(env::Env env, Options options) {
  return std::make_unique<BoundedTimeCuts>(env, std::move(options));
}

}  // namespace tidemark::cut
