// chaos: many rounds, several at once, and their sum.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "lab/chaos_round.h"
#include "lab/commands.h"
#include "lab/scratch.h"

namespace tidemark::lab {
namespace {

struct Request {
  std::uint64_t seed = std::random_device()();
  unsigned rounds = 1;
  unsigned jobs = 1;
  Nanos patience = 60s;
  bool dry_run = false;
  std::string tally_file;  // Of a round that another process has started.
};

struct Tally {
  std::mutex mutex;
  unsigned failovers = 0;
  unsigned failbacks = 0;
  unsigned without_image = 0;
  std::vector<std::uint64_t> failed;
};

void play_seed(std::uint64_t seed, Nanos patience, Tally& tally) {
  const Plan plan = plan_round(seed);
  say("{}", plan.describe());
  const Nanos start = workload::boot_time();
  Outcome outcome;
  const Status passed =
      in_scratch_folder(fmt::format("chaos-{}", seed), [&](const Path& dir) -> Status {
        const auto played = play_round(plan, dir, patience);
        TRY(played);
        outcome = *played;
        return {};
      });
  if (!passed) {
    tally.failed.push_back(seed);
    return say("seed {} FAILED: {}", seed, passed.error().message);
  }
  if (outcome.failed_back) ++tally.failbacks;
  ++(outcome.failed_over ? tally.failovers : tally.without_image);
  say("seed {} passed in {:.1f} s: {} writes, caught up in {:.1f} s, {}{}", seed,
      to_seconds(workload::boot_time() - start), outcome.acknowledged, to_seconds(outcome.recovery),
      outcome.lost_host.empty() ? "" : "a host " + outcome.lost_host + ", ",
      outcome.failed_over ? fmt::format("lost the last {:.2f} s, {} lag readings held",
                                        outcome.lost_seconds, outcome.lag_samples)
                          : "then the west lost a disk and refused to be promoted");
}

// Each round has a process of its own, so that one that crashes does not end the others.
Status play_apart(std::uint64_t seed, Nanos patience, const Path& dir, Tally& tally) {
  const Path log = dir / fmt::format("{}.log", seed);
  const Path tally_file = dir / fmt::format("{}.json", seed);
  const auto round =
      Process::start({{sibling_program("tidemark-lab"), "chaos", fmt::format("--seed={}", seed),
                       fmt::format("--patience={}ms", patience / 1ms), "--tally-file", tally_file}},
                     log, dir / fmt::format("{}.pid", seed));
  TRY(round);
  while (!round->wait_for_exit(100ms)) {
    if (is_interrupted()) round->signal(SIGTERM);
  }
  round->reap();
  const auto its = nlohmann::json::parse(read_file(tally_file), nullptr, false);
  const std::lock_guard lock(tally.mutex);
  fmt::print("{}", read_file(log));
  std::fflush(stdout);
  if (!its.is_object() || its.at("failed") != 0) {
    tally.failed.push_back(seed);
    return {};
  }
  tally.failovers += its.value("failovers", 0U);
  tally.failbacks += its.value("failbacks", 0U);
  tally.without_image += its.value("without_image", 0U);
  return {};
}

Status play_many(const Request& request, const Path& dir, Tally& tally) {
  std::atomic<unsigned> next;
  std::vector<std::future<Status>> jobs(request.jobs);
  for (auto& job : jobs) {
    job = std::async(std::launch::async, [&]() -> Status {
      for (unsigned round = 0; !is_interrupted() && (round = next++) < request.rounds;) {
        TRY(play_apart(request.seed + round, request.patience, dir, tally));
      }
      return {};
    });
  }
  for (auto& job : jobs) TRY(job.get());
  return {};
}

Status chaos(const Request& request) {
  if (request.dry_run) {
    for (unsigned round = 0; round < request.rounds; ++round) {
      say("{}", plan_round(request.seed + round).describe());
    }
    return {};
  }
  Tally tally;
  if (request.rounds == 1) {
    play_seed(request.seed, request.patience, tally);
  } else {
    TRY(in_scratch_folder("chaos",
                          [&](const Path& dir) { return play_many(request, dir, tally); }));
  }
  if (!request.tally_file.empty()) {
    std::ofstream(request.tally_file) << nlohmann::json{{"failovers", tally.failovers},
                                                        {"failbacks", tally.failbacks},
                                                        {"without_image", tally.without_image},
                                                        {"failed", tally.failed.size()}};
    return {};
  }
  say("Failovers passed: {}. Failbacks: {}. Rightly refused: {}. Failed: {}.", tally.failovers,
      tally.failbacks, tally.without_image, tally.failed.size());
  if (!tally.failed.empty()) return fail("these seeds failed: {}", fmt::join(tally.failed, " "));
  if (is_interrupted()) return fail("interrupted");
  return {};
}

}  // namespace

void add_chaos_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command =
      add_command(app, "chaos", "Random faults under load, a failover and the checks",
                  [request] { return chaos(*request); });
  command->add_option("--seed", request->seed,
                      "Of the first round; each later one adds 1. Default: a fresh one");
  command->add_option("--rounds", request->rounds, "How many labs, each with one failover")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command->add_option("--jobs", request->jobs, "How many at once")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_duration_option(*command, "--patience", request->patience, "How long a recovery may take");
  command->add_option("--tally-file", request->tally_file)->group("");
  command->add_flag("--dry-run", request->dry_run, "Only print what each round would do");
}

}  // namespace tidemark::lab
