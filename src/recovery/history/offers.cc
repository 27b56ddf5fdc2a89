#include "history/offers.h"

#include "base/rules.h"
#include "history/snapshot_list.h"
#include "history/uncompared.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr Nanos kInterval = 250ms;
constexpr Nanos kOfferLasts = 1min;  // An old copy repeats it every 10 s at least.

std::string with_obstacle(const std::string& what, const std::string& obstacle) {
  return fmt::format("has yet to get {}{}{}", what, obstacle.empty() ? "" : ": ", obstacle);
}

bool has(const proto::State& theirs, const proto::NamedSnapshot& about) {
  if (about.id() != 0) {
    return std::ranges::count(theirs.snapshots(), about.id(), &proto::NamedSnapshot::id) > 0;
  }
  return std::ranges::any_of(theirs.points(), [&](const proto::Point& point) {
    return wire::cut_of(point.cut()) == wire::cut_of(about.point().cut());
  });
}

}  // namespace

Offers::Offers(env::Env env, OwnPast own, ShelfLeveller::Copy copy)
    : env_(env), own_(own), copy_(std::move(copy)), timer_(env.loop.timer([this] { tend(); })) {
  copy_.is_joining = [] { return false; };
  copy_.is_offered = true;
}

std::string Offers::why_needed(const std::string& node, Giver giver, const proto::State& theirs) {
  if (!rule_holds("keep-a-copy-until-its-past-is-held")) return "";
  const Nanos now = env_.clock.steady();
  Offer& offer = offers_.try_emplace(node, copy_, now).first->second;
  offer.copy.partner = [node] { return node; };
  offer.last_at = now;
  if (!timer_->is_set()) timer_->set(kInterval);
  for (const auto lacking :
       {&Offers::lacking_snapshot, &Offers::lacking_point, &Offers::lacking_block}) {
    std::string lack = (this->*lacking)(offer, giver, theirs);
    if (lack.empty()) continue;
    if (giver != Giver::kStranger) return lack;
    return fmt::format("{}. `tidemark move` the shard back to {} to get that", lack, node);
  }
  return own_.shelf.is_stored() && own_.window.is_stored() ? "" : "has yet to store its past";
}

std::string Offers::lacking_snapshot(Offer& offer, Giver giver, const proto::State& theirs) {
  for (const proto::NamedSnapshot& about : theirs.snapshots()) {
    if (!own_.shelf.lacks(about)) continue;
    const std::string what = "snapshot " + about.name();
    if (giver == Giver::kStranger) return with_obstacle(what, "");
    if (!offer.snapshots) {
      offer.snapshots.emplace(env_, own_.past, own_.shelf, own_.worker, offer.copy);
    }
    offer.snapshots->look_soon();
    return with_obstacle(what, offer.snapshots->obstacle_to(about.id()));
  }
  return "";
}

// A leaver goes on making points, and may be a moment ahead.
std::string Offers::lacking_point(Offer& offer, Giver giver, const proto::State& theirs) {
  const bool makes_the_newest = giver == Giver::kLeaver && !own_.window.steps().empty();
  auto is_lacked = [&](const proto::Point& point) {
    return is_sound_on(theirs, point) &&
           (own_.window.lacks(point) || (!makes_the_newest && own_.window.has_yet_to_pass(point)));
  };
  if (std::ranges::none_of(theirs.points(), is_lacked)) {
    offer.points.reset();
    return "";
  }
  const std::string what = "points of the history";
  if (giver == Giver::kStranger) return with_obstacle(what, "");
  if (!offer.points) offer.points.emplace(env_, own_.past, own_.window, own_.worker, offer.copy);
  const std::string obstacle =
      copy_.has_room() ? offer.points->obstacle() : "the disk has no room for them";
  return giver == Giver::kLeaver && !obstacle.empty() ? "" : with_obstacle(what, obstacle);
}

std::string Offers::lacking_block(Offer& offer, Giver giver, const proto::State& theirs) {
  if (theirs.snapshots().empty() && theirs.points().empty()) return "";
  if (!own_.lost.has_checked_since(offer.first_at)) return "is reading its snapshots and points";
  if (!offer.mender) offer.mender.emplace(env_, own_, offer.copy);
  for (const auto& [about, hold] : offer.mender->flawed()) {
    const PastMender::Attempt attempt = offer.mender->last_attempt(hold);
    if (!has(theirs, about) || attempt == PastMender::Attempt::kLostThereToo ||
        (attempt == PastMender::Attempt::kFailed && giver == Giver::kLeaver)) {
      continue;
    }
    if (giver == Giver::kStranger) offer.mender.reset();
    return with_obstacle(
        "lost blocks of " + (about.id() == 0 ? "the history" : "snapshot " + about.name()), "");
  }
  if (giver == Giver::kStranger) offer.mender.reset();
  return "";
}

void Offers::interrupt() {
  for (auto& [node, offer] : offers_) {
    if (offer.snapshots) offer.snapshots->interrupt();
    if (offer.points) offer.points->give_up();
    if (offer.mender) offer.mender->interrupt();
  }
}

void Offers::tend() {
  std::erase_if(offers_, [this](const auto& one) {
    return env_.clock.steady() > one.second.last_at + kOfferLasts;
  });
  for (auto& [node, offer] : offers_) {
    if (offer.mender) offer.mender->tend();
  }
  if (!offers_.empty()) timer_->set(kInterval);
}

}  // namespace tidemark::history
