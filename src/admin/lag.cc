#include "admin/lag.h"

#include <algorithm>

namespace tidemark::admin {
namespace {
// Nodes hear of a commit, and are asked, at slightly different times.
constexpr std::uint64_t kMostCutsBehind = 8;
}  // namespace

std::optional<Nanos> site_lag(std::span<const LagFigure> figures) {
  if (figures.empty()) return std::nullopt;
  const LagFigure& least = *std::ranges::min_element(figures, {}, &LagFigure::lag);
  auto least_without = [&](std::string_view host) {
    std::optional<Nanos> other;
    for (const LagFigure& figure : figures) {
      if (figure.dated_by == host || figure.told_by == host) continue;
      if (figure.cut + kMostCutsBehind < least.cut) continue;
      other = std::min(other.value_or(Nanos::max()), figure.lag);
    }
    return other.value_or(least.lag);
  };
  return std::max(least_without(least.dated_by), least_without(least.told_by));
}

}  // namespace tidemark::admin
