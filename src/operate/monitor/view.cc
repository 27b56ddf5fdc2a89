#include "monitor/view.h"

#include <algorithm>

namespace tidemark::monitor {
namespace {

constexpr Nanos kShelfLife = 10s;
constexpr Nanos kLeastStep = 1500ms;
constexpr Nanos kMemory = 1h;
constexpr std::size_t kLookouts = 2;

std::vector<std::optional<Nanos>*> lags_of(status::Outlook& outlook) {
  std::vector lags{&outlook.here.lag, &outlook.here.second_copy_lag, &outlook.unconfirmed_lag};
  if (outlook.here.newest) lags.push_back(&outlook.here.newest->lag);
  return lags;
}

}  // namespace

View View::aged_to(Nanos time) const {
  View aged = *this;
  aged.now = time;
  if (!outlook) return aged;
  if (time - outlook->seen.here.answers->answered_at > kShelfLife) {
    aged.outlook.reset();
    return aged;
  }
  for (std::optional<Nanos>* lag : lags_of(*aged.outlook)) {
    if (*lag) **lag += time - now;
  }
  return aged;
}

void View::forget_lags() {
  if (!outlook) return;
  for (std::optional<Nanos>* lag : lags_of(*outlook)) lag->reset();
}

void Timeline::add(const status::Outlook& outlook) {
  const Point point{outlook.seen.here.answers->answered_at, outlook.here.lag, outlook.backlog_bytes,
                    outlook.progress.wire_rate};
  if (points_.empty() || point.at - points_.back().at >= kLeastStep) {
    points_.push_back(point);
  } else if (std::optional<Nanos>& lag = points_.back().lag; lag) {
    lag = point.lag ? std::max(lag, point.lag) : std::nullopt;  // A step shows its worst.
  }
  while (point.at - points_.front().at > kMemory) points_.pop_front();
}

std::vector<std::string> lookouts_of(const config::Config& config, const std::string& site) {
  std::vector<std::string> nodes = config.nodes_of(site);
  std::erase_if(nodes, [&](const auto& node) { return !config.nodes.at(node).http_address; });
  if (nodes.empty()) return nodes;
  const std::string& rack = config.nodes.at(nodes.front()).rack;
  std::stable_partition(nodes.begin() + 1, nodes.end(), [&](const std::string& node) {
    return rack.empty() || config.nodes.at(node).rack != rack;
  });
  nodes.resize(std::min(nodes.size(), kLookouts));
  return nodes;
}

}  // namespace tidemark::monitor
