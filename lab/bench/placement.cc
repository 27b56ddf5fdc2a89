#include "bench/placement.h"

#include <sched.h>

namespace tidemark::bench {
namespace {

void move_to(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace

Cores allowed_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

OnCores::OnCores(const Cores& cores) { move_to(cores); }
OnCores::~OnCores() { move_to(before_); }

CorePlan::CorePlan(const Cores& all, const lab::Options& lab)
    : nodes(lab.hosts + lab.standby_nodes, all),
      services(all),
      load(all),
      needed(nodes.size() + 3),
      is_shared(all.size() < needed) {
  if (is_shared) return;
  const std::size_t share = all.size() / needed;
  const auto take = [&](std::size_t count) {
    Cores taken(load.end() - static_cast<std::ptrdiff_t>(count), load.end());
    load.resize(load.size() - count);
    return taken;
  };
  for (Cores& node : nodes) node = take(&node == &nodes.front() ? 2 * share : share);
  services = take(share);
}

Result<lab::Lab> start_apart(const lab::Path& memory, const lab::Path& disk, lab::Site site,
                             const lab::Options& options, const CorePlan& plan) {
  const OnCores services(plan.services);
  auto lab = lab::Lab::create(memory, options);
  TRY(lab);
  const lab::Layout& layout = lab->layout();
  const lab::Path measured = layout.data_of(layout.nodes_of(site).front());
  if (!exists(measured)) create_directory_symlink(disk, measured);  // Or it has a disk of its own.
  lab::Members nodes;
  lab::Members etcd;
  for (const lab::Member& member : layout.active()) {
    (member.is_node() ? nodes : etcd).push_back(member);
  }
  TRY(lab->start(etcd));
  // The measured host starts last, so that like most hosts it does not lead.
  for (std::size_t node = nodes.size(); node-- > 0;) {
    const OnCores own(plan.nodes[node]);
    TRY(lab->start({nodes[node]}));
  }
  return lab;
}

}  // namespace tidemark::bench
