// Starting, stopping and harming a lab's members.
#include <arpa/inet.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "lab/disks.h"
#include "lab/etcd.h"
#include "lab/lab.h"

namespace tidemark::lab {
namespace {

template <typename Predicate>
Members those(Members members, Predicate wanted) {
  std::erase_if(members, std::not_fn(wanted));
  return members;
}

bool goes_by(const Member& member, const std::string& name) {
  const std::string site = name_of(member.site);
  return name == member.name || name == site || name == "all" ||
         (name == site + "-etcd" && !member.is_node());
}

// The start of a listener's line in /proc/PID/net/tcp, which lists a whole namespace. Looking there
// also works for an isolated member, and leaves no failed handshake in its log.
std::string listener_entry(const Member& member) {
  return fmt::format("{:08X}:{:04X} 00000000:0000 0A", ::inet_addr(member.address.c_str()),
                     member.port());
}

}  // namespace

Result<Members> Lab::select(const std::vector<std::string>& names) const {
  const Members all = layout_.active();
  for (const auto& name : names) {
    if (std::ranges::none_of(all, [&](const Member& member) { return goes_by(member, name); })) {
      return fail("this lab has no node, etcd member or site named '{}'; `ps` lists them", name);
    }
  }
  return those(all, [&](const Member& member) {
    return std::ranges::any_of(names, [&](const auto& name) { return goes_by(member, name); });
  });
}

std::optional<Process> Lab::process_of(const Member& member) const {
  return Process::find(layout_.record_of(member.name));
}

std::vector<Process> Lab::processes_of(const Members& members) const {
  std::vector<Process> processes;
  for (const Member& member : members) {
    if (auto process = process_of(member)) processes.push_back(std::move(*process));
  }
  return processes;
}

Status Lab::check_running(const Members& members) const {
  for (const Member& member : members) {
    if (process_of(member)) continue;
    const Path log = layout_.log_of(member.name);
    return fail("{} is not running. The end of {}:{}", member.name, log.string(),
                last_lines(log, 20));
  }
  return {};
}

Status Lab::launch(const Members& members) const {
  for (const Member& member : members) {
    Result<std::vector<std::string>> argv =
        std::vector<std::string>{sibling_program("tidemark"), "node",   "--config",
                                 layout_.config_file(),       "--name", member.name};
    if (!member.is_node()) argv = prepare_etcd(layout_, member);
    TRY(argv);
    if (!layout_.replicate) {  // No etcd runs that could say so.
      create_directories(layout_.data_of(member));
      TRY(write_file(layout_.data_of(member) / "never-replicated", ""));
    }
    TRY(Process::start({*argv, layout_.slot.namespace_path(member.site), member.group},
                       layout_.log_of(member.name), layout_.record_of(member.name)));
  }
  return {};
}

Status Lab::start(const Members& members) const {
  Members waiting = those(members, [&](const Member& member) { return !process_of(member); });
  // A wiped etcd member goes last, since the others must take it back.
  std::ranges::partition(
      waiting, [&](const Member& member) { return !needs_new_identity(layout_, member); });
  TRY(launch(waiting));

  const auto listening = poll_until(300s, 20ms, [&]() -> Result<bool> {
    TRY(check_running(waiting));
    std::map<Site, std::string> sockets;
    std::erase_if(waiting, [&](const Member& member) {
      std::string& table = sockets[member.site];
      if (const auto process = process_of(member); process && table.empty()) {
        table = read_file(fmt::format("/proc/{}/net/tcp", process->pid()));
      }
      return table.contains(listener_entry(member));
    });
    return waiting.empty();
  });
  TRY(listening);
  if (*listening) return {};
  return fail("{} does not listen on {}. The end of its log:{}", waiting[0].name,
              waiting[0].endpoint(), last_lines(layout_.log_of(waiting[0].name), 20));
}

Status Lab::kill(const Members& members) const {
  return end_processes(processes_of(members), SIGKILL);
}

Status Lab::power_cut(const Members& members) const {
  const Members nodes = those(members, &Member::is_node);
  for (const Member& node : nodes) TRY(check_has_device(layout_, node));
  // No node may live to see its disk fail, and one that waits for a hung disk ends only with it.
  for (const Process& process : processes_of(members)) process.signal(SIGKILL);
  TRY(cut_power(layout_, nodes));
  TRY(kill(members));
  for (const Member& node : nodes) TRY(restore_power(layout_, node));
  return {};
}

Status Lab::stop(const Members& members) const {
  TRY(end_processes(processes_of(those(members, &Member::is_node)), SIGTERM));
  // One by one: a leader that is told to stop waits to hand over to a member that is stopping too.
  for (const Process& etcd : processes_of(members)) TRY(end_processes({&etcd, 1}, SIGTERM));
  return {};
}

Status Lab::pause(const Members& members) const {
  const auto processes = processes_of(members);
  for (const Process& process : processes) process.signal(SIGSTOP);
  const auto paused = poll_until(60s, 1ms, [&] {
    return std::ranges::all_of(processes, [](const Process& process) {
      return process.paused() || process.wait_for_exit(0s);
    });
  });
  if (paused != true) return fail("a member has not stopped 60 s after SIGSTOP");
  return {};
}

Status Lab::resume(const Members& members) const {
  for (const Process& process : processes_of(members)) process.signal(SIGCONT);
  return {};
}

Status Lab::wipe(const Members& members) const {
  TRY(kill(members));
  for (const Member& member : members) {
    const bool had_data = empty_disk(layout_.data_of(member));
    if (had_data && !member.is_node()) TRY(note_wiped(layout_, member));
  }
  return {};
}

Status Lab::snapshot(const Members& members) const {
  const Members running = those(members, [&](const Member& member) {
    const auto process = process_of(member);
    return process && !process->paused();
  });
  TRY(pause(running));
  Status copied;
  for (const Member& member : members) {
    if (copied) copied = copy_disk(layout_.data_of(member), layout_.snapshot_of(member));
  }
  TRY(resume(running));
  return copied;
}

Status Lab::roll_back(const Members& members) const {
  for (const Member& member : members) {
    if (!exists(layout_.snapshot_of(member))) return fail("{} has no snapshot", member.name);
  }
  TRY(kill(members));
  for (const Member& member : members) {
    TRY(copy_disk(layout_.snapshot_of(member), layout_.data_of(member)));
  }
  return {};
}

}  // namespace tidemark::lab
