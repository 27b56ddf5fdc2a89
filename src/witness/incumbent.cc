#include "witness/incumbent.h"

namespace tidemark::witness {
namespace {
constexpr Nanos kFirstQuestionAfter = 20ms;  // The site's etcd has usually been heard by then.
}

Incumbent::Incumbent(env::Env env, std::string node, wire::Epoch epoch, Lease& lease, Events events)
    : env_(env),
      node_(std::move(node)),
      epoch_(std::move(epoch)),
      lease_(lease),
      events_(std::move(events)) {
  key_.recall();
  timer_->set(kFirstQuestionAfter);
}

void Incumbent::hurry() {
  if (timer_->is_set()) timer_->set(0ns);
}

void Incumbent::ask() {
  key_.recall();
  Renewal::Request request{env_.clock.boot(), lease_.is_wanted()};
  if (lease_.is_needed()) request.bound[node_] = events_.config_serial();
  key_.change(
      epoch_, [this, request](Tenure tenure) { return edit(std::move(tenure), request); },
      [this, request](const Result<Tenure>& tenure) { conclude(tenure, request); });
}

Tenure Incumbent::edit(Tenure tenure, const Renewal::Request& request) {
  const Nanos now = env_.clock.boot();
  probation_.note(tenure, request.asked_at, now);
  // The reload may not have reached the witness.
  if (!lease_.is_needed() && std::ranges::count(tenure.bound(), node_) > 0) tenure.clear_bound();
  if (!doubt_of(tenure, epoch_).empty()) return renewal_.outlast(std::move(tenure), now);
  if (lease_.is_held() || is_newly_promoted()) probation_.waive();
  return may_believe() ? renewal_.renew(std::move(tenure), request) : tenure;
}

bool Incumbent::is_newly_promoted() const {
  return events_.saw_the_promotion() && env_.clock.boot() - began_at_ < kLease;
}

// A site may have been promoted without its etcd.
bool Incumbent::may_believe() const {
  return probation_.is_over() && (key_.has_recalled() || events_.saw_the_promotion());
}

void Incumbent::conclude(const Result<Tenure>& tenure, const Renewal::Request& request) {
  silence_ = tenure ? "" : tenure.error().message;
  doubt_ = tenure ? doubt_of(*tenure, epoch_) : "";
  if (tenure && events_.leads()) key_.remember();
  if (tenure && doubt_.empty() && may_believe()) {
    renewal_.note(*tenure, request.asked_at);
    events_.on_word(request.asked_at + kLease);
    if (request.wants_lease) lease_.grant(request.asked_at);
  }
  const Nanos due_at = request.asked_at + renewal_interval(lease_.is_awaited(), env_.loop.random());
  timer_->set(std::max(due_at - env_.clock.boot(), 0ns));
  if (tenure && is_before(epoch_, tenure->epoch()) && rule_holds("the-witness-fences")) {
    events_.on_later_epoch(tenure->epoch());
  }
}

}  // namespace tidemark::witness
