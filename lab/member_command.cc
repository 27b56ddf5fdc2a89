// The commands that act on nodes, etcd members or whole sites, and ps, which lists them.
#include "lab/commands.h"
#include "lab/disks.h"
#include "lab/network.h"

namespace tidemark::lab {
namespace {

Status list_members(const Lab& lab, bool as_json) {
  nlohmann::json all;
  for (const Member& member : lab.layout().active()) {
    const auto process = lab.process_of(member);
    const char* state = !process ? "down" : process->paused() ? "paused" : "running";
    all[member.name] = {{"state", state},
                        {"pid", process ? nlohmann::json(process->pid()) : nlohmann::json()},
                        {"address", member.address},
                        {"port", member.port()},
                        {"data_dir", lab.layout().data_of(member).string()}};
    if (as_json) continue;
    fmt::print("{:<13} {:<8} {:<21} {}\n", member.name, state, member.endpoint(),
               process ? std::to_string(process->pid()) : "-");
  }
  if (as_json) fmt::print("{}\n", all.dump(2));
  return {};
}

}  // namespace

void add_member_commands(CLI::App& app) {
  add_member_command(app, "kill", "End members with SIGKILL", &Lab::kill);
  add_member_command(app, "power-cut", "Kill members; nodes lose what they had not synced",
                     &Lab::power_cut);
  add_member_command(app, "stop", "End members with SIGTERM", &Lab::stop);
  add_member_command(app, "start", "Start members that are not running", &Lab::start);
  add_member_command(app, "pause", "Freeze members with SIGSTOP", &Lab::pause);
  add_member_command(app, "resume", "Let paused members go on", &Lab::resume);
  add_member_command(app, "wipe", "Kill members and empty their disks", &Lab::wipe);
  add_member_command(app, "snapshot", "Copy members' disks, for roll-back", &Lab::snapshot);
  add_member_command(app, "roll-back", "Kill members and give them their old disks",
                     &Lab::roll_back);
  add_member_command(
      app, "fill", "Use up the free space of nodes' disks",
      [](const Lab& lab, const Members& members) { return set_full(lab.layout(), members, true); });
  add_member_command(app, "free", "Undo fill", [](const Lab& lab, const Members& members) {
    return set_full(lab.layout(), members, false);
  });
  add_member_command(app, "isolate", "Silently drop the members' traffic, all but NBD",
                     [](const Lab& lab, const Members& members) {
                       return set_isolated(lab.layout().slot, members, true);
                     });
  add_member_command(app, "reconnect", "Undo isolate", [](const Lab& lab, const Members& members) {
    return set_isolated(lab.layout().slot, members, false);
  });

  const auto as_json = std::make_shared<bool>();
  add_lab_command(app, "ps", "List the members, with their states, addresses and pids",
                  [as_json](const Lab& lab) { return list_members(lab, *as_json); })
      ->add_flag("--json", *as_json, "For scripts");
}

}  // namespace tidemark::lab
