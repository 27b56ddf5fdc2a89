#include "admin/self_promotion.h"

#include <fmt/chrono.h>

#include "base/rules.h"
#include "config/quantity.h"

namespace tidemark::admin {
namespace {
constexpr Nanos kInterval = 100ms;
constexpr Nanos kRetryAfter = 3s;
}  // namespace

std::string bar_to_self_promotion(const SiteStatus& status, Nanos silent_for, Nanos max_lag) {
  if (!status.is_promotable) return "the site is not promotable";
  if (!status.coverage.unprotected_volumes.empty()) {
    return "its image lacks " + name_a_few(status.coverage.unprotected_volumes);
  }
  if (!status.lag) return "the age of its image is unknown";
  if (*status.lag - silent_for > max_lag && rule_holds("self-promotion-bounds-the-lag")) {
    return fmt::format("the source may have taken writes for over {} after its image",
                       config::format_duration(max_lag));
  }
  return "";
}

std::string recovery_point_of(const wire::Epoch& epoch) {
  if (epoch.recovery_point_unix_ms() == 0) return "";
  const auto second = std::clamp<std::time_t>(epoch.recovery_point_unix_ms() / 1000, 0, UINT32_MAX);
  return fmt::format("{:%FT%TZ}", fmt::gmtime(second));
}

SelfPromotion::SelfPromotion(env::Env env, const config::Config& config, std::string node,
                             std::function<std::optional<witness::Silence>()> grounds)
    : env_(env), config_(config), node_(std::move(node)), grounds_(std::move(grounds)) {
  timer_->set(kInterval);
}

void SelfPromotion::follow_config() {
  const std::string& site = config_.nodes.at(node_).site;
  if (!promotion_ || config_of_try_.nodes_of(site) == config_.nodes_of(site)) return;
  promotion_.reset();
  timer_->set(kInterval);
}

void SelfPromotion::look() {
  const std::optional<witness::Silence> silence = grounds_();
  if (!silence) {
    bar_.clear();
    return timer_->set(kInterval);
  }
  auto confirm = [this, since = silence->since](const SiteStatus& status) {
    const Nanos silent_for = env_.clock.boot() - since;
    objection_ = bar_to_self_promotion(status, silent_for, config_.failover.promote_max_lag);
    if (!objection_.empty()) return false;
    env_.log.warn("site {} has been silent for {}: promoting site {}", status.epoch.source_site(),
                  config::format_duration(silent_for), status.site);
    return true;
  };
  config_of_try_ = config_;
  objection_.clear();
  promotion_.emplace(
      env_, config_of_try_,
      PromotionOptions{.site = config_.nodes.at(node_).site,
                       .by = node_ + " (failover.promote_after)",
                       .image = Image::kWhole,
                       .silence = silence},
      Promotion::Events{confirm, [this](const Result<wire::Epoch>& epoch) { conclude(epoch); }});
}

void SelfPromotion::conclude(const Result<wire::Epoch>& epoch) {
  const std::string why = epoch || !objection_.empty() ? objection_ : epoch.error().message;
  if (std::exchange(bar_, why) != why && !why.empty()) {
    env_.log.error("the automatic promotion has stopped: {}", why);
  }
  timer_->set(kRetryAfter);
  promotion_.reset();
}

}  // namespace tidemark::admin
