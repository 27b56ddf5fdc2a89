#include "workload/tests/rig.h"

#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "workload/system.h"

namespace tidemark::workload {

namespace fs = std::filesystem;

Rig::Rig() : folder_(fs::temp_directory_path() / "workload-XXXXXX") {
  CHECK(mkdtemp(folder_.data()) != nullptr);
  volumes_ = folder_ + "/volumes";
  std::string list;
  for (int database = 0; database < kDatabases; ++database) {
    for (const char* role : {"log", "data"}) {
      list += fmt::format("db{0}.{1} nbd+unix:///db{0}.{1}?socket={2}/{3}.sock\n", database, role,
                          folder_, database % kHosts);
    }
  }
  options_ = {.exports = must(parse_exports(list)),
              .record = folder_ + "/record",
              .phases = {{4000, 500ms}},
              .durability = Durability::kPlain,
              .read_share = 0.5,
              .seed = 7,
              .threads = 2,
              .drain_timeout = 120s};
  make_empty_volumes(volumes_);
  for (int host = 0; host < kHosts; ++host) start_host(host);
}

Rig::~Rig() {
  for (int host = 0; host < kHosts; ++host) kill_host(host);
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

void Rig::make_empty_volumes(const std::string& folder) {
  fs::create_directories(folder);
  for (const Export& volume : options_.exports) {
    must(write_file(folder + "/" + volume.volume, ""));
    fs::resize_file(folder + "/" + volume.volume, 16 * kMiB);
  }
}

void Rig::start_host(int host, std::vector<std::string> plugin) {
  const std::string socket = fmt::format("{}/{}.sock", folder_, host);
  const std::string ready = socket + ".pid";
  fs::remove(socket);
  fs::remove(ready);
  if (plugin.empty()) plugin = {"file", "dir=" + volumes_};
  plugin.insert(plugin.begin(), {"nbdkit", "--exit-with-parent", "--log=null", "-t", "4", "-U",
                                 socket, "-P", ready});
  std::vector<char*> argv(plugin.size() + 1);
  std::ranges::transform(plugin, argv.begin(), [](std::string& word) { return word.data(); });
  CHECK(posix_spawnp(&hosts_[host], "nbdkit", nullptr, nullptr, argv.data(), environ) == 0);
  while (!fs::exists(ready)) {
    CHECK(waitpid(hosts_[host], nullptr, WNOHANG) == 0);
    std::this_thread::sleep_for(2ms);
  }
}

void Rig::kill_host(int host) {
  const pid_t pid = std::exchange(hosts_[host], 0);
  if (pid == 0) return;
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
}

Record Rig::load() {
  const LoadReport report = must(run_load(options_));
  EXPECT_EQ(report.first_error, "");
  return must(Record::open(options_.record));
}

void Rig::make_image(const std::string& folder, const Record& record, const Choice& chosen) {
  make_empty_volumes(folder);
  std::vector<WriteId> ids;
  record.for_each([&](WriteId id, const Write& write) {
    if (chosen(id, write)) ids.push_back(id);
  });
  std::ranges::sort(ids, {}, [&](WriteId id) { return record[id].acknowledged; });
  for (const WriteId id : ids) {
    const Write& write = record[id];
    std::string data(write.sectors() * kSector, 0);
    if (!write.zeroes()) fill_write(options_.content, record.seed(), id, data);
    std::fstream file(folder + "/" + record.volumes()[write.volume]);
    file.seekp(static_cast<std::streamoff>(write.sector * kSector)) << data;
  }
}

CheckReport Rig::check_image(const Record& record, const Choice& chosen) {
  const std::string image = folder_ + "/image";
  make_image(image, record, chosen);
  return must(run_check({.exports = must(image_files(image)), .record = options_.record}));
}

CheckReport Rig::check_volumes(bool expect_all) {
  return must(run_check({options_.exports, options_.record, expect_all}));
}

Nanos moment(const Record& record, double share) {
  std::vector<Nanos> times;
  record.for_each([&](WriteId, const Write& write) { times.push_back(write.submitted); });
  std::ranges::sort(times);
  return times.at(static_cast<std::size_t>(share * static_cast<double>(times.size())));
}

}  // namespace tidemark::workload
