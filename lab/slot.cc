#include "lab/slot.h"

#include <arpa/inet.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "lab/process.h"

namespace tidemark::lab {
namespace {

constexpr std::string_view kClaims = "/run/tidemark-lab";
constexpr std::uint32_t kSiteSize = 4096;
constexpr std::uint32_t kSlotSize = 2 * kSiteSize;

// Two private ranges, since a host may route all of one: 10.192.0.0/10, then 172.24.0.0/13.
constexpr std::uint32_t kFirstRange = 0x0AC00000;
constexpr std::uint32_t kSecondRange = 0xAC180000;
constexpr int kFirstRangeSlots = 512;
constexpr int kSlots = kFirstRangeSlots + 64;

struct Range {
  std::uint64_t begin;
  std::uint64_t end;
};

Result<std::vector<Range>> routed_ranges() {
  const auto routes = run({{"ip", "-4", "-json", "route", "show", "table", "all"}});
  TRY(routes);
  std::vector<Range> ranges;
  for (const auto& route : nlohmann::json::parse(*routes)) {
    const auto destination = route.at("dst").get<std::string>();
    const auto slash = destination.find('/');
    const int prefix = slash == std::string::npos ? 32 : std::stoi(destination.substr(slash + 1));
    in_addr address{};
    // Default routes, also in the two halves that a VPN makes of them, claim nothing.
    if (prefix < 8 || ::inet_aton(destination.substr(0, slash).c_str(), &address) == 0) continue;
    const std::uint64_t begin = ntohl(address.s_addr);
    ranges.push_back({begin, begin + (1ULL << (32 - prefix))});
  }
  return ranges;
}

}  // namespace

Result<Slot> Slot::claim(const Path& dir) {
  const auto routed = routed_ranges();
  TRY(routed);
  std::filesystem::create_directories(kClaims);
  for (int number = 0; number < kSlots; ++number) {
    const Slot slot(number);
    const auto overlaps = [&](Range range) {
      return range.begin < slot.base() + kSlotSize && slot.base() < range.end;
    };
    if (std::ranges::any_of(*routed, overlaps)) continue;
    if (::symlink(dir.c_str(), slot.claim_path().c_str()) == 0) return slot;
    if (errno != EEXIST) return os::cannot("create", slot.claim_path().string());
  }
  return fail("other labs (see {}) or the host's routes take all the addresses that a lab may use",
              kClaims);
}

std::optional<Slot> Slot::of(const Path& dir) {
  for (int number = 0; number < kSlots; ++number) {
    std::error_code unclaimed;
    const Slot slot(number);
    if (std::filesystem::read_symlink(slot.claim_path(), unclaimed) == dir) return slot;
  }
  return std::nullopt;
}

void Slot::release() const {
  std::filesystem::remove_all(run_folder());
  std::filesystem::remove(claim_path());
}

Path Slot::claim_path() const { return fmt::format("{}/{}.claim", kClaims, number_); }
Path Slot::run_folder() const { return fmt::format("{}/{}", kClaims, number_); }

std::string Slot::namespace_name(Site site) const {
  return fmt::format("tidemark{}-{}", number_, name_of(site));
}

std::string Slot::host_device(Site site) const {
  return fmt::format("tm{}-{}", number_, name_of(site));
}

std::uint32_t Slot::base() const {
  return number_ < kFirstRangeSlots ? kFirstRange + number_ * kSlotSize
                                    : kSecondRange + (number_ - kFirstRangeSlots) * kSlotSize;
}

std::string Slot::address(Site site, std::uint32_t offset) const {
  const std::uint32_t value = base() + std::to_underlying(site) * kSiteSize + offset;
  return fmt::format("{}.{}.{}.{}", value >> 24, (value >> 16) & 255, (value >> 8) & 255,
                     value & 255);
}

}  // namespace tidemark::lab
