#include "simulator/rollback_watch.h"

#include <ranges>

#include "simulator/oracle.h"
#include "wire/record.h"

namespace tidemark::simulator {

void RollbackWatch::begin(std::uint64_t epoch, Choices before, Contents after, Stamp now) {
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
      if (!contents.contains(part)) continue;
      const bool may_be_old = before.contains(contents.at(part));
      const bool may_be_new = contents.at(part) == one.after.at(part);
      has_old |= may_be_old && !may_be_new;
      has_new |= may_be_new && !may_be_old;
    }
    if (has_old && has_new) parted = one.began;
  }
  return parted;
}

// No client has read the part in this epoch, so it is as the promoted cut has it, if that is known.
void Oracle::begin_unread(EpochLog& log, const Part& part) {
  const History* before = history_before(log, part.name);
  if (before == nullptr || log.epoch.has_back_to() ||
      wire::withholds(log.epoch, part.volumes.front().name)) {
    return;
  }
  const auto& cuts = epochs_.at(log.epoch.number() - 1).cuts;
  const auto cut = cuts.find(log.epoch.parent_cut().number());
  if (cut == cuts.end() || wire::cut_of(cut->second.name) != wire::cut_of(log.epoch.parent_cut()) ||
      !cut->second.contents.contains(part.name) || !cut->second.sizes.contains(part.name)) {
    return;
  }
  auto image = before->image_of(cut->second.contents.at(part.name));
  if (!image) return;
  image->resize(cut->second.sizes.at(part.name));
  served(log, part, *image);
}

// If that cut was not known, the part's history begins with an empty image in its place.
bool Oracle::take_unread_start(EpochLog& log, CommittedCut& cut, const Part& part,
                               const Image& image, const Holes& holes) {
  const auto known = log.parts.find(part.name);
  const History* before = history_before(log, part.name);
  if (before == nullptr || known == log.parts.end() || !known->second.first_image.empty() ||
      !rollbacks_.has_begun_on(part.name) ||
      !known->second.history.contents_like(image, holes).empty() ||
      before->contents_like(image, holes).empty()) {
    return false;
  }
  check_first_image(log, part, with_marks(image, part, holes));
  add_content(log, cut, part.name, fingerprint_of({}));
  return true;
}

void Oracle::expect_rollback(const std::map<std::string, Image>& targets, bool is_withheld) {
  EpochLog& log = epochs_.rbegin()->second;
  const Stamp began = now();
  RollbackWatch::Choices before;
  Contents after;
  for (const auto& [part, image] : targets) {
    after[part] = fingerprint_of(image);
    const Part& configured = hosts_.parts().at(part);
    if (!is_withheld && !log.parts.contains(part)) begin_unread(log, configured);
    if (is_withheld || !log.parts.contains(part)) expect_any_content(configured, true);
    History& history = log.parts.at(part).history;
    before[part] = history.contents_since_shown();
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
