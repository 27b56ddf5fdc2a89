// bulk: each job that reads or moves a whole volume, on one host with one full volume. The disks
// are slow, and each job begins with nothing in the page cache.
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "bench/flow.h"
#include "bench/full_volume.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "lab/commands.h"
#include "lab/examiner.h"
#include "lab/network.h"
#include "lab/scratch.h"
#include "lab/sickness.h"

namespace tidemark::bench {
namespace {

using enum lab::Site;

constexpr Nanos kPatience = 30min;
constexpr std::uint64_t kColdReads = 2000;
const std::string kVolume = "db000.data";

struct Plan {
  Nanos disk = 5ms;
  bool is_in_memory = false;
  std::uint64_t pages = 20'000;
  std::vector<std::string> rows{"disk",   "copy",    "adopt",   "verify", "quick",
                                "missed", "rebuild", "restore", "drain",  "past"};

  bool has(const std::string& row) const { return std::ranges::count(rows, row) > 0; }
};

Result<std::string> uri_in(const Result<workload::Exports>& exports) {
  TRY(exports);
  const auto found = std::ranges::find(*exports, kVolume, &workload::Export::volume);
  if (found == exports->end()) return fail("{} has no export", kVolume);
  return found->uri;
}

double allocated_bytes(const lab::Path& file) {
  struct stat facts{};
  return ::stat(file.c_str(), &facts) == 0 ? S_BLKSIZE * static_cast<double>(facts.st_blocks) : 0;
}

class Bulk {
 public:
  Bulk(const lab::Lab& lab, const Plan& plan, std::uint64_t bytes)
      : lab_(lab), plan_(plan), examiner_(lab, {}, kPatience), volume_(bytes) {}

  Result<Figures> measure() {
    if (plan_.has("disk")) TRY(try_disk());
    TRY(begin());
    for (const auto& [row, step] : {std::pair{"adopt", &Bulk::adopt},
                                    {"verify", &Bulk::verify},
                                    {"quick", &Bulk::verify_quickly},
                                    {"missed", &Bulk::miss_writes},
                                    {"rebuild", &Bulk::rebuild},
                                    {"restore", &Bulk::restore},
                                    {"drain", &Bulk::drain}}) {
      if (lab::is_interrupted()) return fail("interrupted");
      if (plan_.has(row)) TRY((this->*step)());
    }
    TRY(plan_.has("past") ? go_back() : order({"promote", "--yes"}, kWest));
    TRY(check_export(kWest));
    figures_["image"] = "passed";
    return figures_;
  }

 private:
  lab::Members members(const std::string& name) const { return *lab_.select({name}); }
  lab::Path file_on(const std::string& node) const {
    return lab_.layout().data_folder() / node / "shards/mbx000/volumes" / kVolume;
  }
  double read_bytes(lab::Site site) const { return disk_reads(lab_.layout(), site).bytes; }

  // From inside the site, so that the command's own round trips count.
  Status order(const std::vector<std::string>& words, lab::Site site) const {
    lab::Command command =
        lab_.site_command("tidemark", words.front(), site, {words.begin() + 1, words.end()});
    command.network = lab_.layout().slot.namespace_path(site);
    TRY(lab::run(command, {}, kPatience));
    return {};
  }

  // `pages` is what the work is about, or else zero for the whole volume.
  Status row(const std::string& name, std::uint64_t pages, const std::function<Status()>& work) {
    for (const lab::Member& member : lab_.layout().active()) {
      if (!member.is_node() || plan_.is_in_memory) continue;
      TRY(lab::run({{"sync", "--file-system", lab_.layout().data_of(member)}}, {}, kPatience));
      evict_volumes(lab_.layout(), member);
      TRY(lab::set_sickness(lab_.layout(), member, {.disk = plan_.disk}));
    }
    const double east_before = read_bytes(kEast), west_before = read_bytes(kWest);
    const Nanos began = workload::boot_time();
    TRY(work());
    note(name, pages, began);
    figures_[name]["east_read_bytes"] = read_bytes(kEast) - east_before;
    figures_[name]["west_read_bytes"] = read_bytes(kWest) - west_before;
    return {};
  }

