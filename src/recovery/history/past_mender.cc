#include "history/past_mender.h"

#include <ranges>

#include "base/rules.h"
#include "status/site_status.h"

namespace tidemark::history {
namespace {

constexpr Nanos kShortestRest = 2s;
constexpr Nanos kLongestRest = 2min;

}  // namespace

std::vector<PastMender::Flawed> PastMender::flawed() const {
  std::vector<Flawed> all;
  if (own_.lost.empty()) return all;
  for (auto& [about, hold] : own_.shelf.readable()) {
    if (own_.lost.of(hold) != nullptr) all.push_back({std::move(about), hold});
  }
  for (const Window::Step& step : std::views::reverse(own_.window.steps())) {
    if (own_.lost.of(step.hold) == nullptr) continue;
    Flawed& point = all.emplace_back(Flawed{.hold = step.hold});
    *point.about.mutable_point() = step.point;
    *point.about.mutable_volumes() = own_.window.volumes_left_of(step);
  }
  // Nobody can read what a removed volume has lost.
  std::erase_if(all, [this](const Flawed& one) {
    const undo::Damage& damage = *own_.lost.of(one.hold);
    return std::ranges::none_of(one.about.volumes(), [&](const proto::PastVolume& volume) {
      const VolumeId id = volume_id(volume.name());
      const auto first = backlog::ExtentSet::Reader(damage.lost, {id}).next();
      return damage.has_broken_index || (first && first->volume == id);
    });
  });
  return all;
}

PastMender::Attempt PastMender::last_attempt(const undo::Held& hold) const {
  return failures_.contains(hold) ? failures_.at(hold).attempt : Attempt::kToCome;
}

std::string PastMender::problem() const {
  const std::vector<Flawed> all = flawed();
  if (all.empty()) return "";
  std::vector<std::string> names;
  for (const Flawed& one : all) {
    if (one.about.id() != 0) names.push_back(one.about.name());
  }
  return fmt::format("{} has lost blocks, which no other copy has given it yet",
                     names.empty() ? "the history" : "snapshot " + status::name_a_few(names));
}

void PastMender::tend() {
  std::erase_if(failures_, [this](const auto& one) { return own_.lost.of(one.first) == nullptr; });
  if (regaining_ || own_.lost.empty() || !rule_holds("mend-the-past")) return;
  const std::string source = copy_.partner();
  const std::optional<Lsn> present = copy_.present({});
  if (source.empty() || !present) return;
  for (const Flawed& one : flawed()) {
    if (env_.clock.steady() < failures_[one.hold].next_try_at) continue;
    // Mending would make a doubted point pass for a regained one.
    const bool is_doubted = one.about.id() == 0 && copy_.doubts(one.about.point().cut());
    if (!is_doubted) return mend(one, source, *present);
    failures_[one.hold].attempt = Attempt::kFailed;
  }
}

void PastMender::mend(const Flawed& one, const std::string& source, Lsn present) {
  const undo::Damage& damage = *own_.lost.of(one.hold);
  const undo::Hold::Terms terms = terms_of(one.about, one.hold->terms().kind);
  Regaining::Order order{.shard = copy_.shard, .partner = source, .about = one.about};
  order.spare_bytes = copy_.spare_bytes;
  undo::Held base = one.hold;
  if (damage.has_broken_index) {
    // No overlay hides that, so it begins anew.
    const Window::Step* next = own_.window.next_after(one.about.point(), one.about.volumes());
    base = next != nullptr && own_.lost.of(next->hold) == nullptr ? next->hold : nullptr;
    order.takes_marks = false;
  } else {
    order.lost = damage.lost;
  }
  order.base = copy_.make_view(
      base ? own_.past.log()->hold_like(*base, terms) : own_.past.hold(present, terms), {});
  regaining_.emplace(env_, own_.past, own_.worker, std::move(order),
                     std::bind_front(&PastMender::on_mended, this, one.hold));
}

void PastMender::on_mended(const undo::Held& old, const Result<undo::Held>& mended) {
  const proto::NamedSnapshot about = regaining_->about();
  regaining_.reset();
  if (!mended) {
    Failure& failure = failures_[old];
    failure.attempt =
        mended.error().code == store::kBadBlock ? Attempt::kLostThereToo : Attempt::kFailed;
    failure.rest = std::clamp(2 * failure.rest, kShortestRest, kLongestRest);
    failure.next_try_at = env_.clock.steady() + failure.rest;
  } else if (own_.shelf.replace(old, *mended) || own_.window.replace(old, *mended)) {
    env_.log.info("{}: has mended {} from {}", copy_.shard,
                  about.id() != 0
                      ? "snapshot " + about.name()
                      : fmt::format("the point at cut {}", about.point().cut().number()),
                  copy_.partner());
    own_.lost.tend();
  } else {
    own_.past.log()->release(*mended);
  }
  tend();
}

}  // namespace tidemark::history
