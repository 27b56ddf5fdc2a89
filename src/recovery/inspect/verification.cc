#include "inspect/verification.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"
#include "wire/pack.h"

namespace tidemark::inspect {
namespace {

constexpr Nanos kNotice = 500ms;  // Doubles after each of the first fruitless rounds.
constexpr unsigned kMostDoublings = 3;
constexpr Nanos kPatience = 10s;
constexpr Nanos kPause = 1s;
constexpr Nanos kTimeToStart = wire::kStallGrace;  // For a copy that does not answer.
constexpr Nanos kTimeToCatchUp = 60s;              // For one that does.
constexpr Nanos kTimeWithoutProgress = 30s;
constexpr int kMostLocalMisses = 2;  // The others are then compared without it.

bool is_ready(const history::proto::State& copy, bool is_local) {
  return is_local ? copy.second_copy().has_image_source() : copy.is_in_step();
}

// Of answers to a pin.
Status check_same_cut(const Result<history::Answer>& answer, const history::Answer& source,
                      const history::Line& line) {
  TRY(answer);
  const wire::CutName& cut = source.reply.pinned().cut();
  if (wire::cut_of(answer->reply.pinned().cut()) == wire::cut_of(cut) ||
      !rule_holds("verify-at-one-cut")) {
    return {};
  }
  return fail("{}: {} is behind, and skipped cut {}", line.shard(), line.node(), cut.number());
}

}  // namespace

Verification::Verification(env::Env env, const config::Config& config,
                           const std::set<std::string>& volumes, CheckOptions options,
                           Events events)
    : clock_(env.clock),
      began_at_(env.clock.steady()),
      progressed_at_(began_at_),
      config_(config),
      events_(std::move(events)),
      lines_(env, config, {config.first_source, config.other_site(config.first_source)}),
      pause_(env.loop.timer([this] { begin_round(); })) {
  for (const auto& [name, shard] : config.shards) {
    std::vector<config::Volume> chosen;
    for (const config::Volume& volume : shard.volumes) {
      if (!volumes.empty() && !volumes.contains(volume.name)) continue;
      chosen.push_back(volume);
      total_bytes_ += static_cast<double>(volume.size);
    }
    if (chosen.empty()) continue;
    jobs_[name].check =
        std::make_unique<ShardCheck>(env, std::move(chosen), options,
                                     [this](const Finding& found) { events_.on_finding(found); });
  }
  begin_round();
}

Progress Verification::progress() const {
  Progress progress;
  for (const Job& job : std::views::values(jobs_)) {
    progress.share += static_cast<double>(job.check->passed_bytes()) / total_bytes_;
    progress.resumed_share += static_cast<double>(job.check->resumed_bytes()) / total_bytes_;
    progress.read_bytes += job.check->read_bytes();
    if (job.is_waiting) progress.awaited.push_back(job.absent.front());
  }
  return progress;
}

void Verification::begin_round() {
  lines_.describe([this](const history::Answers& states) {
    choose_lines(states);
    history::Lines sources;
    for (const Job& job : std::views::values(jobs_)) {
      if (!job.lines.empty()) sources.push_back(job.lines.front());
    }
    if (sources.empty()) return end_round();
    // Waiting for a silent node may have made the first answers old.
    ask_all(sources, {}, kPatience, [this](const history::Answers& fresh) { choose_cut(fresh); });
  });
}

void Verification::choose_lines(const history::Answers& states) {
  std::map<std::string, std::vector<std::size_t>> by_shard;
  for (std::size_t i = 0; i < states.size(); ++i) by_shard[lines_.all()[i]->shard()].push_back(i);
  for (auto& [shard, job] : jobs_) {
    job.lines.clear();
    job.is_waiting = false;
    if (job.check->is_done()) continue;
    const auto source = std::ranges::find_if(by_shard[shard], [&](std::size_t i) {
      return states[i] && !states[i]->reply.state().is_standby() &&
             states[i]->reply.state().newest().number() != 0;
    });
    job.problem = shard + ": no node that answers is its source";
    if (source == by_shard[shard].end()) continue;
    limit_to_source(job, states[*source]->reply.state());
    if (job.check->is_done()) continue;
    job.lines.push_back(lines_.all()[*source]);
    job.absent.clear();
    Nanos patience{};
    history::Line* local_copy = nullptr;
    // A promoted site feeds second copies in place of a standby, whatever the config says.
    const bool awaits_rejoin = states[*source]->reply.state().has_second_copy();
    for (const std::size_t i : by_shard[shard]) {
      history::Line& line = *lines_.all()[i];
      const bool is_local =
          config_.nodes.at(line.node()).site == config_.nodes.at(job.lines[0]->node()).site;
      if (i == *source || (is_local && config_.source_copies < 2 && !awaits_rejoin)) continue;
      if (states[i] && is_ready(states[i]->reply.state(), is_local)) {
        is_local ? void(local_copy = &line) : job.lines.push_back(&line);
        continue;
      }
      // The standby's come first, as they matter most.
      job.absent.insert(is_local ? job.absent.end() : job.absent.begin(),
                        states[i] ? fmt::format("{} on {}: it is not a {} in step", shard,
                                                line.node(), is_local ? "local copy" : "standby")
                                  : states[i].error().message);
      if (awaits_rejoin && !is_local) continue;
      patience = std::max(patience, states[i] ? kTimeToCatchUp : kTimeToStart);
    }
    job.has_local_copy = local_copy != nullptr;
    const bool is_alone = job.lines.size() == 1 && !job.has_local_copy;
    job.is_waiting = !is_alone && clock_.steady() - began_at_ < patience;
    if (is_alone || job.is_waiting) {
      job.problem = job.absent.front();
      job.lines.clear();
    } else if (job.has_local_copy) {
      job.lines.push_back(local_copy);
    }
  }
}

void Verification::limit_to_source(Job& job, const history::proto::State& source) {
  if (!rule_holds("verify-only-what-the-cut-has")) return;
  for (const std::string& volume : job.check->limit_to(source.whole_sizes())) {
    outcome_.problems.push_back(volume + ": it is not protected yet");
  }
}

void Verification::choose_cut(const history::Answers& sources) {
  history::proto::Request request;
  wire::CutName& cut = *request.mutable_pin()->mutable_not_before();
  for (const auto& answer : sources) {
    if (answer && answer->reply.state().newest().number() > cut.number()) {
      cut = answer->reply.state().newest();
    }
  }
  cut.set_number(cut.number() + 1);
  cut.set_time_ns(cut.time_ns() +
                  (kNotice * (1U << std::min(fruitless_rounds_, kMostDoublings))).count());
  for (Job& job : std::views::values(jobs_)) {
    if (job.lines.empty()) continue;
    ++running_;
    ask_all(job.lines, request, kPatience,
            [this, &job](const history::Answers& pinned) { start(job, pinned); });
  }
}

void Verification::start(Job& job, history::Answers pinned) {
  // In the last round, the local copy is compared without a standby that never gets the cut.
  if (job.has_local_copy && pinned.front() && pinned.back() &&
      clock_.steady() - progressed_at_ >= kTimeWithoutProgress) {
    for (std::ptrdiff_t i = std::ssize(pinned) - 2; i > 0; --i) {
      if (pinned[i]) continue;
      job.absent.push_back(pinned[i].error().message + " (the standby must be current)");
      job.lines[i]->hang_up();
      job.lines.erase(job.lines.begin() + i);
      pinned.erase(pinned.begin() + i);
    }
  }
  if (job.has_local_copy && history::check_all({pinned.begin(), pinned.end() - 1})) {
    const Status given = check_same_cut(pinned.back(), *pinned.front(), *job.lines.back());
    job.local_misses = given ? 0 : job.local_misses + 1;
    const bool is_needed = job.local_misses < kMostLocalMisses || job.lines.size() == 2;
    if (!given && is_needed) return end_job(job, given);
    if (!given) {
      job.absent.push_back(given.error().message);
      job.lines.back()->hang_up();
      job.lines.pop_back();
      pinned.pop_back();
      job.has_local_copy = false;
    }
  }
  if (const Status all = history::check_all(pinned); !all) {
    return end_job(job, fail("{} (the standby must be current)", all.error().message));
  }
  for (std::size_t i = 1; i < pinned.size(); ++i) {
    const Status same = check_same_cut(pinned[i], *pinned.front(), *job.lines[i]);
    if (!same) return end_job(job, same);
  }
  outcome_.cuts.insert(pinned.front()->reply.pinned().cut().number());
  outcome_.problems.insert(outcome_.problems.end(), job.absent.begin(), job.absent.end());
  limit_to_source(job, pinned.front()->reply.state());
  for (std::size_t i = 1; i < pinned.size(); ++i) {
    const history::proto::State& state = pinned[i]->reply.state();
    const auto& whole = (state.has_second_copy() ? state.second_copy() : state).whole_sizes();
    for (const auto& [volume, size] : pinned.front()->reply.state().whole_sizes()) {
      if (whole.contains(volume) || !job.check->is_to_compare(volume)) continue;
      job.check->leave_no_more_bookmarks();
      outcome_.problems.push_back(
          fmt::format("{}: it is not protected on {}", volume, job.lines[i]->node()));
    }
  }
  if (!job.absent.empty()) job.check->leave_no_more_bookmarks();
  if (!job.check->is_quick()) job.source = job.lines.front();
  job.check->resume(pinned);
  job.check->run(
      job.lines, [this, &job](const Status& outcome) { end_job(job, outcome); },
      job.has_local_copy);
}

void Verification::end_job(Job& job, const Status& outcome) {
  for (history::Line* line : job.lines) line->hang_up();
  job.problem = outcome ? "" : outcome.error().message;
  if (--running_ == 0) end_round();
}

void Verification::end_round() {
  const Progress now = progress();
  const bool has_progressed = now.share > std::exchange(share_before_, now.share);
  if (has_progressed || !now.awaited.empty()) {
    progressed_at_ = clock_.steady();
    fruitless_rounds_ = 0;
  } else {
    ++fruitless_rounds_;
  }
  auto unfinished = std::views::values(jobs_) |
                    std::views::filter([](const Job& job) { return !job.check->is_done(); });
  if (!unfinished.empty() && clock_.steady() - progressed_at_ < kTimeWithoutProgress)
    return pause_->set(kPause);
  outcome_.has_finished = unfinished.empty();
  for (const Job& job : unfinished) outcome_.problems.push_back(job.problem);
  // The next run must begin anew, and does unless every copy has a bookmark.
  history::Lines sources;
  for (const Job& job : std::views::values(jobs_)) {
    if (job.source != nullptr) sources.push_back(job.source);
  }
  auto finish = [this](const history::Answers&) {
    std::exchange(events_.done, {})(std::move(outcome_));
  };
  history::proto::Request request;
  request.mutable_bookmark();
  sources.empty() ? finish({}) : ask_all(sources, request, kPatience, finish);
}

}  // namespace tidemark::inspect