  // The work raises `count` by the volume's size.
  Status whole_row(const std::string& name, const std::function<double()>& count,
                   const std::function<Status()>& work) {
    const Flow flow(count, static_cast<double>(volume_.bytes()));
    TRY(row(name, 0, work));
    figures_[name]["under_way_bytes_per_second"] = flow.bytes_per_second();
    return {};
  }
  std::function<double()> filling_of(const std::string& node) const {
    return [file = file_on(node)] { return allocated_bytes(file); };
  }
  std::function<double()> reading_of_the_source() const {
    return [this] { return read_bytes(kEast); };
  }

  // What the other rows could reach, with one disk at work.
  Status try_disk() {
    const lab::Member node = members("west-1").front();
    const lab::Path file = lab_.layout().data_of(node) / "fio";
    TRY(lab::set_sickness(lab_.layout(), node, {.disk = plan_.disk}));
    for (const auto& [name, order, block, direction, figure] :
         {std::array{"writes_bytes_per_second", "--rw=write", "--bs=128k", "write", "bw_bytes"},
          {"reads_bytes_per_second", "--rw=read", "--bs=128k", "read", "bw_bytes"},
          {"written_pages_a_second", "--rw=randwrite", "--bs=4k", "write", "iops"}}) {
      const auto report = lab::run({{"fio", "--name=disk", "--filename=" + file.string(),
                                     "--size=256M", order, block, "--ioengine=libaio", "--direct=1",
                                     "--iodepth=128", "--runtime=1", "--output-format=json"}},
                                   {}, kPatience);
      TRY(report);
      figures_["disk"][name] = std::llround(
          nlohmann::json::parse(*report).at("jobs").at(0).at(direction).at(figure).get<double>());
    }
    remove(file);
    return lab::set_sickness(lab_.layout(), node, {});
  }

  void note(const std::string& name, std::uint64_t pages, Nanos began) {
    const double seconds = to_seconds(workload::boot_time() - began);
    figures_[name] = {{"took_seconds", seconds}};
    figures_[name][pages == 0 ? "at_bytes_per_second" : "pages_a_second"] =
        std::llround(static_cast<double>(pages == 0 ? volume_.bytes() : pages) / seconds);
  }

  Status await_both_copies() const {
    const auto are_in_step = [](const nlohmann::json& status) {
      return std::ranges::count_if(status.at("nodes"), [](const nlohmann::json& node) {
               return node.value("/shards/0/is_in_step"_json_pointer, false);
             }) == 2;
    };
    return examiner_.wait_for(kWest, "in step on both copies", are_in_step, true);
  }

  Status check_export(lab::Site site) const {
    TRY(examiner_.wait_until_serving(site));
    const auto uri = uri_in(examiner_.exports_of(site));
    TRY(uri);
    return volume_.check_all(*uri);
  }

  Status make_disks_fast() const {
    for (const char* node : {"east-0", "west-0", "west-1"}) {
      TRY(lab::set_sickness(lab_.layout(), members(node).front(), {}));
    }
    return {};
  }

  // A copy that is in step may still have some of it in its journal.
  Status check_copies() const {
    TRY(make_disks_fast());
    for (const char* node : {"west-0", "west-1"}) {
      Status checked;
      TRY(lab::poll_until(kPatience / 10, 500ms, [&]() -> Result<bool> {
        return (checked = volume_.check_file(file_on(node))).has_value();
      }));
      TRY(checked);
    }
    return {};
  }

  Status overwrite() {
    const auto uri = uri_in(examiner_.exports_of(kEast));
    TRY(uri);
    TRY(make_disks_fast());
    return volume_.overwrite(*uri, plan_.pages);
  }

