#include "status/lag.h"

#include <algorithm>
#include <vector>

namespace tidemark::status {
namespace {
// Nodes hear of a commit, and are asked, at slightly different times.
constexpr std::uint64_t kMostCutsBehind = 8;

Nanos least_that_stands(std::span<const LagFigure> figures) {
  const LagFigure& least = *std::ranges::min_element(figures, {}, &LagFigure::lag);
  auto least_without = [&](auto is_suspect) {
    std::optional<Nanos> other;
    for (const LagFigure& figure : figures) {
      if (is_suspect(figure)) continue;
      if (figure.cut + kMostCutsBehind < least.cut) continue;
      other = std::min(other.value_or(Nanos::max()), figure.lag);
    }
    return other.value_or(least.lag);
  };
  auto of_node = [](std::string_view node) {
    return [node](const LagFigure& one) { return one.dated_by == node || one.told_by == node; };
  };
  auto of_machine = [&](const LagFigure& one) { return one.dated_on == least.dated_on; };
  return std::max({least_without(of_node(least.dated_by)), least_without(of_node(least.told_by)),
                   least_without(of_machine)});
}

}  // namespace

std::optional<Nanos> site_lag(std::span<const LagFigure> figures) {
  std::vector<LagFigure> sound(figures.begin(), figures.end());
  std::erase_if(sound, [](const LagFigure& one) { return one.spans_a_jump; });
  if (sound.empty()) return std::nullopt;
  return std::max(least_that_stands(figures), least_that_stands(sound));
}

}  // namespace tidemark::status
