#include "workload/commands.h"

#include <charconv>
#include <csignal>
#include <memory>

#include "workload/choices.h"
#include "workload/report.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitCouldNotRun = 2;

std::atomic<bool> interrupted = false;

struct CommonFlags {
  std::string config, site, exports_file, images, part = "0/1";
  bool json = false;

  void add_to(CLI::App& command, std::string& record) {
    command.add_option("--record", record, "The record's folder")->required();
    auto* config_flag = command.add_option("--config", config, "The group's TOML file");
    auto* site_flag = command.add_option("--site", site, "The site to use")->needs(config_flag);
    command.add_option("--exports", exports_file, "A file of \"VOLUME NBD-URI\" lines")
        ->excludes(site_flag);
    command.add_flag("--json", json, "Print the report as JSON");
  }

  Result<Exports> exports() const {
    if (!images.empty()) return image_files(images);
    if (!exports_file.empty()) {
      const auto text = read_file(exports_file);
      TRY(text);
      return parse_exports(*text);
    }
    if (site.empty()) return fail("name the volumes, with --config and --site or with --exports");
    return site_exports(config, site);
  }

  Result<Part> parsed_part() const {
    Part parsed;
    const char* end = part.data() + part.size();
    const auto slash = std::from_chars(part.data(), end, parsed.index);
    if (slash.ec != std::errc() || *slash.ptr != '/' ||
        std::from_chars(slash.ptr + 1, end, parsed.count).ptr != end ||
        parsed.index >= parsed.count) {
      return fail("--part takes I/N, with I from 0 to N-1, not \"{}\"", part);
    }
    return parsed;
  }

  void print(const auto& report) const {
    fmt::print("{}", json ? to_json(report) + "\n" : to_text(report));
  }
};

struct LoadFlags : CommonFlags {
  LoadOptions options;
  std::string rate, duration;
  std::vector<std::string> phases;
  bool no_overwrite = false;
  bool is_eager = false;
};

struct CheckFlags : CommonFlags {
  CheckOptions options;
  std::string save_to;
};

Result<Phase> parse_phase(std::string_view text, const Mix& mix) {
  const std::size_t colon = text.find(':');
  if (colon == text.npos) return fail("--phase takes RATE:DURATION, not \"{}\"", text);
  const auto duration = config::parse_duration(text.substr(colon + 1));
  TRY(duration);
  const auto rate = parse_writes_per_second(text.substr(0, colon), mix);
  TRY(rate);
  return Phase{*rate, *duration};
}

Result<bool> load(LoadFlags& flags) {
  LoadOptions& options = flags.options;
  if (!flags.rate.empty()) flags.phases = {flags.rate + ":" + flags.duration};
  if (flags.phases.empty()) return fail("give --rate and --duration, or --phase");
  for (const std::string& text : flags.phases) {
    const auto phase = parse_phase(text, options.mix);
    TRY(phase);
    options.phases.push_back(*phase);
  }
  const auto part = flags.parsed_part();
  TRY(part);
  const auto exports = flags.exports();
  TRY(exports);
  options.part = *part;
  options.exports = *exports;
  options.overwrite = !flags.no_overwrite;
  options.config_path = flags.config;
  if (flags.is_eager) options.relocate_interval = 100ms;
  options.relocate = [&] { return flags.exports(); };
  options.stop = &interrupted;
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = true; });

  const auto report = run_load(options);
  TRY(report);
  flags.print(*report);
  return report->wrong_reads == 0;
}

Result<bool> check(CheckFlags& flags) {
  if (flags.options.findings.empty()) {
    const auto part = flags.parsed_part();
    TRY(part);
    auto exports = flags.exports();
    TRY(exports);
    std::ranges::sort(*exports, {}, &Export::volume);
    std::map<std::string, std::size_t> hosts;
    for (const Export& volume : *exports) {
      const std::size_t host = hosts.emplace(volume.host, hosts.size()).first->second;
      if (host % part->count == part->index) flags.options.exports.push_back(volume);
    }
  }
  if (!flags.save_to.empty()) {
    TRY(save_findings(flags.options, flags.save_to));
    return true;
  }
  const auto report = run_check(flags.options);
  TRY(report);
  flags.print(*report);
  return report->passed();
}