  Status begin() {
    for (const std::string node : {"east-0", "west-0", "west-1"}) {
      if (node == "east-0" || !plan_.has("copy")) TRY(volume_.write_file(file_on(node)));
    }
    TRY(lab_.start(*lab_.select({"east-etcd", "west-etcd"})));
    const auto start = [&]() -> Status {
      started_at_ = workload::boot_time();
      TRY(lab_.start(lab_.layout().active()));
      return await_both_copies();
    };
    return plan_.has("copy") ? whole_row("first_copy", filling_of("west-1"), start)
                             : whole_row("equal_seed", reading_of_the_source(), start);
  }

  Status adopt() {
    TRY(examiner_.wait_for(kEast, "done with its checksums", [](const nlohmann::json& status) {
      return status.at("bytes_without_checksums") == 0;
    }));
    note("checksums_since_the_start", 0, started_at_);
    const auto has_compared = lab::poll_until(kPatience, 100ms, [&]() -> Result<bool> {
      return lab::read_file(lab_.layout().log_of("east-0")).contains("has compared its volumes");
    });
    if (!has_compared.value_or(false)) return fail("the first comparison did not end");
    note("first_comparison_since_the_start", 0, started_at_);
    return {};
  }

  // Earlier releases have a limit unless they are given one.
  Status verify() {
    TRY(check_copies());
    return whole_row("verify", reading_of_the_source(),
                     [&] { return order({"verify", "--rate", "100GB/s"}, kWest); });
  }
  Status verify_quickly() {
    return row("quick_verify", 0, [&] { return order({"verify", "--quick"}, kWest); });
  }

  // Its partner restarts meanwhile, and so has no list of them in memory.
  Status miss_writes() {
    TRY(lab_.stop(members("west-1")));
    TRY(overwrite());
    TRY(examiner_.wait_until_caught_up(kWest));
    TRY(lab_.stop(members("west-0")));
    TRY(lab_.start(members("west-0")));
    TRY(examiner_.wait_until_caught_up(kWest));
    TRY(row("missed_writes", plan_.pages, [&]() -> Status {
      TRY(lab_.start(members("west-1")));
      TRY(examiner_.wait_until_caught_up(kWest));
      return await_both_copies();
    }));
    figures_["missed_writes"]["missed_bytes"] = plan_.pages * FullVolume::kPageBytes;
    return check_copies();
  }

  Status rebuild() {
    TRY(lab_.wipe(members("west-1")));
    TRY(whole_row("rebuilt_standby_node", filling_of("west-1"), [&]() -> Status {
      TRY(lab_.start(members("west-1")));
      return await_both_copies();
    }));
    return check_copies();
  }

  Status restore() {
    TRY(lab_.wipe(members("east-0")));
    TRY(lab_.start(members("east-0")));
    TRY(examiner_.wait_for(kEast, "asking for a restore", [](const nlohmann::json& status) {
      return status.at("problem_codes").get<std::set<std::string>>().contains("disk-lost");
    }));
    TRY(whole_row("restore", filling_of("east-0"),
                  [&] { return order({"restore", "--yes"}, kEast); }));
    TRY(check_export(kEast));
    TRY(examiner_.wait_until_protected(kWest));
    return await_both_copies();
  }

  // Scattered pages wait for the link.
  Status drain() {
    TRY(lab::set_link_cut(lab_.layout().slot, true));
    TRY(overwrite());
    const auto bytes = static_cast<double>(plan_.pages * FullVolume::kPageBytes);
    const Flow stream([this] { return link_bytes(lab_); }, bytes);
    TRY(row("drain", plan_.pages, [&]() -> Status {
      TRY(lab::set_link_cut(lab_.layout().slot, false));
      return examiner_.wait_until_caught_up(kWest);
    }));
    figures_["drain"]["stream_bytes_per_second"] = stream.bytes_per_second();
    return check_copies();
  }

  Status cold_reads(const std::string& name, const Result<std::string>& uri) {
    TRY(uri);
    const std::uint64_t reads = std::min(kColdReads, plan_.pages);
    return row(name, reads, [&] { return volume_.check_some(*uri, reads); });
  }

