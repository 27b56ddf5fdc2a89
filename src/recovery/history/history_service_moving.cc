// The service's part in handing its past on when a copy moves. offers.h has the rule.
#include "base/rules.h"
#include "history/history_service.h"
#include "history/offering.h"
#include "history/offers.h"

namespace tidemark::history {

bool HistoryService::is_copy(const std::string& node) const {
  const auto found = config_.nodes.find(node);
  return found != config_.nodes.end() && found->second.site == config_.nodes.at(node_).site &&
         config_.has_copy_on(shard_, found->second);
}

proto::State HistoryService::past_to_offer() const {
  proto::State state;
  tell_trust_(state);
  for (auto& [about, hold] : shelf_->readable()) {
    about.clear_databases();
    about.clear_shards();
    if (!about.volumes().empty()) *state.add_snapshots() = std::move(about);
  }
  for (const Window::Step& step : window_->steps()) {
    if (!step.hold->health() || window_->volumes_left_of(step).empty()) continue;
    (*state.add_points() = window_->point_of(step)).clear_members();
  }
  return state;
}

// A start has forgotten how far the applier had come, and no role tells it. It had reached each
// hold, so that much was committed.
void HistoryService::offer_past(const std::vector<std::string>& members,
                                Callback<std::string> done) {
  for (const undo::Held& hold : past_->log()->contents().holds) {
    if (hold->keeps_content() && hold->lsn() > store_.imaged()) store_.set_apply_limit(hold->lsn());
  }
  offering_->ask(members, true, std::move(done));
}

// A node's key may change only the shards that the node holds, or has held.
Result<std::string> HistoryService::take_offer(const std::string& node, const proto::Offer& offer) {
  const std::string& site = config_.nodes.at(node_).site;
  if (!is_copy(node_)) return fail("the shard has left that node");
  if (!config_.nodes.contains(node) || config_.nodes.at(node).site != site) {
    return fail("only a node of its site may offer it a past");
  }
  const Offers::Giver giver = is_copy(node)                      ? Offers::Giver::kLeaver
                              : shelf_->endings().has_held(node) ? Offers::Giver::kOldCopy
                                                                 : Offers::Giver::kStranger;
  if (giver != Offers::Giver::kStranger && rule_holds("endings-go-with-a-copy")) {
    shelf_->learn(offer.endings());
  }
  watch_soon();
  // This node may be the last to hear that the leaver has left.
  const bool has_left = giver == Offers::Giver::kLeaver && offer.has_left();
  return offers_->why_needed(node, has_left ? Offers::Giver::kOldCopy : giver, offer.past());
}

void HistoryService::stop_taking() {
  mender_->interrupt();
  offers_->interrupt();
}

// The site's leader asks every copy of a move for its status, until the move has ended.
void HistoryService::follow_move(admin::proto::History& history) const {
  const config::Seats& seats =
      config::seats_of(config_.shards.at(shard_), config_.nodes.at(node_).site);
  for (const std::string& node : seats.members) shelf_->note_holder(node);
  shelf_->note_holder(seats.extra);
  // A copy that left and joins again may have stayed open throughout.
  if (node_ == seats.extra) leveller_->look_soon();
  const std::vector<proto::Point> points = window_->points();
  const auto oldest = std::ranges::find_if(points, [](auto& one) { return one.evicted().empty(); });
  if (oldest != points.end()) history.set_oldest_point_unix_ms(oldest->unix_ms());
  history.set_has_given_up_points(window_->has_given_any_up());
  if (seats.former.empty() && node_ != seats.extra && node_ != seats.stayer) {
    history.set_why_needed(offering_->last_word_of(seats.extra, seats.version));
  }
}

}  // namespace tidemark::history
