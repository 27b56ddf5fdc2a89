#include "witness/notice.h"

#include <cerrno>

#include "base/rules.h"

namespace tidemark::witness {
namespace {

constexpr int kDeclined = ECANCELED;

std::unexpected<Error> decline(std::string why) {
  return std::unexpected(Error{std::move(why), kDeclined});
}

}  // namespace

Error no_answer_from_witness(const Error& cause) {
  return {
      fmt::format("the witness does not answer ({}). Bring it back and run this again, or add "
                  "--without-witness",
                  cause.message)};
}

Notice::Notice(env::Env env, const config::Config& config, wire::Epoch epoch, Options options)
    : env_(env),
      config_(config),
      epoch_(std::move(epoch)),
      options_(options),
      has_leases_(config.failover.promote_after.has_value()) {
  if (!options.without_witness) stops_.try_emplace(Place::kWitness, env, Place::kWitness);
  if (!options.without_etcd) stops_.try_emplace(Place::kStandby, env, Place::kStandby);
}

void Notice::visit(std::vector<Place> places, Edit edit, Callback<Status> done) {
  std::erase_if(places, [this](Place place) { return !stops_.contains(place); });
  if (places.empty()) return done({});
  Stop& stop = stops_.at(places.front());
  places.erase(places.begin());
  auto edit_unless_ended = [this, &stop, edit](Tenure tenure) -> Result<Tenure> {
    const wire::Epoch& held = tenure.epoch();
    if (held.number() == epoch_.number()) return edit(stop, std::move(tenure));
    const bool is_of_an_earlier_run = held.number() == epoch_.number() + 1 && !options_.silence;
    if (is_of_an_earlier_run) return tenure;
    return decline(
        fmt::format("epoch {} has begun already, which this site has not heard of", held.number()));
  };
  auto go_on = [this, &stop, places, edit = std::move(edit),
                done = std::move(done)](const Result<Tenure>& tenure) mutable {
    if (tenure) return visit(std::move(places), std::move(edit), std::move(done));
    const bool is_silent = stop.place == Place::kWitness && tenure.error().code != kDeclined;
    done(std::unexpected(is_silent ? no_answer_from_witness(tenure.error()) : tenure.error()));
  };
  stop.key.change(epoch_, edit_unless_ended, std::move(go_on), kTriesOfACommand);
}

void Notice::refuse(Callback<Status> done) {
  auto outwait = [this, done = std::move(done)](const Status& refused) mutable {
    if (!refused || !has_leases_ || options_.is_source_stopped ||
        !rule_holds("outwait-the-sites-lease")) {
      return done(refused);
    }
    timer_ = env_.loop.timer([done = std::move(done)]() mutable { std::exchange(done, {})({}); });
    timer_->set(kLeaseWithDrift);
  };
  visit({Place::kWitness, Place::kStandby}, std::bind_front(&Notice::refused, this),
        std::move(outwait));
}

Result<Tenure> Notice::refused(Stop& stop, Tenure tenure) {
  if (const auto& silence = options_.silence) {
    const std::uint64_t renewals =
        stop.place == Place::kWitness ? silence->renewals_at_witness : silence->renewals_at_standby;
    if (tenure.renewals() != renewals) return decline("the source has renewed its lease");
    if (!unbound_of(tenure, config_.nodes_of(epoch_.source_site())).empty()) {
      return decline("a node of the source may answer without a lease");
    }
  }
  // This site's config may be ahead of the source's, or behind.
  has_leases_ |= !tenure.bound().empty();
  if (!has_leases_ || options_.is_source_stopped) return tenure;
  // Two promotions share one refusal. The count keeps it from passing as abandoned.
  if (tenure.refusal() == 0)
    tenure.set_refusal(*own_refusals_.insert(env_.loop.random() | 1U).first);
  tenure.set_refusers(tenure.refusers() + 1);
  stop.refusal = tenure.refusal();
  return tenure;
}

void Notice::announce(std::uint64_t lowest_live_cut, Callback<Status> done) {
  if (!rule_holds("announce-each-epoch")) return done({});
  auto edit = [lowest_live_cut](Stop& stop, Tenure tenure) -> Result<Tenure> {
    if (stop.refusal != 0 && tenure.refusal() != stop.refusal &&
        rule_holds("a-refusal-must-be-unbroken")) {
      return decline("the source may have got a lease again meanwhile: run this again");
    }
    tenure.set_announced_until_cut(std::max(tenure.announced_until_cut(), lowest_live_cut));
    // The new source may have no standby to found it for a long time.
    return stop.place == Place::kWitness ? stop.key.founded(std::move(tenure)) : tenure;
  };
  visit({Place::kStandby, Place::kWitness}, edit, std::move(done));
}

void Notice::withdraw(Callback<Status> done) {
  std::vector<Place> places;
  for (const auto& [place, stop] : stops_) {
    if (own_refusals_.contains(stop.refusal)) places.push_back(place);
  }
  auto lift = [this](Stop&, Tenure tenure) {
    if (own_refusals_.contains(tenure.refusal())) tenure.clear_refusal();
    return tenure;
  };
  visit(std::move(places), lift, std::move(done));
}

void publish(env::Env env, const wire::Epoch& epoch, Callback<Status> done) {
  change_tenure(env, Place::kWitness, epoch, [](Tenure raised) { return raised; }, std::move(done));
}

}  // namespace tidemark::witness
