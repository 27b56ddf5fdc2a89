// A node's part in all that a witness brings: it keeps the pieces of witness/ that its site's role
// and the config call for. Without a witness it does nothing. Loop thread only.
#pragma once

#include "admin/self_promotion.h"
#include "site/membership.h"
#include "source/source_site.h"
#include "witness/grantor.h"
#include "witness/incumbent.h"
#include "witness/petitioner.h"
#include "witness/sentinel.h"

namespace tidemark::node {

class ThirdPlace {
 public:
  struct Events {
    std::function<std::uint64_t()> config_epoch;
    std::function<std::uint64_t()> config_serial;
    std::function<bool()> saw_the_promotion;  // That began the present epoch.
    std::function<bool()> is_alone;           // No other node of its site is known to run.
  };

  // `config` and `membership` must outlive it.
  ThirdPlace(env::Env env, const config::Config& config, const config::Node& self,
             site::Membership& membership, Events events);

  // Call when the record or the config has changed, and before a new `source` serves.
  void follow(source::SourceSite* source);
  void leave_epoch();  // Before that source is destroyed.

  // Whether an order from `peer`, who is no operator, is a step of a promotion that the config asks
  // for and that this node knows no reason against.
  bool allows(const env::Peer& peer, const admin::proto::Request& order) const;
  // To the epoch of such an order. Empty unless this node has itself seen the source's silence.
  Bytes consent_to(const wire::Epoch& epoch) const;
  void note_freeze() { promoting_until_ = env_.clock.boot() + kPromotionLasts; }

  void describe(admin::proto::NodeStatus& status) const;

 private:
  static constexpr Nanos kPromotionLasts = 10s;

  const wire::Epoch& epoch() const { return membership_.record().epoch(); }
  bool leads() const { return membership_.leader() == self_.name && membership_.is_informed(); }
  bool is_being_promoted() const;
  void follow_as_source(source::SourceSite& source);
  void follow_as_other_site();
  std::string bar() const;

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  site::Membership& membership_;
  Events events_;
  Nanos promoting_until_ = Nanos::min();
  const witness::Lease* lease_ = nullptr;  // While it has an incumbent.
  std::optional<witness::Incumbent> incumbent_;
  std::optional<witness::Petitioner> petitioner_;
  std::optional<witness::Grantor> grantor_;
  std::optional<witness::Sentinel> sentinel_;
  std::optional<admin::SelfPromotion> self_promotion_;  // Outlasts the epoch that it ends.
  Lifetime lifetime_;
};

}  // namespace tidemark::node
