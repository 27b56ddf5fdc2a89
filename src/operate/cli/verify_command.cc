#include <fmt/ranges.h>

#include "cli/command.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "inspect/verification.h"

namespace tidemark::cli {
namespace {

using inspect::Doubt;

constexpr std::uint64_t kMostLines = 1000;

struct VerifyOptions {
  std::string rate = "none";
  std::vector<std::string> volumes;
  bool repair = false;
  bool trust_source = false;
  bool yes = false;
  bool from_start = false;
  bool quick = false;
};

std::string verdict_on(const inspect::Finding& finding) {
  const std::string copies = fmt::format("{}", fmt::join(finding.copies, " and "));
  switch (finding.doubt) {
    case Doubt::kStandby:
    case Doubt::kLocalCopy:
      return fmt::format("the {} is in doubt: {}{}",
                         finding.doubt == Doubt::kStandby ? "standby" : "local copy", copies,
                         finding.unreadable == finding.copies ? " cannot read it" : "");
    case Doubt::kSource:
      return fmt::format("the source is in doubt: {} agree against {}", copies, finding.source);
    case Doubt::kSourceUnreadable:
      return fmt::format("the source is in doubt: {} cannot read it", finding.source);
    case Doubt::kEither:
      break;
  }
  return fmt::format("either side may be wrong: no third copy decides between {} and {}",
                     finding.source, copies);
}

std::string_view side_in_doubt(Doubt doubt) {
  if (doubt == Doubt::kEither) return "either";
  if (doubt == Doubt::kLocalCopy) return "local-copy";
  return doubt == Doubt::kStandby ? "standby" : "source";
}

struct Tally {
  Json differences = Json::array();
  std::uint64_t ranges = 0;
  std::uint64_t bytes = 0;
  std::uint64_t repaired_bytes = 0;
  bool doubts_source = false;

  void add(const inspect::Finding& finding) {
    bytes += finding.length;
    if (finding.is_repaired) repaired_bytes += finding.length;
    doubts_source |= finding.doubt == Doubt::kSource || finding.doubt == Doubt::kEither;
    if (++ranges == kMostLines + 1) fmt::print("Further ranges are only counted.\n");
    if (ranges > kMostLines) return;
    differences.push_back({{"volume", finding.volume},
                           {"offset", finding.offset},
                           {"length", finding.length},
                           {"in_doubt", side_in_doubt(finding.doubt)},
                           {"copies", finding.copies},
                           {"repaired", finding.is_repaired}});
    fmt::print("{} differs at {}+{}: {}{}\n", finding.volume, finding.offset, finding.length,
               verdict_on(finding), finding.is_repaired ? "; repaired" : "");
    std::fflush(stdout);
  }
};

Result<inspect::CheckOptions> check_options(const config::Config& config,
                                            const VerifyOptions& options) {
  const auto rate = parse_rate_or_none(options.rate);
  TRY(rate);
  std::set<std::string> unknown(options.volumes.begin(), options.volumes.end());
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) unknown.erase(volume.name);
  }
  if (!unknown.empty()) return fail("the config has no volume {}", config::quote(*unknown.begin()));
  return inspect::CheckOptions{.rate = *rate,
                               .repair = options.repair && options.yes,
                               .trust_source = options.trust_source,
                               .resumes = !options.from_start,
                               .is_quick = options.quick};
}

void say_what_is_left(const Tally& tally, const VerifyOptions& options) {
  fmt::print("{} differ, in {} ranges; {} were repaired.\n", config::format_size(tally.bytes),
             tally.ranges, config::format_size(tally.repaired_bytes));
  if (tally.doubts_source && !options.trust_source) {
    fmt::print(
        "Where the source may be wrong, a drill gives the standby's version. A repair leaves such "
        "ranges alone unless --trust-source is added.\n");
  }
  if (options.repair && !options.yes) {
    fmt::print(
        "A repair sets the standby's version of these ranges aside, for the source's. Nothing was "
        "changed: add --yes to repair.\n");
  }
}

Status verify(const Invocation& invocation, const VerifyOptions& options) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  const auto check = check_options(session.config(), options);
  TRY(check);

  Tally tally;
  std::optional<inspect::Verification> verification;
  Forecast forecast;
  const Ticker ticker(session.env().loop, [&] {
    const inspect::Progress progress = verification->progress();
    fmt::print(stderr, "{:.1f}% compared, {} read{}\n", 100 * progress.share,
               config::format_size(progress.read_bytes),
               forecast.time_left(progress.share, session.env().clock.steady()));
    if (!progress.awaited.empty()) fmt::print(stderr, "Waiting for {}\n", progress.awaited.front());
  });
  const auto outcome = session.await<inspect::Outcome>([&](auto done) {
    verification.emplace(session.env(), session.config(),
                         std::set(options.volumes.begin(), options.volumes.end()), *check,
                         inspect::Verification::Events{
                             [&](const inspect::Finding& finding) { tally.add(finding); }, done});
  });

  report() = {{"cuts", outcome.cuts},
              {"read_bytes", verification->progress().read_bytes},
              {"differing_ranges", tally.ranges},
              {"differing_bytes", tally.bytes},
              {"repaired_bytes", tally.repaired_bytes},
              {"differences", tally.differences},
              {"not_compared", outcome.problems}};
  if (!outcome.cuts.empty() && options.quick) {
    fmt::print("Compared the stored checksums at cut {}.\n", fmt::join(outcome.cuts, ", then "));
  } else if (!outcome.cuts.empty()) {
    fmt::print("Compared {} of data at cut {}.\n",
               config::format_size(verification->progress().read_bytes),
               fmt::join(outcome.cuts, ", then "));
  }
  if (const double resumed = verification->progress().resumed_share; resumed > 0) {
    fmt::print("An interrupted run had found {:.1f}% equal. --from-start reads that again.\n",
               100 * resumed);
  }
  for (const std::string& problem : outcome.problems) fmt::print("Not compared: {}\n", problem);
  if (tally.ranges != 0) say_what_is_left(tally, options);
  if (tally.repaired_bytes < tally.bytes) {
    set_outcome(Outcome::kDiffers);
    return {};
  }
  if (!outcome.problems.empty()) return fail("not everything was compared");
  if (options.volumes.empty()) {
    for (const auto& [site, unused] : session.config().sites)
      TRY(session.check_nothing_is_left_out(site));
  }
  if (tally.ranges == 0) fmt::print("The sites are equal.\n");
  return {};
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = add_site_command(
      app, "verify", "Compare the sites at one cut by checksums, while writes go on",
      [options](const Invocation& invocation) { return verify(invocation, *options); });
  command.add_option("--rate", options->rate, "A limit to how fast each shard is read")
      ->capture_default_str();
  command.add_option("--volume", options->volumes, "Compare only this one; may be repeated");
  command.add_flag("--quick", options->quick, "Read only blocks whose stored checksums differ");
  command.add_flag("--from-start", options->from_start,
                   "Do not go on where an interrupted run stopped");
  auto* repair =
      command.add_flag("--repair", options->repair, "Send the other copies the ranges that differ");
  command.add_flag("--trust-source", options->trust_source, "Even where the source may be wrong")
      ->needs(repair);
  command.add_flag("--yes", options->yes, "Do the repair. Without this, only say what it replaces")
      ->needs(repair);
}

}  // namespace tidemark::cli
