#include "bandwidth/share.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidemark::bandwidth {
namespace {

constexpr double kFirstStepBytes = 256 * kKiB;
// Under a cap, these two keep an idle shard's cuts moving.
constexpr double kIdleBytesPerSecond = 4 * kKiB;
constexpr double kReservedShare = 0.01;
constexpr double kHalvingLeadCuts = 8;  // A shard this far ahead gets half as much.
constexpr double kMostHalvings = 60;
constexpr std::uint64_t kLeastFreeWindowBytes = 128 * kKiB;
constexpr std::uint64_t kLeastWindowBytes = 1 * kKiB;  // Any window admits a whole batch.

struct Claim {
  double weight = 0;
  double wanted = 0;
  double taken = 0;
};

std::vector<Claim> claims_of(const std::vector<Demand>& demands) {
  std::uint64_t oldest = UINT64_MAX;
  for (const Demand& demand : demands) {
    if (demand.waiting_bytes > 0) oldest = std::min(oldest, demand.next_cut);
  }
  std::vector<Claim> claims;
  claims.reserve(demands.size());
  for (const Demand& demand : demands) {
    const auto lead = static_cast<double>(demand.next_cut - std::min(oldest, demand.next_cut));
    const auto waiting = static_cast<double>(demand.waiting_bytes);
    const auto in_flight = static_cast<double>(demand.in_flight_bytes);
    // Growth is bounded, so that a shard that cannot use a window does not keep it from the others.
    claims.push_back(
        {(1 + waiting + in_flight) * std::exp2(-std::min(lead / kHalvingLeadCuts, kMostHalvings)),
         in_flight + std::min(waiting, in_flight + kFirstStepBytes)});
  }
  return claims;
}

// Divides `bytes` by weight, but gives no claim more than it wants. Returns what was taken.
double fill(std::vector<Claim>& claims, double bytes) {
  std::vector<Claim*> order;
  order.reserve(claims.size());
  for (Claim& claim : claims) order.push_back(&claim);
  std::ranges::sort(order, {}, [](const Claim* claim) {
    return std::pair(claim->wanted / claim->weight, claim);
  });
  // Summed from the end, since subtracting a large weight would lose the small ones.
  std::vector<double> weight_from(order.size() + 1);
  for (std::size_t i = order.size(); i-- > 0;)
    weight_from[i] = weight_from[i + 1] + order[i]->weight;
  double taken = 0;
  for (std::size_t i = 0; i < order.size(); ++i) {
    const double part = std::max(0.0, bytes - taken) * order[i]->weight / weight_from[i];
    taken += order[i]->taken = std::min(order[i]->wanted, part);
  }
  return taken;
}

bool is_near(std::uint64_t a, std::uint64_t b) {
  return std::max(a, b) - std::min(a, b) <= std::max(a, b) / 16;
}

}  // namespace

std::vector<Share> share_out(const std::vector<Demand>& demands, std::uint64_t link_window_bytes,
                             std::uint64_t cap) {
  std::vector<Claim> claims = claims_of(demands);
  const double taken = fill(claims, static_cast<double>(link_window_bytes));
  const bool has_room = taken + 1 < static_cast<double>(link_window_bytes);
  std::vector<Share> shares;
  shares.reserve(claims.size());
  for (const Claim& claim : claims) {
    Share& share = shares.emplace_back(static_cast<std::uint64_t>(claim.taken));
    if (has_room) {  // Rounded, so that a link with room needs few grants.
      share.window_bytes = std::bit_ceil(std::max(
          {kLeastFreeWindowBytes, 2 * share.window_bytes, link_window_bytes / claims.size()}));
    } else if (claim.taken == claim.wanted) {  // Room to start on what it writes next.
      share.window_bytes += kLeastWindowBytes;
    } else if (share.window_bytes < kLeastWindowBytes) {
      share.window_bytes = 0;
    }
  }
  if (cap == 0) return shares;

  // Rates go to the oldest first too, as far as they can use them.
  for (std::size_t i = 0; i < claims.size(); ++i) {
    claims[i].wanted = demands[i].usable_bytes_per_second;
  }
  const double spare =
      static_cast<double>(cap) - fill(claims, (1 - kReservedShare) * static_cast<double>(cap));
  // A shard's load varies by the root of its size.
  auto need_for_spare = [](const Claim& claim) {
    return std::sqrt(claim.taken + kIdleBytesPerSecond);
  };
  double all = 0;
  for (const Claim& claim : claims) all += need_for_spare(claim);
  for (std::size_t i = 0; i < claims.size(); ++i) {
    const double rate = claims[i].taken + spare * need_for_spare(claims[i]) / all;
    shares[i].bytes_per_second = 1 + static_cast<std::uint64_t>(rate);
  }
  return shares;
}

bool is_worth_granting(const Share& granted, const Share& next) {
  return next.is_open != granted.is_open || next.is_nearly_full != granted.is_nearly_full ||
         !is_near(granted.window_bytes, next.window_bytes);
}

}  // namespace tidemark::bandwidth
