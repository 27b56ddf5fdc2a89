// Making, finding and removing a lab.
#include "lab/lab.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "lab/disks.h"
#include "lab/group_files.h"
#include "lab/network.h"

namespace tidemark::lab {
namespace {

constexpr const char* kDescription = "lab.json";  // Also marks a folder's files as the lab's own.
constexpr int kVersion = 1;

Result<Path> resolve(const Path& dir) {
  if (::geteuid() != 0) return fail("the lab makes network namespaces, so it must run as root");
  if (dir.empty()) return fail("--dir is empty");
  return weakly_canonical(absolute(dir) / "x").parent_path();  // Never with a trailing slash.
}

Status check_options(const Options& options) {
  constexpr int kMostNodes = Slot::kMembersPerSite - kEtcdMembers;
  if (std::max(options.hosts, options.standby_nodes) > kMostNodes) {
    return fail("a site of the lab holds at most {} nodes", kMostNodes);
  }
  if (options.split && options.hosts < 2) return fail("--split needs at least two hosts");
  return check_shape(options.link);
}

Status prepare_folder(const Layout& layout) {
  const bool was_lab = exists(layout.dir / kDescription);
  for (const Path& part :
       {layout.config_file(), layout.tls_folder(), layout.data_folder(), layout.log_folder()}) {
    if (exists(part) && !was_lab) {
      return fail("{} exists, and no lab made it; choose another --dir", part.string());
    }
    remove_all(part);
  }
  const nlohmann::json description{{"version", kVersion},
                                   {"hosts", layout.hosts},
                                   {"standby_nodes", layout.standby_nodes},
                                   {"replicate", layout.replicate}};
  TRY(write_file(layout.dir / kDescription, description.dump(2) + "\n"));
  create_directories(layout.log_folder());
  create_directories(layout.data_folder());
  create_directories(layout.slot.record_folder());
  return {};
}

Status build(const Layout& layout, const Options& options) {
  TRY(prepare_folder(layout));
  TRY(write_config(layout, options));
  TRY(write_certificates(layout));
  TRY(mount_disks(layout, options));
  TRY(build_network(layout));
  return build_link(layout, options.link);
}

std::unexpected<Error> abandon(const Path& dir, Error cause) {
  if (const auto removed = Lab::down(dir); !removed) {
    cause.message += "\nThe lab could not be taken down either: " + removed.error().message;
  }
  return std::unexpected(std::move(cause));
}

Result<Slot> claim_once(const Path& dir) {
  create_directories(dir);
  const os::Descriptor lock(::open(dir.c_str(), O_RDONLY | O_CLOEXEC));
  if (::flock(lock.get(), LOCK_EX) != 0) return os::cannot("lock", dir.string());
  if (Slot::of(dir)) {
    return fail("a lab is up in {0} already; `tidemark-lab down --dir {0}` ends it", dir.string());
  }
  return Slot::claim(dir);
}

}  // namespace

Result<Lab> Lab::create(const Path& dir, const Options& options) {
  TRY(check_options(options));
  const auto folder = resolve(dir);
  TRY(folder);
  const auto slot = claim_once(*folder);
  TRY(slot);
  Layout layout{*folder, *slot, options.hosts, options.standby_nodes, options.replicate};
  const Status built = without_exceptions([&] { return build(layout, options); });
  if (!built) return abandon(dir, built.error());
  return Lab(std::move(layout));
}

Result<Lab> Lab::up(const Path& dir, const Options& options, Nanos limit) {
  auto lab = create(dir, options);
  TRY(lab);
  const Status ready = without_exceptions([&]() -> Status {
    TRY(lab->start(lab->layout_.active()));
    return lab->wait_until_ready(limit);
  });
  if (!ready) return abandon(dir, ready.error());
  return lab;
}

Result<Lab> Lab::open(const Path& dir) {
  const auto folder = resolve(dir);
  TRY(folder);
  const auto slot = Slot::of(*folder);
  if (!slot) return fail("no lab is up in {}", folder->string());
  const Path file = *folder / kDescription;
  const auto description = nlohmann::json::parse(read_file(file), nullptr, false);
  if (!description.is_object() || description.value("version", 0) != kVersion) {
    return fail("{} is not a lab description of version {}", file.string(), kVersion);
  }
  return Lab({*folder, *slot, description.at("hosts"), description.at("standby_nodes"),
              description.at("replicate")});
}

Status Lab::down(const Path& dir) {
  const auto folder = resolve(dir);
  TRY(folder);
  const auto slot = Slot::of(*folder);
  if (!slot) return {};
  std::vector<Process> processes;
  std::error_code none_started;
  for (const auto& record :
       std::filesystem::directory_iterator(slot->record_folder(), none_started)) {
    if (auto process = Process::find(record)) processes.push_back(std::move(*process));
  }
  TRY(end_processes(processes, SIGKILL));
  TRY(unmount_disks(*slot));
  TRY(remove_network(*slot));
  slot->release();
  return {};
}

Result<Lab> Lab::with_another_host() const {
  Layout larger = layout_;
  ++larger.hosts;
  const Member host = larger.nodes_of(Site::kEast).back();
  TRY(write_certificate(larger, host));
  TRY(add_to_network(larger.slot, host));
  return Lab(std::move(larger));
}

Command Lab::site_command(std::string_view program, std::string verb, Site site,
                          const std::vector<std::string>& extra) const {
  Command command{{sibling_program(program), std::move(verb), "--config", layout_.config_file(),
                   "--site", name_of(site)}};
  command.argv.insert(command.argv.end(), extra.begin(), extra.end());
  return command;
}

Result<nlohmann::json> Lab::status(Site site, bool details) const {
  Command command = site_command("tidemark", "status", site, {"--json", "--local"});
  if (details) command.argv.emplace_back("--details");
  const auto text = run(command);
  TRY(text);
  auto status = nlohmann::json::parse(*text, nullptr, false);
  if (!status.is_object()) return fail("`tidemark status --json` printed no object: {}", *text);
  return status;
}

}  // namespace tidemark::lab