  Status go_back() {
    const auto drill = examiner_.order({"drill", "start"}, kWest);
    TRY(drill);
    TRY(cold_reads("reads_of_a_drill", uri_in(workload::parse_exports(*drill))));
    TRY(examiner_.order({"drill", "stop"}, kWest));
    // The history has a point each second, and one of them must follow the last write.
    const auto moment =
        std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now() + 2s);
    std::this_thread::sleep_until(moment);
    TRY(examiner_.wait_until_caught_up(kWest));
    const FullVolume then = volume_;
    TRY(overwrite());
    TRY(examiner_.wait_until_caught_up(kWest));
    TRY(check_copies());
    volume_ = then;
    TRY(lab_.kill(members("east")));
    TRY(row("promotion_into_the_past", plan_.pages, [&]() -> Status {
      TRY(order({"promote", "--yes", "--at", fmt::format("{:%FT%TZ}", fmt::gmtime(moment))},
                kWest));
      return examiner_.wait_until_serving(kWest);
    }));
    return cold_reads("reads_once_promoted", uri_in(examiner_.exports_of(kWest)));
  }

  const lab::Lab& lab_;
  const Plan& plan_;
  lab::Examiner examiner_;
  FullVolume volume_;
  Nanos started_at_{};
  Figures figures_;
};

Result<Figures> run_bulk(const Setup& setup, const Plan& plan) {
  const auto bytes = config::parse_size(setup.lab.volume_size);
  TRY(bytes);
  if (setup.lab.hosts != 1 || setup.lab.shards_per_host != 1 || setup.lab.standby_nodes != 2) {
    return fail("this scenario has one host with one shard, and two standby nodes");
  }
  if (plan.pages > *bytes / FullVolume::kPageBytes)
    return fail("the volume has fewer than --pages");
  Result<Figures> figures;
  TRY(lab::in_scratch_folder(
      "bench",
      [&](const lab::Path& dir) -> Status {
        const auto lab = lab::Lab::create(dir, setup.lab);
        TRY(lab);
        TRY(figures = Bulk(*lab, plan, *bytes).measure());
        return {};
      },
      plan.is_in_memory ? kMemory : std::filesystem::temp_directory_path()));
  Figures method{{"volume_bytes", *bytes}, {"disk_request_seconds", to_seconds(plan.disk)}};
  if (plan.is_in_memory) method.update({{"files_on", "tmpfs"}, {"node_disks", "none"}});
  return Figures{{"method", method}, {"rows", *figures}};
}

}  // namespace

void add_bulk(CLI::App& bench) {
  const auto plan = std::make_shared<Plan>();
  const Setup defaults{
      .lab = {.hosts = 1, .databases = 1, .journal_size = "256MiB", .file_system = "ext4"},
      .load = {.content = workload::Content::kEncrypted},
      .fits_few_cores = true};
  CLI::App& command = add_scenario(
      bench, "bulk", "Each job that reads or moves a whole volume", defaults, [plan](Setup setup) {
        if (plan->is_in_memory) {
          setup.lab.file_system.reset();
          plan->disk = 0ns;
        }
        if (plan->has("past")) {
          setup.lab.settings.insert(setup.lab.settings.end(),
                                    {"history.window=8min", "history.interval=1s"});
        }
        return run_bulk(setup, *plan);
      });
  lab::add_duration_option(command, "--disk", plan->disk, "What each request to a disk takes");
  command.add_flag("--in-memory", plan->is_in_memory, "No disks, so that the stream is the limit");
  command.add_option("--pages", plan->pages, "That a copy misses, or a promotion takes back")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--rows", plan->rows,
                  fmt::format("Some of {}. Without `copy`, the standby is seeded",
                              fmt::join(plan->rows, ", ")))
      ->delimiter(',')
      ->check(CLI::IsMember(Plan().rows).description(""));
}

}  // namespace tidemark::bench
