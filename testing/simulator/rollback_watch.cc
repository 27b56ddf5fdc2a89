#include "simulator/rollback_watch.h"

#include <ranges>

#include "simulator/oracle.h"

namespace tidemark::simulator {

void RollbackWatch::begin(std::uint64_t epoch, Contents before, Contents after, Stamp now) {
  // The mix of an earlier one still counts only if this is to finish or undo that.
  if (!forbids_a_mix(after.begin()->first)) {
    for (Rollback& earlier : rollbacks_) earlier.before.clear();
  }
  for (const auto& [part, content] : after) {
    guarded_.insert(part);
    results_.erase(part);
  }
  rollbacks_.push_back({epoch, std::move(before), std::move(after), now});
}

void RollbackWatch::finish(std::uint64_t epoch, const std::string& part) {
  results_[part] = {epoch, rollbacks_.back().after.at(part)};
  ++finished_;
}

bool RollbackWatch::has_begun_on(const std::string& part) const {
  return std::ranges::any_of(rollbacks_, [&](const auto& one) { return one.after.contains(part); });
}

Status RollbackWatch::check_result(std::uint64_t epoch, const std::string& part,
                                   Fingerprint served) {
  const auto result = results_.extract(part);
  if (!result || result.mapped().first != epoch || result.mapped().second == served) return {};
  return fail("{} differs from the snapshot that it was rolled back to", part);
}

Stamp RollbackWatch::parted_at(std::uint64_t epoch, const Contents& contents,
                               const std::set<std::string>& lacking) const {
  Stamp parted = kNever;
  for (const Rollback& one : std::views::reverse(rollbacks_)) {
    if (one.epoch != epoch) break;
    bool has_old = false;
    bool has_new = false;
    for (const auto& [part, before] : one.before) {
      if (lacking.contains(part)) return parted;  // Then all of the database is withheld.
      if (!contents.contains(part) || before == one.after.at(part)) continue;
      has_old |= contents.at(part) == before;
      has_new |= contents.at(part) == one.after.at(part);
    }
    if (has_old && has_new) parted = one.began;
  }
  return parted;
}

void Oracle::expect_rollback(const std::map<std::string, Image>& targets, bool is_withheld) {
  EpochLog& log = epochs_.rbegin()->second;
  const Stamp began = now();
  Contents before;
  Contents after;
  for (const auto& [part, image] : targets) {
    after[part] = fingerprint_of(image);
    if (is_withheld || !log.parts.contains(part)) expect_any_content(hosts_.parts().at(part), true);
    History& history = log.parts.at(part).history;
    before[part] = history.fingerprint();
    history.send_whole(image, now());
  }
  rollbacks_.begin(log.epoch.number(), std::move(before), std::move(after), began);
}

void Oracle::note_rolled_back(std::uint64_t epoch, const std::string& part) {
  History& history = epochs_.at(epoch).parts.at(part).history;
  history.show(history.head(), now());
  rollbacks_.finish(epoch, part);
}

void Oracle::check_undoes(std::uint64_t epoch, const std::string& part, const Image& image,
                          Stamp halted) {
  const EpochLog& log = epochs_.at(epoch);
  if (is_unknown(log, part)) return;
  const auto windows = log.parts.at(part).history.windows_of(fingerprint_of(image));
  if (std::ranges::none_of(windows, [&](const Window& one) { return one.until > halted; })) {
    report(fmt::format("the snapshot that undoes a rollback lacks a write to {}", part));
  }
}

void Oracle::check_is_no_half_rollback(const EpochLog& log, const std::string& part,
                                       const Image& image) {
  const Fingerprint content = fingerprint_of(image);
  if (const Status right = rollbacks_.check_result(log.epoch.number(), part, content); !right) {
    report(right.error().message);
  }
  // Within an epoch, the part's own history sees to that.
  const History* before = history_before(log, part);
  if (before == nullptr || !log.parts.at(part).node.empty() || !rollbacks_.forbids_a_mix(part)) {
    return;
  }
  if (before->windows_of(content).empty() && !before->windows_of_blend(image).empty()) {
    report(fmt::format("{} is served half rolled back", part));
  }
}

}  // namespace tidemark::simulator
