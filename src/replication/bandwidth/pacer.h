// The leader's side of pacing: gathers the shards' demands and grants them shares of the link.
// A shard that moves nothing with its share, as on a hung disk, counts as idle until it does.
// Pacing affects only speed, never the image, so it needs no agreement on who leads.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "bandwidth/bandwidth.pb.h"
#include "bandwidth/link_window.h"
#include "bandwidth/share.h"
#include "bandwidth/uptake.h"
#include "wire/callers.h"

namespace tidemark::bandwidth {

inline constexpr const char* kService = "pace";

// A large group reports and is answered less often, so that one core can lead it.
constexpr std::int64_t slowdown(std::size_t shards) {
  return 1 + static_cast<std::int64_t>(shards) / 100;
}

class Pacer {
 public:
  Pacer(env::Env env, std::set<std::string> site_nodes, std::set<std::string> shards,
        std::uint64_t configured_cap);

 private:
  struct Member {
    wire::CallerId caller{};
    Demand demand;
    Uptake uptake;
    std::optional<Share> granted;
    Nanos moved_at{};  // Or had no use for the link, or no share to speak of.
    bool is_stuck = false;

    void note_progress(bool has_delivered, Nanos now);
  };

  void on_demands(wire::CallerId caller, const proto::Demands& demands);
  std::vector<Nanos> fresh_round_trips() const;  // Sorted.
  std::vector<Demand> usable_demands(std::span<const Nanos> round_trips);
  bool are_rates_due() const;
  void grant();
  void read_cap();

  env::Env env_;
  std::set<std::string> site_nodes_;
  std::set<std::string> shards_;
  std::uint64_t configured_cap_;
  std::uint64_t cap_;
  Nanos rated_at_{};
  bool must_rate_ = true;  // The cap has changed since.
  bool has_asked_for_cap_ = false;
  env::Revision unknown_cap_{};  // The last one that was logged.
  std::map<std::string, Member> members_;
  LinkWindow link_;
  std::unique_ptr<env::Timer> grant_timer_;
  std::unique_ptr<env::Timer> cap_timer_;
  wire::Callers<proto::Demands> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::bandwidth