void conclude(const Result<bool>& passed) {
  if (!passed) fmt::print(stderr, "error: {}\n", passed.error().message);
  if (!passed || !*passed) throw CLI::RuntimeError(passed ? kExitFailed : kExitCouldNotRun);
}

void add_load(CLI::App& app) {
  const auto flags = std::make_shared<LoadFlags>();
  LoadOptions& options = flags->options;
  CLI::App& command = *app.add_subcommand("load", "Write a mail load over NBD, and record it");
  flags->add_to(command, options.record);
  auto* rate = command.add_option("--rate", flags->rate, "Writes a second, or such as 400MB/s");
  rate->needs(command.add_option("--duration", flags->duration, "Such as 60s")->needs(rate));
  command.add_option("--phase", flags->phases, "RATE:DURATION; repeat it")->excludes(rate);
  add_choice(command, "--mix", kMixes, options.mix, "The sizes and the timing of writes");
  add_choice(command, "--content", kContents, options.content, "Whether it compresses");
  add_choice(command, "--durability", kDurabilities, options.durability,
             "log-fua leaves pages plain");
  command.add_flag("--no-overwrite", flags->no_overwrite, "No hot pages");
  const auto add_number = [&](const char* name, double& value, double most, const char* help) {
    command.add_option(name, value, help)->check(CLI::Range(0.0, most))->capture_default_str();
  };
  add_number("--skew", options.skew, 4, "Zipf exponent over databases");
  add_number("--chains", options.chain_share, 0.9, "Share of pages that lead to another host");
  add_number("--reads", options.read_share, 1, "Share of those links that pass through a read");
  add_number("--page-reads", options.page_reads, 100, "Checked reads of pages, for each write");
  add_number("--zeroing", options.zeroing_share, 1, "Share of pages that are trimmed or zeroed");
  command.add_option("--seed", options.seed, "Default: a fresh one");
  command.add_option("--threads", options.threads, "Default: one for each 10,000 writes/s");
  command.add_option("--part", flags->part, "I/N: drive part I, from 0, of the whole rate");
  command.add_option("--after", options.after, "The record of earlier runs on these volumes");
  command.add_flag("--eager", flags->is_eager, "Look for a moved volume every 100 ms");
  command.add_option("--watch-lag", options.watch_lag, "Sample this site's lag; repeatable");
  command.callback([flags] { conclude(load(*flags)); });
}

void add_check(CLI::App& app) {
  const auto flags = std::make_shared<CheckFlags>();
  CheckOptions& options = flags->options;
  CLI::App& command = *app.add_subcommand("check", "Verify an image against the record of a load");
  flags->add_to(command, options.record);
  command.add_option("--images", flags->images, "A folder of raw files, named as the volumes")
      ->excludes("--site", "--exports");
  command.add_flag("--expect-all", options.expect_all, "Fail if an acknowledged write is missing");
  command.add_option("--threads", options.threads, "Default: one a core, up to 16")
      ->check(CLI::Range(1, 256));
  auto* save =
      command.add_option("--save-findings", flags->save_to, "Give no verdict; see --merge");
  command.add_option("--part", flags->part, "I/N: read only every Nth host, from I")->needs(save);
  command.add_option("--merge", options.findings, "Judge these saved findings")
      ->excludes("--site", "--exports", "--images", "--save-findings");
  command.callback([flags] { conclude(check(*flags)); });
}

}  // namespace

void add_commands(CLI::App& app) {
  add_load(app);
  add_check(app);
}

}  // namespace tidemark::workload
