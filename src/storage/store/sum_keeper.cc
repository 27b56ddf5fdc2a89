#include "store/sum_keeper.h"

#include "base/rules.h"
#include "env/side_by_side.h"
#include "store/buffer_rehearsal.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

using Part = SumKeeper::Part;

constexpr std::size_t kMostAtOnce = 16;
constexpr std::uint64_t kRunsInNode = 4U << 20;
constexpr std::uint64_t kRunsWithoutShare = 1U << 14;
constexpr std::uint64_t kMostRunsGivenUp = 1U << 16;  // In one checkpoint, as a share shrinks.

NodeShare::Pool runs_in_node{kRunsInNode};

// Takes one part at a time until `is_urgent` says yes, and then the rest side by side. Every part
// has its turn, whichever fail.
Status for_each(std::span<Part> parts, absl::FunctionRef<bool()> is_urgent,
                absl::FunctionRef<Status(Part&)> work) {
  Status first;
  for (; !parts.empty() && !is_urgent(); parts = parts.subspan(1)) {
    const Status status = work(parts.front());
    if (first) first = status;
  }
  const Status rest = env::try_side_by_side(parts.size(), kMostAtOnce,
                                            [&](std::size_t index) { return work(parts[index]); });
  return first ? rest : first;
}

// In no hurry, the kernel gets the pages a few at a time, and the journal's syncs hardly wait.
Status sync_volume(const Part& part, bool is_hurried) {
  Volume& volume = *part.volume;
  if (!part.frozen.is_file_unsynced) return {};
  if (Status whole = volume.check_length(); !whole) return as_final(whole);
  if (!is_hurried) volume.file().start_writeback();  // Of what has been applied since.
  return as_final(volume.file().sync());
}

Status sync_volumes(std::span<Part> parts, const std::atomic<bool>& is_hurried) {
  for (const Part& part : parts) {
    if (!is_hurried) part.volume->write_back(false);
  }
  return for_each(
      parts, [&] { return is_hurried.load(); },
      [&](const Part& part) { return sync_volume(part, is_hurried); });
}

Status write_tree(Part& part, bool is_hurried, SumTree::Buffering buffering) {
  Volume& volume = *part.volume;
  part.frozen.record.set_root(volume.sums().root().bits);
  const auto root = volume.sums().merge(part.merged, buffering);
  if (!root) return as_passing(std::unexpected(root.error()));
  part.frozen.record.set_root(root->bits);
  if (is_hurried || part.merged.empty()) return {};
  volume.sums_file().start_writeback();
  if (KeptFile* spare = volume.spare_sums_file()) spare->start_writeback();
  return {};
}

Status sync_tree(const Part& part) {
  if (part.merged.empty() && !part.frozen.are_files_doubted) return {};
  TRY(as_final(part.volume->sums().sync()));
  KeptFile* spare = part.volume->spare_sums_file();
  if (spare != nullptr && !spare->sync()) part.volume->note_gap_in_spare();
  return {};
}

void merge_all(Part& part) { part.merged.set({0, kMostBlocks}); }

void append(std::vector<SumRun>& to, const std::vector<SumRun>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

}  // namespace

SumKeeper::SumKeeper(env::Env env, const std::string& folder, std::uint64_t journal_bytes)
    : clock_(env.clock),
      own_bound_(MergePlanner::bound_for(journal_bytes)),
      share_(runs_in_node),
      most_runs_(own_bound_),
      log_(env.disk, folder) {}

Result<SumLog::Recovered> SumKeeper::recover(const pb::SumLogPlace& place) {
  auto found = log_.recover(place);
  TRY(found);
  for (const auto& [serial, runs] : found->logged) logged_runs_ += runs.size();
  return found;
}

Status SumKeeper::make_durable_in_tree(Part& part) {
  merge_all(part);
  TRY(sync_volume(part, true));
  TRY(write_tree(part, true, SumTree::Buffering::kOnlyWhereBegun));
  TRY(sync_tree(part));
  part.volume->sums().commit(Sum{part.frozen.record.root()}, part.merged);
  return {};
}

