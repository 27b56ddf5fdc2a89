// Decides whether a node may enter an epoch that it hears of from a peer or from etcd, where any
// node's key could have put it. Loop thread only.
//
// It may if an operator signed or ordered that epoch. One of 0.1.0, or from before the authority
// was replaced, has no signature that counts. Then every other node is asked, once a second, until
// one shows a new signature, or all deny that epoch. No number of nodes stands for an operator.
//
// The same goes for a rejoin, by which a node gives up its image. Only its own site is asked then,
// and only an order ends that doubt.
#pragma once

#include "site/coordinator.h"
#include "status/survey.h"

namespace tidemark::node {

class EpochGate {
 public:
  struct Events {
    std::function<const wire::SiteRecord&()> record;      // The node's.
    std::function<bool(const wire::Epoch&)> knows_epoch;  // It is in it, or one of its disks is.
    std::function<bool()> has_no_image;                   // So a rejoin costs it nothing.
    Callback<wire::SiteRecord> on_confirmed;              // Of a record that had to wait.
  };

  // `config` must outlive it.
  EpochGate(env::Env env, const config::Config& config, std::string node, Events events);

  // Whether `news` may be merged into `known`.
  site::Verdict judge(const wire::SiteRecord& known, const wire::SiteRecord& news);
  void vouch_for(const wire::Epoch& epoch) { vouched_ = epoch; }  // On an operator's order.
  void vouch_for_rejoin(const wire::Epoch& epoch);
  std::string problem() const;

 private:
  struct Doubt {
    wire::SiteRecord record;
    std::string flaw;  // Of its warrant.
    bool is_of_rejoin = false;
    bool is_asked = false;
    int denials = 0;  // Rounds in a row in which all answered, and none was in that epoch.
  };

  const std::string& own_site() const { return config_.nodes.at(node_).site; }
  Status check_epoch(const wire::SiteRecord& known, const wire::SiteRecord& news) const;
  bool is_rejoin(const wire::SiteRecord& news) const;
  Status check_rejoin(const wire::SiteRecord& news) const;
  bool is_open(const Doubt& doubt) const;
  void ask();
  void on_answers(const status::Answers& answers);

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  Events events_;
  std::optional<wire::Epoch> vouched_;
  std::uint64_t vouched_rejoin_ = 0;      // Its epoch.
  std::optional<Doubt> doubt_;            // The last that arose.
  std::optional<status::Survey> survey_;  // While it asks.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
