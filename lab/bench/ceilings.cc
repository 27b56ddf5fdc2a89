// ceilings: the most requests a second that one host answers, against other NBD servers.
#include <fcntl.h>
#include <fmt/format.h>

#include "bench/contest.h"
#include "bench/hammer.h"
#include "bench/row_text.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "lab/scratch.h"

namespace tidemark::bench {
namespace {

constexpr unsigned kConnections = 4;  // Each to a volume of its own.
constexpr std::array kDepths{1U, 16U, 128U};
constexpr std::array kSizes{4 * kKiB, 32 * kKiB};
constexpr std::size_t kLargest = kSizes.back();

using Kinds = std::vector<std::string>;
using Hammers = std::vector<Hammer>;

Status connect(Hammers& hammers, const workload::Exports& exports) {
  if (exports.size() < hammers.size()) return fail("the host needs {} volumes", hammers.size());
  for (std::size_t i = 0; i < hammers.size(); ++i) TRY(hammers[i].connect(exports[i].uri));
  return {};
}

// Shares the depth out, and gives the requests a second of all together.
Result<double> run_all(Hammers& hammers, Hammer::Blows blows) {
  if (lab::is_interrupted()) return fail("interrupted");
  const unsigned used = std::min(blows.depth, kConnections);
  blows.depth /= used;
  std::vector<std::future<Result<Hammer::Tally>>> runs(used);
  for (unsigned i = 0; i < used; ++i) {
    runs[i] = std::async(std::launch::async, &Hammer::run, &hammers[i], blows);
  }
  Hammer::Tally all;
  for (auto& run : runs) {
    const auto one = run.get();
    TRY(one);
    all = {all.requests + one->requests, std::max(all.time, one->time)};
  }
  return static_cast<double>(all.requests) / to_seconds(all.time);
}

// Files come and go meanwhile, so errors mean nothing.
void drop_from_cache(const lab::Path& folder) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(folder, error), end;
       !error && entry != end; entry.increment(error)) {
    const os::Descriptor file(::open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    ::fdatasync(file.get());
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

Result<Figures> measure(const Contender& server, const Setup& setup, const Kinds& kinds) {
  const Hammer::Blows read_all{.is_write = false, .bytes = kLargest, .depth = kDepths.back()};
  Hammers hammers;
  while (hammers.size() < kConnections) hammers.emplace_back(setup.load.content);
  TRY(connect(hammers, server.exports));
  TRY(run_all(hammers, {.is_write = true, .bytes = kLargest, .depth = kDepths.back()}));
  Figures figures;
  for (const std::string& kind : kinds) {
    // What a server has cached may be in pieces of any size, unless it is read in afresh.
    drop_from_cache(server.metered.disk);
    if (kind != "cold_reads") TRY(run_all(hammers, read_all));
    for (const std::uint64_t bytes : kSizes) {
      for (const unsigned depth : kDepths) {
        TRY(server.settle());
        if (kind == "cold_reads") drop_from_cache(server.metered.disk);
        const auto rate = run_all(hammers, {kind == "durable_writes", bytes, depth, setup.duration,
                                            kind == "cached_reads"});
        TRY(rate);
        figures["rates"][fmt::format("{}_{}_KiB", kind, bytes / kKiB)][std::to_string(depth)] =
            *rate;
      }
    }
  }
  if (server.is_replicating()) {
    const auto nodes = server.rig->read();
    TRY(nodes);
    figures["shards"] = nodes->shards.size();
    figures["shards_mirrored"] = nodes->mirrored_shards();
  }
  const auto exports = server.final_exports();
  TRY(exports);
  TRY(connect(hammers, *exports));
  TRY(run_all(hammers, read_all));
  figures["image"] = "passed";
  return figures;
}

std::string in_words(const Figures& report) {
  const Figures& servers = report.at("servers");
  std::string text =
      fmt::format("Thousands a second at depth {}; {}.\n{:21}", fmt::join(kDepths, ", "),
                  conditions_text(report.at("method")), "");
  for (const auto& [name, server] : servers.items()) text += fmt::format("{:>22}", name);
  for (const auto& [row, depths] : servers.front().at("rates").items()) {
    std::string title = row;
    std::ranges::replace(title, '_', ' ');
    text += fmt::format("\n{:21}", title);
    for (const Figures& server : servers) {
      std::vector<double> rates;
      for (const double rate : server.at("rates").at(row)) rates.push_back(rate / 1e3);
      text += fmt::format("{:>22}", fmt::format("{:.1f}", fmt::join(rates, ", ")));
    }
  }
  text += "\nEvery read and image was right.";
  if (const auto found = servers.find("replicated"); found != servers.end()) {
    text += fmt::format(" {} of {} shards mirrored.", found->value("shards_mirrored", 0),
                        found->value("shards", 0));
  }
  return text + '\n';
}

Result<Figures> compare(const Setup& setup, const Kinds& kinds) {
  const auto size = config::parse_size(setup.lab.volume_size);
  TRY(size);
  if (*size == 0 || *size % kLargest != 0) return fail("--volume-size must be a multiple of 32KiB");
  const auto servers =
      run_contest(setup, [&](const Contender& server) { return measure(server, setup, kinds); });
  TRY(servers);
  return Figures{{"servers", *servers}};
}

}  // namespace

void add_ceilings(CLI::App& bench) {
  Setup defaults = one_host(1s, {"nbdkit", "qemu", "replicated"});
  defaults.databases_per_host = kConnections / 2.0;
  defaults.lab.volume_size = "256MiB";
  defaults.lab.link.bytes_per_second = 2'000'000'000;
  defaults.load.durability = workload::Durability::kFua;
  const Kinds all{"cached_reads", "cold_reads", "durable_writes"};
  const auto kinds = std::make_shared<Kinds>(all);
  CLI::App& command = add_scenario(
      bench, "ceilings",
      "Durable writes and reads at fixed depths, against nbdkit and qemu-storage-daemon", defaults,
      [kinds](const Setup& setup) { return compare(setup, *kinds); }, in_words);
  command.add_option("--kinds", *kinds, "The requests to measure")
      ->delimiter(',')
      ->check(CLI::IsMember(all))
      ->capture_default_str();
}

}  // namespace tidemark::bench
