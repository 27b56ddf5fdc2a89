// A lab's share of the machine: a number that fixes its addresses and the names of its namespaces
// and devices. A symbolic link under /run claims it for one folder, atomically, before anything
// else is made. So labs never collide, and `down` finds all that a failed `up` left.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "lab/files.h"

namespace tidemark::lab {

enum class Site { kEast, kWest };
inline constexpr std::array kSites{Site::kEast, Site::kWest};
constexpr Site other(Site site) { return site == Site::kEast ? Site::kWest : Site::kEast; }
inline std::string name_of(Site site) { return site == Site::kEast ? "east" : "west"; }

class Slot {
 public:
  static constexpr int kMembersPerSite = 2000;

  // Takes the first free slot whose addresses no route of the host covers.
  static Result<Slot> claim(const Path& dir);
  static std::optional<Slot> of(const Path& dir);
  void release() const;

  // For what must not outlive the claim or a reboot: process records, and short socket paths.
  Path run_folder() const;
  Path record_folder() const { return run_folder() / "processes"; }

  std::string namespace_name(Site site) const;
  Path namespace_path(Site site) const { return Path("/run/netns") / namespace_name(site); }
  std::string host_device(Site site) const;

  // The two ends of the cable between the host and a site.
  std::string host_address(Site site) const { return address(site, 1); }
  std::string gateway_address(Site site) const { return address(site, 2); }
  std::string member_subnet(Site site) const { return address(site, kMemberOffset) + "/21"; }
  std::string member_address(Site site, int index) const {
    return address(site, kMemberOffset + 1 + index);
  }

 private:
  static constexpr std::uint32_t kMemberOffset = 2048;
  explicit Slot(int number) : number_(number) {}
  std::uint32_t base() const;
  std::string address(Site site, std::uint32_t offset) const;
  Path claim_path() const;
  int number_;
};

}  // namespace tidemark::lab