Result<pb::SumLogPlace> SumKeeper::make_durable(std::span<Part> parts,
                                                const std::atomic<bool>& is_hurried) {
  TRY(sync_volumes(parts, is_hurried));
  plan(parts);
  TRY(merge(parts, is_hurried));
  auto place = log(parts);
  has_log_failed_ = !place;
  TRY(place);

  std::uint64_t runs = 0;
  bool has_merged = false;
  for (const Part& part : parts) {
    part.volume->sums().commit(Sum{part.frozen.record.root()}, part.merged);
    runs += part.volume->sums().logged().size();
    has_merged |= !part.merged.empty();
  }
  log_.take_place(*place);
  logged_runs_ = runs;
  is_merging_in_a_lull_ = planner_.is_in_lull() && has_merged && runs != 0;
  return place;
}

void SumKeeper::plan(std::span<Part> parts) {
  share_.claim(logged_runs_ > kRunsWithoutShare);
  const std::uint64_t least = logged_runs_ - std::min(logged_runs_.load(), kMostRunsGivenUp);
  most_runs_ = std::min(own_bound_, std::max(share_.size(), least));
  if (has_log_failed_) {
    std::ranges::for_each(parts, merge_all);
    return;
  }
  std::vector<MergePlanner::Part> planned;
  for (auto& [volume, frozen, merged] : parts) {
    planned.push_back({volume->serial(), volume->sums().logged(), volume->sums().frozen(), merged});
  }
  planner_.plan(planned, most_runs_, clock_.steady());
}

// What a tree cannot take for now, as on a full disk, waits in the log, up to twice its bound.
Status SumKeeper::merge(std::span<Part> parts, const std::atomic<bool>& is_hurried) const {
  const auto is_urgent = [&] { return is_hurried || is_full(); };
  using enum SumTree::Buffering;
  const bool is_pressed = (is_full() && !planner_.is_in_lull()) || BufferRehearsal::is_on();
  const auto buffering = is_pressed ? kEverywhere : kOnlyWhereBegun;
  TRY(for_each(parts, is_urgent, [&](Part& part) {
    Status written = write_tree(part, is_hurried, buffering);
    if (written || logged_runs_ >= 2 * own_bound_) return written;
    part.merged = {};
    part.frozen.are_files_doubted = true;
    return Status{};
  }));
  return for_each(parts, is_urgent, sync_tree);
}

Result<pb::SumLogPlace> SumKeeper::log(std::span<const Part> parts) {
  const auto keeps_any = [](const Part& part) {
    const SumTable& sums = part.volume->sums();
    return !sums.logged().outside(part.merged, 1).empty() ||
           !sums.frozen().outside(part.merged, 1).empty();
  };
  const bool begins_anew = std::ranges::none_of(parts, keeps_any) || log_.is_stale(logged_runs_);
  SumLog::RunsBySerial all;
  for (const Part& part : parts) {
    if (begins_anew && !keeps_any(part)) continue;
    const SumTable& sums = part.volume->sums();
    std::vector<SumRun>& runs = all[part.volume->serial()];
    if (begins_anew) {
      runs = sums.logged().outside(part.merged);
    } else if (rule_holds("log-what-the-tree-has-taken")) {
      for (const SumRun& range : part.merged.all()) {
        if (sums.logged().within(range.first, range.end, 1).empty()) continue;
        runs.push_back({range.first, range.end, kMerged});
      }
    }
    append(runs, sums.frozen().outside(part.merged));
  }
  auto place = begins_anew ? log_.begin_generation(all) : log_.append(all);
  TRY(place);
  place->clear_serials();
  for (const Part& part : parts) {
    if (keeps_any(part)) place->add_serials(part.volume->serial());
  }
  return place;
}

}  // namespace tidemark::store
