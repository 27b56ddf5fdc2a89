#include "witness/sentinel.h"

#include "base/rules.h"

namespace tidemark::witness {
namespace {

constexpr Nanos kLeadersInterval = 250ms;
constexpr Nanos kInterval = 1s;
constexpr Nanos kLeastPatience = 3s;  // A live source's renewals can be 2 s apart.
// The first may be from before the witness was emptied, and the second have been under way then.
constexpr int kCommitsToFound = 3;

}  // namespace

Sentinel::Sentinel(env::Env env, const config::Config& config, Events events)
    : env_(env), config_(config), events_(std::move(events)) {
  timer_->set(0ns);
}

void Sentinel::look() {
  timer_->set(events_.leads() ? kLeadersInterval : kInterval);
  commits_.note(committed(), env_.clock.boot());
  if (!awaits_witness_) look_at_witness();
  if (!awaits_own_ && (config_.failover.promote_after || events_.leads())) look_at_own_etcd();
}

void Sentinel::look_at_witness() {
  awaits_witness_ = true;
  witness_.recall();
  witness_.change(epoch(), std::bind_front(&Sentinel::tend, this), [this](Result<Tenure> tenure) {
    awaits_witness_ = false;
    silence_ = tenure ? "" : tenure.error().message;
    if (!tenure) return;
    at_witness_ = std::move(*tenure);
    witness_renewals_.note(at_witness_.renewals(), env_.clock.boot());
    if (events_.leads()) witness_.remember();
  });
}

// A commit takes a copy of every shard, and so shows that the site has not been promoted.
Result<Tenure> Sentinel::tend(Tenure tenure) {
  const bool has_committed = std::exchange(last_cut_, committed()) < committed();
  commits_unfounded_ = is_evidence(tenure) ? 0 : commits_unfounded_ + (has_committed ? 1 : 0);
  if (!events_.leads() || is_before(epoch(), tenure.epoch())) return tenure;
  tenure = after_commit(std::move(tenure), committed());
  const bool never_had_an_image = epoch().number() == 1 && committed() == 0;
  const bool is_standby = never_had_an_image ||
                          (has_committed && commits_unfounded_ >= kCommitsToFound) ||
                          !rule_holds("only-commits-found-the-witness");
  return is_standby && !is_evidence(tenure) ? witness_.founded(std::move(tenure)) : tenure;
}

// A stale reading does no harm, since a refusal checks it.
void Sentinel::look_at_own_etcd() {
  awaits_own_ = true;
  env_.etcd.get(kStandbyKey, lifetime_.guard([this](const Result<env::Entry>& entry) {
    awaits_own_ = false;
    if (!entry) return;
    const auto stored = wire::parse_value<Tenure>(kStandbyKey, *entry, kFormat);
    if (!stored) return;
    at_standby_ = raised_to(*stored, epoch());
    own_renewals_.note(at_standby_.renewals(), env_.clock.boot());
    if (at_standby_.announced_until_cut() == 0 || !events_.leads()) return;
    awaits_own_ = true;
    auto withdraw = [this](const Tenure& tenure) {
      return is_before(epoch(), tenure.epoch()) ? tenure : after_commit(tenure, committed());
    };
    own_.change(epoch(), withdraw, [this](const Result<Tenure>&) { awaits_own_ = false; });
  }));
}

Nanos Sentinel::patience() const {
  return std::max(config_.failover.promote_after.value_or(0ns), kLeastPatience);
}

bool Sentinel::has_seen_life() const {
  return std::max({witness_renewals_.moved_at(), own_renewals_.moved_at(), commits_.moved_at()}) >
         env_.clock.boot() - patience();
}

std::optional<Silence> Sentinel::source_silence() const {
  const Nanos now = env_.clock.boot();
  const Nanos since = std::max(witness_renewals_.since(now), own_renewals_.since(now));
  if (now - std::max(since, commits_.since(now)) < patience()) return std::nullopt;
  return Silence{std::max(witness_renewals_.first_seen_at(), own_renewals_.first_seen_at()),
                 at_witness_.renewals(), at_standby_.renewals()};
}

std::string Sentinel::doubt() const {
  return silence_.empty() ? doubt_of(at_witness_, epoch()) : "";
}

std::string Sentinel::bar() const {
  if (!silence_.empty()) return "the witness does not answer";
  if (!is_evidence(at_witness_) || !witness_.has_recalled())
    return "the witness does not count yet";
  for (const auto& [tenure, place] :
       {std::pair(&at_witness_, "witness"), {&at_standby_, "standby"}}) {
    const auto unbound = unbound_of(*tenure, config_.nodes_of(epoch().source_site()));
    if (unbound.empty()) continue;
    return fmt::format(
        "{} has not told the {} that it answers only under a lease. Start it, let it reach both, "
        "and run `tidemark reload`",
        unbound.front(), place);
  }
  return "";
}

}  // namespace tidemark::witness
