#include "takeover/accession.h"

#include "notes/judge.h"
#include "site/continuity.h"
#include "wire/owners.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kReadInterval = 250ms;
}

Accession::Accession(env::Env env, ship::Terms terms, Route route, Events events)
    : env_(env), terms_(std::move(terms)), events_(std::move(events)) {
  line_.emplace(
      env, terms_,
      ship::StandbyLine::Events{
          [] {}, [this](const ship::proto::ToSource& message) { on_message(message); },
          [this](const Error& error) { link_problem_ = error.message; }, events_.on_superseded});
  line_->set_carriers(std::move(route.carriers));
  line_->aim_at(std::move(route.standby_copies));
}

// A copy answers an owner's hello only once it has stored all that it says.
void Accession::on_message(const ship::proto::ToSource& message) {
  if (!message.has_ack()) return;
  env_.loop.post(lifetime_.guard([this, held = message.ack().durable()] {
    line_.reset();
    const Lsn seal{wire::last_move(terms_.epoch, terms_.shard).began().lsn()};
    is_stored_ = held.epoch() != terms_.epoch.number() || ship::reach_of(held) <= seal;
    is_stored_ ? events_.on_change() : events_.on_lacks();
  }));
}

void Accession::await_word_of(const std::string& old_owner) {
  if (old_owners_word_) return;
  old_owners_word_.emplace(
      env_, Title::Question{terms_.shard, terms_.epoch, old_owner, {}, true},
      Title::Events{[this] { return is_etcd_vouched_for_ && events_.has_operators_word(); },
                    events_.on_change, events_.on_superseded});
  read_vouching();
}

void Accession::read_vouching() {
  auto note = [this](const Result<site::Doubt>& doubt) {
    is_etcd_vouched_for_ = doubt && doubt->is_vouched_for();
    if (!old_owners_word_->is_clear()) timer_->set(kReadInterval);
  };
  site::read_as_evidence(env_.etcd, lifetime_.guard([](Callback<> then) { then(); }),
                         lifetime_.guard(note));
}

bool Accession::is_done() const {
  const bool is_excused = env_.clock.steady() - began_at_ >= notes::kPatienceWithStandby &&
                          events_.has_operators_word();
  return (is_stored_ || is_excused) && (!old_owners_word_ || old_owners_word_->is_clear());
}

std::string Accession::problem() const {
  if (old_owners_word_ && (is_stored_ || events_.has_operators_word())) {
    return old_owners_word_->problem();
  }
  if (is_stored_) return "";
  if (link_problem_.empty() || env_.clock.steady() - began_at_ < 1s) return "";
  return fmt::format(
      "waits for the standby to store its new owner: {}. If you know that the standby has not been "
      "promoted, run `tidemark confirm --site {}`",
      link_problem_, terms_.epoch.source_site());
}

}  // namespace tidemark::takeover
