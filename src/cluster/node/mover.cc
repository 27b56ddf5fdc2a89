#include "node/mover.h"

#include <set>

namespace tidemark::node {
namespace {

using group::Roster;

constexpr Nanos kTick = 200ms;
constexpr Nanos kAnswerPatience = 1s;
constexpr Nanos kPatience = 10s;  // A node that only restarts is back by then.

auto route_of(const config::Config& config, const Roster& roster) {
  return std::tuple(config::seats_of(config.shards.at(roster.shard()), roster.site()).stayer,
                    roster.leaver(), roster.joiner());
}

}  // namespace

Mover::Mover(env::Env env, const config::Config& config, std::string site, group::RosterBook& book,
             Events events)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      book_(book),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { tick(); })) {
  timer_->set(0ns);
}

std::vector<Roster> Mover::under_way() const {
  std::vector<Roster> moves;
  for (const Roster& roster : book_.all().all()) {
    const auto shard = config_.shards.find(roster.shard());
    if (roster.site() != site_ || shard == config_.shards.end()) continue;
    const config::Seats& seats = config::seats_of(shard->second, site_);
    if (!seats.extra.empty() && seats.version == group::version_of(roster)) moves.push_back(roster);
  }
  return moves;
}

void Mover::tick() {
  timer_->set(kTick);
  events_.on_tick();
  overrule();
  const bool leads = events_.leads();
  if (leads) spread();
  if (is_busy_) return;
  std::set<std::string> nodes;
  for (const Roster& roster : leads ? under_way() : std::vector<Roster>{}) {
    nodes.insert(roster.members().begin(), roster.members().end());
    nodes.insert(roster.joiner());
  }
  if (!std::ranges::equal(nodes, surveyed_)) {
    surveyed_.assign(nodes.begin(), nodes.end());
    survey_.emplace(env_, surveyed_, events_.record());
  }
  if (nodes.empty()) return patient_since_.clear();
  is_busy_ = true;
  survey_->learn(events_.record());
  survey_->ask({}, kAnswerPatience, std::bind_front(&Mover::on_answers, this));
}

// A promotion may choose the leaver just as its move ends. That is a fact, and needs no leader.
void Mover::overrule() {
  const wire::Epoch& epoch = events_.record().epoch();
  group::Rosters undone;
  for (const Roster& roster : book_.all().all()) {
    const auto leaver = config_.nodes.find(roster.leaver());
    if (roster.stage() != Roster::DONE || leaver == config_.nodes.end() ||
        !group::is_overtaken(config_, epoch, roster) ||
        config_.has_copy_on(roster.shard(), leaver->second)) {
      continue;
    }
    (*undone.add_all() = roster).set_stage(Roster::UNDONE);
  }
  if (!undone.all().empty()) book_.learn(undone);
}

// A node that this misses hears of it from its peers, as the other site does.
void Mover::spread() {
  if (std::exchange(spread_, book_.checksum()) == book_.checksum()) return;
  group::proto::Request request = book_.plain_request();
  request.set_rosters(book_.news().SerializeAsString());
  if (!lines_) lines_.emplace(env_);
  lines_->ask(config_.nodes_of(site_), request, {.in_all = kAnswerPatience},
              [](const group::Replies&) {});
}

void Mover::on_answers(const status::Answers& answers) {
  const Nanos now = env_.clock.steady();
  const auto before = std::exchange(patient_since_, {});
  std::vector<Roster> steps;
  std::set<std::tuple<std::string, std::string, std::string>> unfilled, undone;
  for (Roster& roster : under_way()) {
    // A move that began meanwhile was not asked about.
    const bool is_asked = std::ranges::binary_search(surveyed_, roster.joiner());
    status::Step step = is_asked ? status::next_step(config_, roster, answers) : status::Step{};
    if (const std::pair id(roster.shard(), group::version_of(roster)); step.needs_patience) {
      const Nanos since = patient_since_[id] = before.contains(id) ? before.at(id) : now;
      if (now - since < kPatience) step.next.reset();
    }
    if (step.next != Roster::SWITCHED && roster.stage() == Roster::FILLING &&
        (!step.next || roster.is_unasked())) {
      unfilled.insert(route_of(config_, roster));
    }
    if (step.next == Roster::UNDONE && roster.is_unasked())
      undone.insert(route_of(config_, roster));
    if (!step.next) continue;
    if (step.next == Roster::UNDONE) {
      env_.log.warn("{}: its move from {} to {} is undone, as {}", roster.shard(), roster.leaver(),
                    roster.joiner(), step.reason);
    }
    roster.set_stage(*step.next);
    steps.push_back(std::move(roster));
  }
  // Shards that share a database must keep the same heir.
  std::erase_if(steps, [&](const Roster& roster) {
    return roster.stage() == Roster::SWITCHED && unfilled.contains(route_of(config_, roster));
  });
  for (Roster& roster : under_way()) {
    if (roster.stage() != Roster::FILLING || !roster.is_unasked() ||
        !undone.contains(route_of(config_, roster))) {
      continue;
    }
    roster.set_stage(Roster::UNDONE);
    steps.push_back(std::move(roster));
  }
  steps.empty() || !events_.leads() ? void(is_busy_ = false) : take(std::move(steps));
}

void Mover::take(std::vector<Roster> steps) {
  auto edit = [steps, judged = book_.all()](
                  group::Rosters stored) -> Result<std::optional<group::Rosters>> {
    bool has_changed = false;
    for (const Roster& next : steps) {
      const Roster* present = group::find_roster(stored, next.site(), next.shard());
      if (present != nullptr &&
          group::outranks(*present, *group::find_roster(judged, next.site(), next.shard()))) {
        continue;
      }
      has_changed |= group::raise(stored, next);
    }
    return has_changed ? std::optional(std::move(stored)) : std::nullopt;
  };
  key_.change(std::move(edit), [this, steps = std::move(steps)](const Status& changed) {
    is_busy_ = false;
    if (!changed) return;
    for (const Roster& step : steps) {
      const Roster* stored = group::find_roster(key_.value(), step.site(), step.shard());
      if (step.stage() >= Roster::DONE && !group::outranks(*stored, step)) events_.on_end(step);
    }
    book_.learn(key_.value());
  });
}

}  // namespace tidemark::node
