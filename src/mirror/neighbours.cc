#include "mirror/neighbours.h"

#include <algorithm>

namespace tidemark::mirror {
namespace {

constexpr std::size_t kNeighbours = 2;
// Of the 1 ms that replication may add to a write.
constexpr Nanos kLongestRoundTrip = 700us;
// One answer is enough, and messages cost more than their bytes. If the first neighbour hangs, a
// write waits this much longer, and the other then goes first.
constexpr Nanos kBatchDelay = 8ms;
constexpr std::uint64_t kBatchBytes = 128 * kKiB;  // So that the smallest journal still has them.
constexpr Nanos kShunAfterFailure = 1s;
constexpr Nanos kShunIfSlow = 10s;

}  // namespace

Neighbours::Neighbours(env::Env env, store::Store& store, Options options,
                       std::function<void()> on_change)
    : env_(env),
      options_(std::move(options)),
      on_change_(std::move(on_change)),
      source_(store),
      batch_timer_(env.loop.timer([this] {
        for (const auto& link : links_) link->pump();
      })) {}

std::string Neighbours::obstacle() const {
  if (options_.mode == config::Mirrors::kOff) return "replication.mirrors is \"off\"";
  if (options_.candidates.empty()) return "the site has no other node";
  if (options_.mode == config::Mirrors::kAuto && options_.candidates.size() < kNeighbours) {
    return "the site has only one other node (set replication.mirrors to \"on\" to use it)";
  }
  if (is_too_costly()) {
    return "waiting for neighbours made writes over 1 ms slower (set replication.mirrors to \"on\" "
           "to accept that)";
  }
  return "";
}

bool Neighbours::is_too_costly() const {
  return options_.mode == config::Mirrors::kAuto && toll_.is_too_high(env_.clock.steady());
}

bool Neighbours::is_shunned(const std::string& node) const {
  const auto until = shunned_until_.find(node);
  return until != shunned_until_.end() && env_.clock.steady() < until->second;
}

std::shared_ptr<Link> Neighbours::link_to(const std::string& node) const {
  const auto link = std::ranges::find(links_, node, [](auto& one) { return one->name().node(); });
  return link == links_.end() ? nullptr : *link;
}

std::vector<std::string> Neighbours::wanted_nodes() const {
  std::vector<std::string> nodes;
  for (const std::string& node : options_.candidates) {
    if (!is_shunned(node)) nodes.push_back(node);
    if (nodes.size() == kNeighbours) break;
  }
  return nodes;
}

void Neighbours::note_failures() {
  for (const auto& link : links_) {
    const std::string& node = link->name().node();
    if (link->is_too_slow()) {
      shunned_until_[node] = env_.clock.steady() + kShunIfSlow;
      last_failure_ = fmt::format(
          "the round trip to {} is over {} us (set replication.mirrors to \"on\" to accept that)",
          node, kLongestRoundTrip / 1us);
    } else if (!link->is_open()) {
      shunned_until_[node] = env_.clock.steady() + kShunAfterFailure;
      last_failure_ = fmt::format("its neighbour {} failed ({})", node, link->problem());
    }
  }
}

void Neighbours::tend(std::optional<Lsn> begin, const Links& needed) {
  note_failures();
  const auto wanted = begin && obstacle().empty() ? wanted_nodes() : std::vector<std::string>{};
  std::erase_if(links_, [&](const auto& link) {
    if (std::ranges::count(needed, link) + std::ranges::count(wanted, link->name().node()) == 0) {
      link->close({"it is not needed"});
    }
    return !link->is_open();
  });
  const Nanos longest = options_.mode == config::Mirrors::kOn ? Nanos::max() : kLongestRoundTrip;
  for (const std::string& node : wanted) {
    const auto link = link_to(node);
    if (!link) {
      links_.push_back(std::make_shared<Link>(env_, source_, options_.shard, node, longest, [this] {
        feed();
        on_change_();
      }));
    } else if (link->awaits_begin() && *begin >= source_.store().tail()) {
      link->begin_at(*begin);
      link->pump();
    }
  }
}

void Neighbours::close_all(const Error& reason) {
  for (const auto& link : std::exchange(links_, {})) link->close(reason);
}

void Neighbours::tick() {
  for (const auto& link : links_) link->tick();
}

void Neighbours::pump(Lsn trim) {
  source_.set_trim(trim);
  feed();
}

// One exchange at a time, so that messages grow instead of multiplying when the nodes are busy.
void Neighbours::feed() {
  if (links_.empty()) return;
  Link& first = **std::ranges::max_element(
      links_, {}, [](const auto& link) { return std::pair(link->is_live(), link->end()); });
  const store::Store& store = source_.store();
  if (exchange_ && first.end() >= exchange_->until) {
    const Nanos now = env_.clock.steady();
    toll_.add(now - std::exchange(exchange_, std::nullopt)->began, now);
  }
  const bool is_asked =
      exchange_ && first.is_live() && first.unsent_bytes() <= store.written() - exchange_->until;
  if (!is_asked) {
    // A neighbour's end moves only with whole writes.
    if (first.is_live() && first.unsent_bytes() > 0 && store.written() == store.head()) {
      exchange_ = {store.written(), env_.clock.steady()};
    }
    first.pump();
  }
  for (const auto& link : links_) {
    if (link->unsent_bytes() >= kBatchBytes) link->pump();
    if (link->unsent_bytes() > 0 && !batch_timer_->is_set()) batch_timer_->set(kBatchDelay);
  }
}

Links Neighbours::best() const {
  if (!obstacle().empty()) return {};
  Links best;
  for (const std::string& node : options_.candidates) {
    const auto link = link_to(node);
    if (link && link->is_live() && !link->is_too_slow()) best.push_back(link);
    if (best.size() == kNeighbours) return best;
  }
  const bool is_site_small = options_.candidates.size() < kNeighbours;
  return is_site_small ? best : Links{};
}

}  // namespace tidemark::mirror
