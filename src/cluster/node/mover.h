// Carries the site's moves of copies through, while its node leads; see status/next_step.h. All
// that it knows is in the rosters, so a new leader carries on. Each step is a swap in etcd, so two
// leaders cannot take different ones. Loop thread only.
#pragma once

#include "group/lines.h"
#include "group/roster_book.h"
#include "status/next_step.h"
#include "wire/register.h"

namespace tidemark::node {

class Mover {
 public:
  // None may destroy it.
  struct Events {
    std::function<const wire::SiteRecord&()> record;
    std::function<bool()> leads;
    Callback<> on_tick;                     // Several times a second, whether it leads or not.
    Callback<const group::Roster&> on_end;  // This node has ended that move.
  };

  // The references outlive it.
  Mover(env::Env env, const config::Config& config, std::string site, group::RosterBook& book,
        Events events);

 private:
  void tick();
  void overrule();
  void spread();
  std::vector<group::Roster> under_way() const;
  void on_answers(const status::Answers& answers);
  void take(std::vector<group::Roster> steps);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  group::RosterBook& book_;
  Events events_;
  std::uint64_t spread_ = 0;  // The checksum of what it last told the site's nodes.
  std::optional<group::Lines> lines_;
  std::vector<std::string> surveyed_;
  std::optional<status::Survey> survey_;
  std::map<std::pair<std::string, std::uint64_t>, Nanos> patient_since_;  // By shard and version.
  wire::Register<group::Rosters> key_{env_.etcd, group::kRostersKey, group::kRostersFormat};
  bool is_busy_ = false;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
