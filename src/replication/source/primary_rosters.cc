// An owner's part in the move of its local copy: it feeds the extra copy as well, first the joiner
// and then the leaver. See group/rosters.h.
#include "source/primary.h"

namespace tidemark::source {

// At the switch, both copies go on as they are.
void Primary::trade_feeds(const takeover::LocalFeed::Aim& local) {
  if (!extra_feed_ || extra_feed_->aim() != local) return;
  std::swap(local_feed_, extra_feed_);
  local_feed_->set_extra(false);
  if (extra_feed_) extra_feed_->set_extra(true);
}

void Primary::aim_extra_feed() {
  const config::Node& node = site_->node();
  const takeover::LocalFeed::Aim aim{
      config::seats_of(site_->config().shards.at(terms_.shard), node.site).extra};
  if (aim.node.empty() || aim.node == node.name || heir_.empty() ||
      site_->interim().feeds_second_copies()) {
    return extra_feed_.reset();
  }
  if (extra_feed_ && extra_feed_->aim() == aim) return;
  extra_feed_ = std::make_unique<takeover::LocalFeed>(
      env_, *outbox_, terms_, aim,
      takeover::LocalFeed::Events{[this](const std::string& copy) { return guard_->tail_on(copy); },
                                  [this] { return committed().value_or(Lsn{}); },
                                  [this] { return sender_->is_shipping(); }});
  extra_feed_->set_extra(true);
}

// The key may name either as the heir, so the tails must reach back to both.
std::optional<Lsn> Primary::local_copies_need() const {
  const auto local = local_feed_ ? local_feed_->needs_from() : std::nullopt;
  const auto extra = extra_feed_ ? extra_feed_->needs_from() : std::nullopt;
  return local && extra ? std::min(local, extra) : std::max(local, extra);
}

void Primary::describe_move(admin::proto::LocalCopy& status) const {
  status.set_has_settled_voters(guard_->has_settled_voters());
  if (!extra_feed_) return;
  std::string problem = extra_feed_->why_not_current();
  if (problem.empty() && extra_feed_->is_unwell()) {
    problem = extra_feed_->aim().node + " is starved, or its disk is slow or full";
  }
  status.set_is_extra_current(problem.empty());
  status.set_extra_problem(std::move(problem));
}

}  // namespace tidemark::source
