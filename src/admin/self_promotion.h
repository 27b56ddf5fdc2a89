// The promotion that a standby's leader runs when the source has fallen silent. Loop thread only.
#pragma once

#include "admin/promotion.h"

namespace tidemark::admin {

// Why a person must decide about this image. Empty if none need. No I/O.
std::string bar_to_self_promotion(const SiteStatus& status, Nanos silent_for, Nanos max_lag);
// As a clock time. Empty unless the site promoted itself.
std::string recovery_point_of(const wire::Epoch& epoch);

class SelfPromotion {
 public:
  // `config` must outlive it. `grounds` gives some while this node is to promote its site.
  SelfPromotion(env::Env env, const config::Config& config, std::string node,
                std::function<std::optional<witness::Silence>()> grounds);

  // Begins again if the site's nodes have changed, since they decide whose consent counts.
  void follow_config();
  const std::string& bar() const { return bar_; }  // Why the last try in this silence failed.

 private:
  void look();
  void conclude(const Result<wire::Epoch>& epoch);

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  std::function<std::optional<witness::Silence>()> grounds_;
  config::Config config_of_try_;
  std::optional<Promotion> promotion_;
  std::string objection_;  // To the image that this try was shown.
  std::string bar_;
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { look(); });
};

}  // namespace tidemark::admin
